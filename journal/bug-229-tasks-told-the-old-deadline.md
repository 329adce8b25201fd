# Bug 229: after `update` to a shorter deadline, tasks were still told the long one

**Found by** an independent model tester of the core. The fixes for bugs 182 and 242 caused it, so no release has it.

**How it showed.** With `every=0.5` and the deadline cut from 100 s to 2, each task had 94 s `remaining` while its round sealed after 2. A handler that kept to its budget
missed all of 36 rounds.

**Cause.** A round was stretched as it opened, to end with the one before, and cut back when that sealed. Its tasks had gone out by then. While rounds overlapped, each handed the stretch to the next.

**Fix.** Nothing is stretched as it opens. Tasks, gateways and the window for late work go by the job's deadline. A round that had to stay open for an earlier one
takes results meanwhile, and its seal states that time as its deadline. Time for which the earlier round was itself overdue is left out, so it hides no late seal.

**Tests.** The last two of `tests/rounds/test_shared_limits.py`.

**Cost.** In such a seal, `arrivals` shows results that came after the job's deadline as if they had come at it. A rule of format 4.
