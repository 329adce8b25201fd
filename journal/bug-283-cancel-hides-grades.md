# Bug 283: after a cancel, `map` raised `Cancelled` for a key that had its grade

**Found by** an independent model tester of the clients. It came with the fix of bug 174, and was never released.

**How it showed.** A rerun of a graded file gave 80 of 3,000 seals once its own client had called `cancel()`.

**Cause.** The inputs in hand were failed without being looked up.

**Fix.** They are sent with `only_finds`, which gives a key's round and never starts one.

**Test.** `test_a_cancel_leaves_a_map_the_grades_that_are_stored`.

**Cost.** Withdrawn inputs are still uploaded.
