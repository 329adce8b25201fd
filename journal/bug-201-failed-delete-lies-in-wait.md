# Bug 201: a delete that failed lay in wait, and a later read destroyed the job with all that it had sealed since

**Found by** an independent model tester of the operator's tools.

**How it showed.** `job delete` timed out while the shard had no majority. The job then ran and sealed on, until a reader's `job show` deleted it. A create that timed out was likewise finished by any later attach.

**Cause.** The catalog's mark `deleting` was a decision, which only the next attach carried out.

**Fix.** The shard's step decides. The mark only says that a delete was tried, and an attach asks the shard. The steward settles every listing that stays half way for two of its looks: it finishes a create, frees the name of a job that is gone, and clears the mark of one that is there. Marks that earlier releases left are read in the same way. Finishing the delete instead would have dropped inputs that were accepted after it failed.

**Test.** The two tests of a create or delete that stopped half way, in `tests/front/test_front.py`. The older one asserted the bug.

**Cost.** The steward asks the catalog's leader for such listings about once a second. Nothing is logged for that.
