# Bugs 3030 and 3031: a cut round used up its key, and a thinner round replaced a fuller

**Found by** an independent model tester of ordinary use.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `submit --timeout` cut ten votes, and said to run it again. The rerun reused them, with ten wrong winners. | Only a short round was asked again. | With `retry`, so is a key all of whose grades were **cut**: closed by a cancel while partial, or with ballots or waves still owed. |
| `retry="thin"` paid 60 calls to replace grades of four judges by grades of three. | A key's seal was its latest grade. | Among one input's rounds by one version, it is the first that is neither thin nor cut, or else the one with most fresh results. With `retry="thin"`, `map` gives that one too. |

The report had only partial votes. A vote with `quorum=0.6` is `complete` when it is cut, and was just as wrong, so the rule covers it.

**Where the facts come from.** A key's record has neither the count nor the cause of closing. New fields would grow every record, and say nothing of old ones. So the seal is read instead: for a partial round under `retry`, and for a thin one that has earlier rounds. The record of a round that a cancel closed leaves out its `needs`, which has always meant "read the seal".

**Dropped.** To call every round that a cancel closed cut would pay again for complete means. To prefer any uncut round to a fuller cut one would thin a grade.

**Undone.** At first `map` kept a partial round of four over the complete one of three that it had asked for in its place. `test_grading_run.py` then failed once on crowded cores, with four partial answers. Its output does not show that this was the cause, but `map` asks again for a complete round, so it now gives one.

**What is left.** `submit(...).result()` gives the round that it started, even if that is thinner. So may `map` without `retry="thin"`. `seal(key=)` has the fullest. A complete vote that 0.8.0 cut is not asked again.

**Cost.** One more read of history for each partial key of a rerun, and under `retry="thin"` one more submit for each answer that may be thin. Neither was measured.

**Test.** `tests/client/test_fullest_round.py`.
