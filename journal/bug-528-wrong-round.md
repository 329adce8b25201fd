# Bug 528: a key or a read gave the wrong round

**Found by** independent model testers of the clients and of the core. The held request was admitted in [bug 111](bug-111-http.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After replaces and a cancel, a key gave an older input's grade. | A queued round made the key forget its short current one. By reading, so did 32 queued rounds any grade. | Unsealed rounds are remembered apart, and displace no sealed one. |
| By reading: a withdrawn input that a key had gone back to stayed current. | Its missing grade was taken for an expired one. | Only a missing seal counts as expired. |
| `retry="thin"` reused 9 votes of 30. | Thinness was judged by the waves offered. | In a job with waves, an undecided round that lacks a result is judged by the job's whole fan-out. That is done on reading, so it holds for stored keys too. |
| `latest_short()` timed out, or named a lower round. | It read a settled round in order, and took the last to settle for the latest. | It reads in any order, and trusts its note only if that has seen every short round, or is of the highest. |

A seal did not say that it had waves, so a job that gained them by one update and lost them by another still reused such a round. Since format 10 a seal has `most_seats`.
Replicas' digests cover each seal's stored bytes, so the field is left out where it is unset, or old logs would not replay. Seals from before are judged as above.

**A held HTTP request** (all of this is replaced by [`If-Match`](if-match.md)) was first thought to be beyond any fix. But a node does see the delay if the connection has just opened, or part of the request has come.
If it then takes over a second to arrive, the front asks the shard's leader whether anyone has since used the keys or settings that the request would overwrite. If so it gets a 503, as after a stall.
A held create is refused if the audit log has seen its name since, which goes by wall clocks. A delete is refused after any use.
The first fix refused after any use of the job, and gave a slow attach a 500. An independent model tester found both.
Three more ways were mended in 0.8.0:

| How it showed | Cause | Fix |
| --- | --- | --- |
| A request was held inside its first TLS record, on a kept connection. | The event loop shows nothing until it can decrypt a record. | The front asks the kernel for each idle connection's count of bytes, every 0.1 to 0.6 s: `tests/web/test_held_records.py`. |
| By reading: a request trickled in for seconds. | Only single pauses counted. | The time from its first byte to its last does. |
| `curl --max-time 1` gave up in a cut and exited, and its write undid a later one, 19 times in 20. An independent model tester of the clients found it. | The kernel resends a request after a close. It sends the close only once that is acknowledged, which a node did with its reply. | On a new connection, or one that was idle for 0.2 s, the front acknowledges a change at once, and waits two round trips and 5 ms for a close. That script then had none of 20 undone. A close that is lost again still comes too late. So does one behind HAProxy, as an independent model tester of the fix found: the node knows only its own round trip to the balancer. |

**What no fix can do.** On a connection that is kept, take two senders. One sends A, gives up without closing, and sends B by another connection. The other sends B, and then A.
If the network holds the first one's A, the nodes get the same bytes at the same times from both, and must obey the second. Any pool of connections, or load balancer, is that second sender, so refusing it would refuse ordinary use.
The same goes for a connection whose opening is held too, and for a pause as short as an ordinary round trip. Only a number from the sender could tell them apart, which no program that follows the manual sends. See `tests/known/test_111_held_request.py`.

**Tests.** `tests/client/test_right_round.py`, `tests/replica/test_latest_short.py` and `tests/web/test_held_requests.py`.

**Cost.** A key's record may list up to 64 unsealed rounds more. In a job with waves, `retry="thin"` reads each graded key's seal.
Each such change takes that much longer, and each read under TLS a system call more. A request that paused takes one commit more, and may get a 503 though its sender still wants it. A leader remembers 20 s of calls' keys, up to 100,000. That needs a call in link protocol 8. Not measured.
