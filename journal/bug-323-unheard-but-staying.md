# Bug 323: behind a flapping link, workers stayed with a node that could not hear them

**Found by** following a tester's lead, on three nodes in network namespaces.

**How it showed.** The link between one node and the workers was down for 0.1 to 0.7 s and up for 0.05 to 0.3 s, by turns, for 12 s. In both runs rounds with `quorum=1` were `complete`
without 1 to 5 of their 12 workers: 70 of 128 rounds. The workers could reach the other nodes throughout. Flapping between nodes, or of all a node's links, did not show it in six runs.

**Cause.** A worker left only after 1.5 s of silence. One frame that got through kept it there, while TCP waited twice as long before each resend of the worker's own bytes. No timer bounded that, so it outlasted the grace.

**Fix.** As it sends, a worker asks the kernel how often the same bytes have been sent again, and dials another node at the third time. That is about 2 s after the first loss on a local network.
None of 375 rounds in six runs then lacked a worker.

**Not chosen.** `TCP_USER_TIMEOUT` also ends a connection whose window is full, so workers would leave a starved gateway. A gateway that stopped beating to silent workers would make every paused one reconnect.

**Limits.** Workers of earlier releases, and those on other systems than Linux, stay as before. Relays were not tried under this fault.

**Tests.** `tests/worker/test_unheard.py`.

**Cost.** At most eight more system calls a second in each worker that uses TCP.
