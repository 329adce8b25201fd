# Bug 3126: one isolated worker gave two rubrics' grades under one version

**Found by** an independent tester, a model, with the manual's own example. **Fixed** for handlers that have a version.

**How it showed.** The next version's worker started in the same folder, and rewrote `rubric.txt`. The first worker's later processes read that, and gave 39 of 60 grades as `v1`.

**Cause.** Each process runs the program again. The guard pinned code, and ignored every other file that set-up read.

| Option | Verdict |
| --- | --- |
| Refuse a file whose time has changed | Not built. A second worker of the same version writes the same text again, and would stop the first. |
| Give later processes the first one's bytes | Not built. An audit hook cannot redirect `open`, and copying is the design that was given up. |
| **Each process reports a hash of each file that its set-up read, and one that differs is refused** | Chosen. Of a file over 16 MiB, its size and 256 blocks at even steps are hashed. Profiles are left out, since tokens change. |

A handler with no version promises nothing about its rubric, so it is not checked. Nor is what native code or the network gives.

**Cost.** Each process hashes the small files that it reads. A versioned program whose set-up reads a file that it also changes, such as a cache, gets no more processes until it reads that in a hook with `per_process=True`. The log says so.

**A regression, 3184.** Large files were first known by their time, which I had just rejected for small ones. A second tester's second worker fetched the same model, and stopped the first.
Hashing all of a model would add seconds to each process's start. The samples miss a small edit that keeps a large file's size.

**What is left, 3183.** Set-up that reads the newest file of a folder still mixes rubrics: 38 of 60. Refusing a file that the first process did not read, or a changed listing, would also refuse libraries' caches and any folder with logs in it. Neither was built.

**Tests.** `tests/worker/test_reruns.py`, and `tests/known/test_3183_new_file_in_set_up.py` as an expected failure.
