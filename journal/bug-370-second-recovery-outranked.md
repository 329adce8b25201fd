# Bug 370: a second recovery could be outranked by the first

**Found by** an independent model tester of the operator's tools.

**How it showed.** `recover` went on from a, which then died, and was run again on b and an empty c. When a returned, its abandoned log replaced 6 of the 18 seals that had been confirmed since.

**Cause.** An epoch was the clock's seconds plus a random number under 100, or the last epoch plus one under 1,000. That kept two sides of a partition apart, but put epochs minutes ahead of the clock.

**Fix.** Replicas take epochs in turn, by their rank, so nothing is random and an epoch is at most 5 s ahead. `recover` looks for 6 s before it reads the clock.

**Wrong guess.** The clock alone would give both sides one epoch when a script runs `recover` on every machine at once. Cuts and tickets need them to differ.

**What it rests on.** Two sides that are forced within 6 s of each other list the same nodes for the group, or else they share an epoch one time in six. The clocks of the machines that run `recover` agree to within the time between two recoveries. A forced election that has to be repeated takes the next turn, 6 s further on.

**Tests.** `test_recoveries_in_quick_succession_each_outrank_the_last` and `test_three_sides_that_are_forced_in_one_second_share_no_epoch`.

**Cost.** `recover` takes 4 s longer when it has something to force.
