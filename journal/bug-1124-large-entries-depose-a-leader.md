# Bug 1124: large entries cost a sound leader its lead

**Found by** CI. `test_a_shard_at_its_limits_keeps_its_leader` saw one election too many in two full runs of three.

**Cause.** Values of 1 MB fill entries of about 6 MB. Applying one, then composing, sending and writing the next, takes a leader about 50 ms of CPU in one step.
On a busy host that step lasts 80 to 150 ms. A few such stalls made the leader count itself starved and hand over, to a replica that then stalled as much. One long stall made a follower stand.
The allowance for work that any leader would have counted open rounds, and not bytes.

**Fix.** An entry of 2 MiB is a burden too, of 0.15 s for the next 2 s. That is small enough that a leader that is really starved still makes way.

**Test.** `tests/replica/test_large_entries.py`, of which two cases fail without the fix. The first half of the test that found it, run three at a time on five cores, had such an election in 5 of 9 runs before, and in none of 15 after. The whole test then passed 6 of 6 in the same way.

**Wrong guesses.** [Bug 501's fix](bug-501-spoilt-leader.md), which may add to the step but was not shown to. The probe of a silent node, and a disk that is behind: neither showed in a trace. Composing no entry in the step that applies a large one gave no gain.
A watchdog that dumped stacks crashed one traced replica in the middle of a dump, and was taken out before the runs with the fix.

**Cost.** A leader that freezes within 2 s of a large entry is replaced 0.15 s later, or about 0.25 s later if its whole node does.

**What is left.** On crowded cores, with the host withholding about a sixth of the CPU, the test still saw an election in one run of seven. A step of 50 ms leaves 80 ms for any stall.
For a time the test excused an election that followed a witnessed stall, and ignored the catalog's. It now counts every group's again. One that follows a witnessed stall is an expected failure, checked last, and any other fails.
At most one more may follow it, as in each of three runs under injected stalls. In one of those three the witness saw no stall at the first election, which is not traced.
