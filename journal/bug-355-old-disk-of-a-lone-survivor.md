# Bug 355: one old disk led by itself, and sealed a round again

**Found by** an independent model tester of the core.

**How it showed.** A node's disk was copied while it was a recovery's lone survivor. The others rejoined. The node later booted from the copy, briefly cut off, and gave a confirmed round's number to another input.

**Cause.** A replica that cannot prove its disk current may win with the votes of every seat in its log. That log had one seat, its own.

**Fix.** Such a replica also needs the votes of all the nodes that its view wants for the group. With two seats or more, another member already refuses an old log.

**Limit.** A copy from when the cluster itself had one node has that node alone in its view too, so nothing on it shows that it is old.

**Test.** `tests/consensus/test_recovery.py`.

**Cost.** If a lone survivor reboots before a second replica has a seat, it needs `recover` again, and says so. So does a group of one that reboots just as it is growing.
