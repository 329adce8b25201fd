# Bug 270: updates that came together passed the limit on seats a second

**Found by** an independent model tester of guards, by reading.

**How it showed.** Two jobs could each be raised to 408,000 seats a second, on a shard whose limit is 700,000.

**Cause.** `Leader.check_room` counted only creates that were still queued. It missed updates, and anything in the entry in flight.

**Fix.** The leader notes each definition from when its command is queued until it is applied. A job counts as the heavier of its present and coming definitions.

**Wrong guess.** It was first noted at the check. An independent model tester of the fix showed that an update which full disks then refused kept its room for the rest of the term.

**Test.** `tests/rounds/test_room.py`.

**Cost.** None.
