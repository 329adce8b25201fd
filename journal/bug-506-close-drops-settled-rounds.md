# Bug 506: closing a paused job dropped rounds that had settled

**Found by** an independent model tester of the core.

**How it showed.** A `map(timeout=)` ran out behind another input in a paused job, which was then closed. Its answer could be read in any order, but in order it
was `JobClosed`, and `info()` did not count it.

**Cause.** `Jobs._drop_inputs` dropped the whole queue, with the rounds that had settled where they stood.

**Fix.** The close withdraws every input up to the last settled round, in memory or on disk, and drops only the rest. None of them runs. They seal as
cancelled in their turn, which in a periodic job is one a period.

**Test.** `tests/replica/test_closing.py`.

**Cost.** It holds for entries of shard format 7. A job that 0.5.0 has already closed stays as it is.
