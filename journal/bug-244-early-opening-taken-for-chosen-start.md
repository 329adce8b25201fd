# Bug 244: the fix for bug 219 put off a new period that came just before a start

**Found by** an independent model tester of the fixes to seats and keys.

**How it showed.** `update(every=0.5)`, 70 ms before a start of a job with a period of 12 s, took effect 12 s later.

**Cause.** A start that is further off than the period was taken for one chosen under an earlier format. That is also true while a round is open before its start.

**Fix.** The guess allows for that lead.

**Test.** The last of `tests/rounds/test_chosen_starts.py`.

**Cost.** None.
