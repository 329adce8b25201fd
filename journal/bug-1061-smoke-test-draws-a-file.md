# Bug 1061: a smoke test drew a graded file to its version

**Found by** an independent model tester of the clients, as a lead: a closed job that two versions had graded raised `JobClosed`.

**How it showed.** One version had graded a file, and another its first 40 keys. A generator of the file took the second. That was `JobClosed` in a closed job, and paid for again in an open one.
A list did the same in a closed job, if one of its first keys was short.

**Cause.** `map` read ahead only for new keys, and the first 16 keys outranked the rest even where none could be asked.

**Fix.** It also reads ahead on a tie. So does `enqueue`, which an independent model tester of the fix found to judge by only 17 large inputs. A closed job takes the version that has rounds for most keys.

**Left as it is.** Where no one version has all the keys, the call still raises `JobClosed`, which now names the other. Giving both would break the promise that a call keeps to one version.
A smoke test that is longer than `map` reads ahead still wins the tie: see [bug 142](bug-142-file-changes-version.md).

**Tests.** `tests/client/test_smoke_tests.py`.

**Cost.** On a tie, a slow generator starts up to 2 s later.
