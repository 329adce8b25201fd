# Steady tests of the client and the worker

**The problem.** CI failed because one of 300 trivial rounds missed a deadline of 1 s. `tests/client` and `tests/worker` run twice in CI, and host most of their workers in pytest's own process.

## The likely cause

A callback timed each of Python's collections. The floods of `test_limits.py` leave 562,000 objects in cycles. The next full collection took 1.00 CPU-seconds on Python 3.15.
On 3.11, in a whole run, it took 1.13, and came 105 s later in an unrelated test. A freeze of 1.2 s gave the same failed assertion as CI's. That CI met this very collection is not proven.

`tests/conftest.py` now collects between tests once the heap has grown by 100,000 blocks. In a whole run on 3.15, no collection outside that file then took over 0.08 CPU-seconds.

## Injected stalls

A scratch plugin froze the pytest process, one node, all replicas, or everything, at random. Ten or eleven test processes shared seven cores, so these runs were starved too.

| Stalls | Failed, of about 1,840 |
| --- | --- |
| 1.2 s every 4 s, before any change | 31, of which 14 had welcomed a dead connection or lost the scripted gateway's |
| 0.35 s every 1.3 s, after the first three changes, without the floods and the grading run | 8 |
| 1.2 s every 4 s, after the changes, without the floods and the grading run | 11, against 27 before without them and their one knock-on failure |

Logging the two sides of each comparison that passed found thin margins faster than repeats did.

| Test | Cause | Change |
| --- | --- | --- |
| Any with the scripted gateway | A worker hangs up after 0.9 s with no welcome, and the test accepted that connection. | It takes the next. |
| Explain's latest round, a broken version, bounded failures | A deadline of 1 s that they do not check. | It is longer. They take no more time. |
| Two stragglers | Round 2 had to open within 0.25 s. | They wait for it. |
| `test_sigterm_drains` | It took 1.93 s of its 2 with no stall. `run()` returns after 1.01 s, and Python's teardown took 0.14 to 1.2 s more. | The time is read at `atexit`. |
| Handlers that hold the GIL | The live count is unknown while replicas stall. | It may be. |
| Heartbeats among 32 busy threads | Medians of 0.26 to 0.33 s beside other tests, and up to 0.42 with stalls, against 0.4. | It runs alone. |
| The grading run (bug 2220) | The product. A poison's neighbour sealed `partial` 0.09 s before the poison did, with one seat moved and still running. `map` knew of no deaths yet. | It asks once more for such a round. |
| The floods (bug 2221) | The product, on starved cores: submits time out. Elections came in both runs whose logs were read, and a resent call cannot be refused quickly. | **Not fixed.** They run alone, on both Pythons. |

Bug 2220's fix costs one more round where a handler's error, and not a death, moved the seat. A seal does not tell them apart.
A neighbour that seals first with no seat moved yet still stays `partial`.

## Tried and dropped

- **Faster beats from the scripted gateway.** Nearly all of its failures came before the welcome. More beats would more often reset a worker's closing socket.
- **No collector during the floods.** One took 9.7 s instead of 16.3, but another still timed out on starved cores.

## Left as they are

Tests whose subject is a time still fail at a long enough stall, such as those of failover in `test_connection.py`, which have about 0.5 s to spare.
So do those that read the labels of seats at a short deadline.

Once, a worker's program never dialled. A module that it imports was rewritten at about that moment, and 120 repeats passed.

"Task was destroyed but it is pending" fits `test_threads.py`, whose handlers leave a task in the background on purpose. The test's loop closes without it, and nothing fails.
