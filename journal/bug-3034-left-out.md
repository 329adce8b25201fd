# Bugs 3034, 3035 and 3059: commands left out answers, or could not get past a gap

**Found by** an independent model tester of ordinary use.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 3034 | Behind one slow round, `job export` lacked 200 answers that `map` had given, and said nothing. `job list` called them open. | Both read `sealed`, and not `settled`. | `seals(follow=False)` and `table` warn, so both forms of export do. The list counts settled rounds out. |
| 3035 | On a closed job, `submit` printed 2 of 49 grades. | It stopped at the first key with no round. | It passes over such keys, lists them at the end, and exits 1. The error names the key. |
| 3059 | A periodic job with `keep` failed six exports that followed the error's advice. | The round that the error named expired before the next try. | With no `--after`, an export passes over expired rounds and says which. |

**Dropped.** To export settled rounds out of order would break `--after`, and to wait for the slow one may take a deadline. Python's `map` still raises `JobClosed` in the key's turn: to pass over it would pair later seals with the wrong inputs in a `zip`, and would never end on an endless source.

**Cost.** None. **Test.** `tests/client/test_left_out.py`.
