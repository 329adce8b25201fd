# Bug 1042: a command's last reply was dropped if it had no newline

**Found by** an independent model tester of clients and connectors, as a lead.

**How it showed.** The task failed with only "exited with code 0".

**Cause.** Only a newline ended a reply.

**Fix.** So does the end of the output, after a whole JSON object. A line that a crash cut short still reports the crash.

**Test.** `tests/worker/test_last_notes.py`.

**Cost.** None.
