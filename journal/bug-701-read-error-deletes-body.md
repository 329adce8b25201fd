# Bug 701: one read error deleted a replica's sound copy of a large record

**Found by** an independent model tester, by reading.

**Cause.** A disk's error in reading a large body was taken for a wrong checksum, so the row was deleted, to be copied from a peer. With no peer that had it, it was lost.

**Fix.** Such an error sets the history aside, as one in its database does. That copy is kept until all of it has been read back or copied.

**Test.** `tests/storage/test_passing_faults.py`.

**Cost.** One bad sector there now has the replica rewrite its whole history.
