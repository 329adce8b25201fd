# Bug 3049: a bad first block kept a history from mending

**Found by** an independent model tester of the core, with a library that fails reads.

**How it showed.** With EIO in the first 4 KiB of its history, a node was still `recovering` after 170 s.

**Cause.** The header is read outside SQLite, and that error did not count as damage, so the file was never set aside. If it already had been, the salvage raised the same error, and the healer never reached its peers.

**Fix.** One context, `reading`, turns a failed read into damage. It covers the header, the wipe's reads of pages and of the write-ahead log, large bodies, and the files that a refill sends. A salvage that fails for any reason lets the copying go on, and raises its alarm only if that moves nothing.

SQLite's own `IOERR_READ` is still not damage. Recent versions report EIO as `IOERR_CORRUPTFS`, which is, and the rest includes a lack of memory.

**Tests.** `test_any_read_that_the_disk_fails_has_the_history_set_aside` and `test_a_salvage_that_fails_stops_no_copying`. The script holds.

**Cost.** None.
