# Bug 3005: a drain lost saves past a job's 48 MiB

**Found by** an independent model audit of the promises.

**How it showed.** 1,000 tasks each saved 60 KB, and their worker was drained. 158 next workers got no state, and the worker exited 0.

**Cause.** A job could hold 48 MiB of states, so that a backup's page fitted a frame. Backups have since read large jobs in pieces, but the limit stayed. Rounds opened with no regard to it.

**Fix.** States count in [the shard's one budget](bug-3041-open-values-crash-loop.md), and a job that saves opens only the rounds whose states have room. With 8 GiB a node, that is 4,400 tasks of 60 KB, and 6,600 may be kept if they opened before any had saved.

| Not chosen | Why |
| --- | --- |
| 64 KiB reserved for every seat | Jobs that never save would be held to 4,000 seats. |
| States on disk, like shelved inputs | Dealing, gateways' copies and both kinds of backup would have to read them back. |
| The next `save` raises if an earlier one was refused | It ends a task that might have finished, to tell it that it might lose its place. |

**What is left.** Past the hard limit a save is refused. Its future raises and the worker logs it, but a handler that ignores the future is not stopped.

**Result.** 0 of 1,000 lost, in one run.

**Cost.** A backup encodes one job's states in one step of a follower, and they may now be hundreds of megabytes. That was not timed.

**Tests.** `tests/seats/test_memory.py`.
