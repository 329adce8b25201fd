# Bug 168: an input waits behind its own job's inputs for another version (open)

**Found by** an independent model tester of drivers.

**How it shows.** A job has 15 inputs queued for v1's busy workers. The next, for v2's idle ones, starts 13 s later. Promise 3 says that an input never waits behind one that needs other slots.

**Cause.** A job's rounds open in the order of their numbers.

**Why it is not fixed.** This is from reasoning, and no fix was built. A submit is told its round's number at once, rounds seal in order (promise 2), and each seals within a second of its deadline,
counted from its start (promise 3). If round 16 starts now, rounds 1 to 15 must therefore seal within one deadline, though their workers need longer. Each way out breaks something:

| Way | What it breaks |
| --- | --- |
| Start round 16, and seal it after the others | Its seal is late, by as long as the backlog takes. |
| Stretch its deadline to the backlog's end | That end is not known, and the reader has the seal no sooner than today. |
| Start the earlier ones too | Accepted inputs seal short beside working workers, because of a later one. |
| Give it a lower number | The earlier callers hold their numbers already, and would read another input's seal. |

So within one job these promises conflict, and the present order loses only time. A job for each version avoids the wait.

**Test.** The first of `tests/known/test_168_waits.py`, which is expected to fail.
