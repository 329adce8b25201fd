# Bug 528: a key or a read gave the wrong round

**Found by** independent model testers of the clients and of the core. The held request was admitted in [bug 111](bug-111-http.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After replaces and a cancel, a key gave an older input's grade. | A queued round made the key forget its short current one. By reading, so did 32 queued rounds any grade. | Unsealed rounds are remembered apart, and displace no sealed one. |
| By reading: a withdrawn input that a key had gone back to stayed current. | Its missing grade was taken for an expired one. | Only a missing seal counts as expired. |
| `retry="thin"` reused 9 votes of 30. | Thinness was judged by the waves offered. | In a job with waves, an undecided round that lacks a result is judged by the job's whole fan-out. That is done on reading, so it holds for stored keys too. |
| `latest_short()` timed out, or named a lower round. | It read a settled round in order, and took the last to settle for the latest. | It reads in any order, and trusts its note only if that has seen every short round, or is of the highest. |

A seal does not say that it had waves. So a job that gained them by one update and lost them by another still reuses such a round.

**What no fix can do.** An HTTP request that the network held is byte for byte the request of a sender who wants the change now, and the node must obey that one.
Only a token from the sender could tell them apart, which no program that follows the manual sends. See `tests/known/test_111_held_request.py`.

**Tests.** `tests/client/test_right_round.py` and `tests/replica/test_latest_short.py`.

**Cost.** A key's record may list up to 64 unsealed rounds more. In a job with waves, `retry="thin"` reads each graded key's seal. Not measured.
