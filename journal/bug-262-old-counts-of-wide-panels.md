# Bug 262: an old count of a wide panel gave a false `complete`

**Found by** an independent model tester of the core. The fix for bug 183 caused it, and no release has it.

**How it showed.** Beside 200 idle jobs with panels of 8 tags, a plain job that needed one of those tags sealed `complete` with 4 fresh and 4 unoffered
seats, seconds after 4 more idle workers had joined.

**Cause.** Wide panels are counted in turn, and each has a count for each of its tags. A gateway merged all counts in the order of the jobs, so an old one replaced the plain job's own.
The roll took it as a witness that there were no more workers. A wide panel's own round could close on its old count too.

**Fix.** The latest count stands. Once a worker that a wide panel could use joins or leaves the bench, its count is marked as outdated, and the roll takes no such count as a witness.

Narrow panels' tags also put off the next count of every need, by a second for 300 of them. A new worker now waits only for the rest that the needs themselves earn.

**Test.** `test_an_old_count_of_a_wide_panel_takes_no_seat_out_of_the_base`.

**Cost.** Such a round's unoffered seats are unknown until its next count. `Supply` has one more field.
