# Bug 361: four of the simulator's planted bugs were caught by very few seeds

**Found by** the time that their test took, and then by counting the seeds that catch each plant. The test gives up after 300 seeds or 600 s.

**Cause.** The product has gained second defences, so the situations that these plants need had become rare.

| Plant | Was caught by | Change | Is caught by |
| --- | --- | --- | --- |
| `worker_counts_twice` | Seed 259 first | Leaders keep no reports of workers that have moved, so second seats are common. The finding must now say "counts twice". | 6 of 21 |
| `wall_clock_is_believed` | 0 of 50 | It errs by at most 10 s. Hours broke promise 1, which ends the checks before that of early deadlines. | 5 of 17 |
| `no_grace_after_an_outage` | 2 of 100, from seed 83 | Slow workers in short rounds, which are slow to move too | 2 of 40, from seed 5 |
| `a_seats_second_worker_is_forgotten` | Not twice in several minutes | Overlapping rounds, whose seeds are cheaper | 2 of 40, from seed 15 |

The control, which runs the catching seed without the bug, has the same setting. With the first, third and fourth plants' settings, 25 seeds each broke no promise.
Every other plant is caught twice within 40 seeds. The rarest are `moving_workers_are_silent` and `inputs_wait_for_absent_workers`, at about 5%.

**Wrong guesses.** Other faults and workloads alone caught a worker that counts twice in at most 1 seed of 30.

**Test.** `test_a_planted_bug_is_caught_by_the_checker_of_its_promise`.

**Cost.** None to the product.
