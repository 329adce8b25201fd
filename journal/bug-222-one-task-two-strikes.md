# Bug 222: the fix for bug 132 made one unanswered task two strikes

**Found by** the simulator, at seed 150, once its check of benching had been made stricter.

**How it showed.** A worker was benched after two or three tasks.

**Cause.** A task was a strike at its own deadline, and again when its round sealed under its quorum.

**Fix.** `Benching` remembers whom each round has struck, and strikes nobody twice for one.

**Test.** In `tests/seats/test_benching.py`.

**Cost.** None.
