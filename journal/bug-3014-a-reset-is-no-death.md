# Bug 3014: a relay took a reset for a death

**Found by** an independent model tester of clients and connectors. **Fixed.**

**How it showed.** Six of eleven voters reached their relay over TCP, and those connections were reset once in mid-round. The round was `complete` after 1 s with the wrong winner, 9 times in 9.

**Cause.** The relay reported every closed socket as an ended process, and a seat whose worker has ended is not awaited. The same held when the relay itself dropped a worker for its backlog, and when a worker gave up on its welcome.

| Option | Why not |
| --- | --- |
| Report every close as the relay's own trouble | Such a worker is stranded: it is awaited for the whole patience, and 3 s at least. A death wave behind relays would then stall rounds of 2 s. |
| Trust any Unix socket | A proxy such as `socat` can lie between its ends, and break it. |
| Ask the kernel whether the peer's process lives | Its id is hidden in another container, it may still be exiting, and it may be the proxy's. |
| Keep the worker as silent for 3 s, and then report its end | That needs no new message, but the wait would run while the cluster cannot hear. |

**Fix.** A relay says that a worker ended only if all of these hold: the worker sent a [tray](trays.md), which no proxy passes on; it had answered its welcome; the relay did not close the socket; and the relay had not stalled.
Any other close is reported as a close, and gets the grace that it gets at a node.

**Protocol.** LEAVE has a third value. So relays speak protocol 4, and nodes must be upgraded first. They still take relays of 2 and 3.

**Cost.** A death is awaited for the grace, which is 3 s at most, if the worker uses TCP, is not in Python, or is not on x86-64.

**Tests.** `tests/relay/test_broken_connections.py` and `test_lost_workers.py`. The tester's script and its control each held once, in three rounds of three.
