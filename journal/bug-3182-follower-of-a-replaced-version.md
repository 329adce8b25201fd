# Bug 3182: a follower's key gives the second stage of a replaced version's grade

**Open.** An independent model tester found it too late for a fix to be tried.

**How it shows.** A source grades a key under r1, and moves on to r2. Its own `seal(key=)` is `NotFound`, but its follower gives the second stage of r1's grade.

**Cause.** `Asking.find` takes `questions.answer_of`, and never asks `is_outdated`, as [bug 3029](bug-3029-replaced-versions.md) has the job's own lookup do.

**The likely fix.** Carry the outdated round in `Found` down the chain, wait out any doubt about versions, and refuse the key in `Intake.find` and `Asking._known`. The simulator's drivers of chains must then expect that refusal.

**Test.** `tests/known/test_3182_follower_of_a_replaced_version.py`.
