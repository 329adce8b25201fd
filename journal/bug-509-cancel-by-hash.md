# Bug 509: a cancel by key could withdraw another input

**Found in** the journal, by a model reviewer who listed what it admits. It has not been seen in use.

**Cause.** Memory has only a 64-bit hash of each key that is queued on disk, and a cancel withdrew every input with that hash.

**Fix.** The leader first reads the matching inputs from the disk, and the logged cancel spares those with other keys. One that is queued in the moment between
that read and the entry is still judged by its hash.

**Test.** `tests/replica/test_alike_hashes.py`, with a hash that often collides.

**Cost.** Such a cancel reads a block for each key, and waits while those cannot be read. Not measured.
