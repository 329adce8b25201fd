# Bug 220: the fix for bug 210 tied inputs to a draining version

**Found by** an independent model tester of the core.

**How it showed.** A roll-out stopped v1 and then started v2. Five inputs with no key, submitted in between, sealed empty beside idle v2 workers.

**Cause.** A round kept the last round's version if that round could carry late work. Under the default policy every round with no key can, though it almost never does.

**Fix.** Only a periodic job, or one with `late="carry"`, takes the version of draining workers. Any other input waits for whichever version comes.

**Test.** The last of `tests/seats/test_versions.py`.

**Cost.** Late work for the very same unkeyed input waits for that round's version, and is refused if it is another.
