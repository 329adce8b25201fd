# Bug 3040: whoever took a stopped relay's port got the workers' token

**Found by** a model's audit, and shown on real processes. **Fixed.**

**How it showed.** A relay on a loopback port was stopped, and another user's process listened there. It had the token within 4 s, in a cluster with TLS.

**Cause.** A relay on this machine needs no TLS, and a worker trusted whatever answered. A socket under `/tmp` had the same weakness, of which the manual only warned.

| Option | Why not |
| --- | --- |
| Require TLS on loopback | Every such relay would need a certificate. |
| Have the relay prove that it knows the token | A relay may have another token than its workers, and old relays could not answer. |
| Ask for the user of the connection's other end | Before it is accepted, some kernels give that as root. |

**Fix.** Before it sends anything, a worker checks who can be listening: `worker/listeners.py`. Every listener on the port must be root's or its own user's.
On the way to a Unix socket, no name in a folder that all can write to may be another user's. Otherwise it warns, names the cure, and dials the nodes.

**Cost.** One short read of `/proc/net/tcp` for each dial to such a port. A relay that runs there as a third user, or that the worker cannot see there, is no longer used.

**Left.** A cluster with no TLS sends tokens to its nodes' ports in the same way.

**Test.** `tests/worker/test_listeners.py`. The audit's script held once: the mock got no token in 30 s. So did its control.
