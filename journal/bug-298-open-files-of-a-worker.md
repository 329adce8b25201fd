# Bug 298: a worker with many slots ran out of open files

**Found by** a model developer, from an earlier lead.

**How it showed.** With a soft limit of 48 files and 32 isolated slots, tasks failed. The usual limit of 1,024 gives the same at some hundreds of slots.

**Cause.** Each process takes pipes, and unlike a node or a relay, a worker left its soft limit as it was.

**Fix.** It raises the limit to the hard one if four files a slot would not fit. It does not always do so, since `select` fails on a descriptor past 1,023.

**Test.** `test_a_worker_raises_its_limit_on_open_files_for_its_slots` in `tests/worker/test_children.py`.

**Cost.** Handlers and their programs inherit the higher limit.
