# Bug 142: a graded file moved to another version and was paid for again

**Found by** an independent model tester of drivers. The earlier lists had it as b9.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A run that began as a node died took the other version. | The leader waited for reconnecting workers only when no version was served. | A call that names no version waits at the leader while a version that outranks the served ones may be coming back. That is so after an election, an outage or a lost gateway, and for 3 s after its live count fell. |
| With a new record on top, `map` chose from that key alone. | It chose once, from the inputs that it happened to hold. | It chooses again as keys come, by rounds from before the run, and holds its seals until it has 16 or can get no more. For a list or a dict it looks up the first 16 and a spread of 48 more at once. |
| A generator whose first 16 keys, or whole window, were new went to the version of the job's latest grade, such as one smoke test. | No key gave a sign. | It takes the version that gave most of the job's grades, by a sample of 32 rounds. A dict's `items()` are looked up as the dict is. |
| A generator of a job's smaller file, with 16 new keys on top, went to the larger file's version. | `map` saw only its first window. | With several versions served and no sign from its first keys, it reads on to 256 inputs before it submits any, for 2 s at most, and looks them up as a list's. |
| Bad rows made the trial grade the good ones under both versions. | The next version was given every held input. | It gets only the short ones, and the rest only if it grades one. |
| A run that ended in a provider's outage sent the next run to the other version. | Seven bad rounds in a row outranked stored grades. | Stored grades come first. |

The second cause also made `test_inputs_that_no_version_can_grade_do_not_move_a_file_to_another_version` flaky.

At first all 256 were then submitted. An independent tester found that under a broken version the other's probes waited 12 minutes behind them, so only 16 now go out until the trial is over.

**Weighed and dropped.** Refusing the call as `Unavailable` would give HTTP callers 503s in an ordinary roll-out. Holding back the first submit without a limit would hang a generator that blocks. Reading further than 256 would run that many more inputs of a driver that stops early.

**What remains.** Two versions may each have graded a file of one job. Two generators with the same new keys on top, more than `map` may read ahead, one of each file, are then alike until the window has moved, and by then `map` has given a grade and must keep to its version. So one of them must move, and it is now the smaller file: `tests/known/test_142_new_keys_first.py`. Once no worker has been live for 3 s, stored grades are given, as promised.

**Tests.** Most of `tests/client/test_paid_once.py`.

**Cost.** A file whose first keys are graded stays with their version even if that has since broken, until it is rolled back or another is named. A call for keys that a departed version graded waits up to 3 s after its workers left, or after an election. The job's other submits wait behind it. Each choice looks up as many as 64 keys, and a generator's first reads 32 seals. Not measured.
While several versions are served, a slow generator of new keys starts up to 2 s later, and a quick one has 256 inputs taken at once, of which 16 run first.
