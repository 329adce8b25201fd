# Bug 341: a rerun asked again for keys that had a partial grade

**Found by** an independent model tester of the clients, in plain use.

**How it showed.** With no workers, a rerun of a graded file hung at its first `partial` key. In a job that bad rows had slowed, it paid for those keys again, and their grades changed.

**Cause.** `map` asks again for a round that falls short of its quorum in an outage or a slowdown. It judged stored seals by today's news too. The fix of bug 300 widened that to idle jobs.

**Fix.** A grade that was sealed when `map` found it, in a round from before the run, is final. `retry="thin"` still asks for it again, and a round that an earlier run left open is judged as before.

**Test.** `test_a_partial_grade_from_an_earlier_run_is_not_asked_again`.

**Cost.** None.
