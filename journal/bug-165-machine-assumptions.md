# Bug 165: a cluster stayed down after a late name server or a stray `up`, and a node crashed on musl

**Found by** independent model testers: one of what the code assumes of its surroundings, and one of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node that started before its name server listened on loopback for good. | A peer whose name failed was skipped, so the cluster seemed to be on one machine. | If no other node's name resolves, it waits until one does. Exiting was tried first, but not every node has a service manager. |
| `up` on a served cluster deleted the running nodes' marks, and a later restart left no leader. | It registered their removal without holding the nodes' locks. | It takes each lock first, and refuses. |
| On musl every process crashed. | `mallopt` is glibc's. | It is called only if it exists. |
| A Kubernetes roll-out could stop a second node (by reading). | With `Parallel`, a rolling update does not wait for the other pods. | `OnDelete`, and a loop in the manual that waits for all. |
| The manifests failed where IPv6 is first (by reading). | The service gave only IPv6, and the relay's metrics took only IPv4. | The service asks for both, and the relay binds its pod's address. |

**Tests.** `tests/node/test_machine.py`, and the last of `tests/wire/test_names.py`. The manifests have still never been applied.

**Cost.** `kubectl rollout restart` no longer restarts the pods by itself.
