# Bug 3126: one isolated worker gave two rubrics' grades under one version

**Found by** an independent tester, a model, with the manual's own example. **Fixed** for handlers that have a version.

**How it showed.** The next version's worker started in the same folder, and rewrote `rubric.txt`. The first worker's later processes read that, and gave 39 of 60 grades as `v1`.

**Cause.** Each process runs the program again. The guard pinned code, and ignored every other file that set-up read.

| Option | Verdict |
| --- | --- |
| Refuse a file whose time has changed | Not built. A second worker of the same version writes the same text again, and would stop the first. |
| Give later processes the first one's bytes | Not built. An audit hook cannot redirect `open`, and copying is the design that was given up. |
| **Each process reports a hash of each file that its set-up read, and one that differs is refused** | Chosen. A file of over 16 MiB is known by its time and size. Profiles are left out, since tokens change. |

A handler with no version promises nothing about its rubric, so it is not checked. Nor is what native code or the network gives.

**Cost.** Each process hashes the small files that it reads. A versioned program whose set-up reads a file that it also changes, such as a cache, gets no more processes until it reads that in a hook with `per_process=True`. The log says so.

**Test.** `tests/worker/test_reruns.py`.
