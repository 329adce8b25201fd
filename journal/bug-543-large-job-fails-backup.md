# Bug 543: one job within every limit made every backup fail

**Found by** an independent model tester of the operator's tools.

**How it showed.** A job had 47 MiB of saved states, much `meta` and 900,000 inputs queued. `backup` failed on a frame of 86 MB, and another job's reader died with the same error.

**Cause.** A job was sent whole, in one reply. The receiver ends a link at a frame over its limit, with every call on it. The file's reader had the same limit.

**Fix.** A large page of jobs is kept by its replica and read in pieces of 4 MiB, and begun again if that replica is lost. Paging the states and `meta` apart would have left other fields that grow.
A caller now says how large a frame it takes, and a larger reply fails only its own call.

**Tests.** `tests/operations/test_large_jobs.py` and `tests/wire/test_large_replies.py`.

**Cost.** Backup format 4, whose parts may be of any size, and link protocol 7. A replica holds a copy of such a job until two minutes after it was last read.
