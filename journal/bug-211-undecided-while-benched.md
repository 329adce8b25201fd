# Bug 211: the fix for bug 135 left a round empty if it opened while all of its workers were benched

**Found by** an independent model tester of the core, minutes after that fix.

**How it showed.** Three inputs sealed `short` at a deadline of 15 s, beside four idle workers that were due a probe after 1.5 s.

**Cause.** The rounds opened undecided, and waited for more able workers of any version. Under "any version" the benched ones had been able all along.

**Fix.** A round takes the version of workers that are only benched, and then waits for those.

**Test.** `test_a_round_that_opens_while_all_of_its_workers_are_benched_is_dealt_as_their_probe`, in `tests/seats/test_versions.py`.

**Cost.** None.
