# Bug 3050: uvloop 0.21 and 0.22 close another descriptor

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Replicas crashed with "Bad file descriptor" as every node restarted on busy cores.

**Cause.** A dial that is cancelled inside `create_connection(sock=)` makes those releases close its descriptor's number twice. Both packages allowed them.

**Fix.** Both require 0.23. Working round it would be code for a library's old bug.

**Test.** `make test-lowest` installs exactly the lowest allowed version, and fails to build if `.ci/lowest.txt` pins another. No test of ours shows the crash.
