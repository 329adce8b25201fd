# Bug 105: deleting a large job made every replica shed the same history, or filled the disks

**Found by** two independent model testers, of storage and of recovery.

**How it showed.** With no fault, 19 of 20 sampled seals could not be read, and `recover` then lost them. On nearly full disks the deletion freed nothing.

**Cause.** A step deleted 1,024 rows of any size, and the commit moved as much again through the WAL. After 10 s of that, every replica took its disk for stuck and shed new
records, for a peer to supply. Shed records then looked like any other gap, though the log still had them.

**Fix.** A step deletes 8 MiB at most, in a commit apart from new rows, and even when those cannot be written. The wipe steps after each, since nothing else empties the WAL during one.
New rounds are refused once 64 MiB wait for a stuck disk. Shed records are never said to be lacking, and never given up. If no peer has them, the replica ends and replays its log.

**Test.** The small steps and the shed records in `tests/replica/test_healing.py`.

**Cost.** A history that cannot keep up now gives `Overloaded`. That happened in one run of the tester's script, with three history threads and two busy loops on one core of a loaded host.
The speed of deletion was not measured.
