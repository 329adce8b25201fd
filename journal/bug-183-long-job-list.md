# Bug 183: a long list of jobs failed other drivers' calls

**Found by** an independent model tester of the guards.

**How it showed.** With 330 of the largest votes on a shard, the dashboard's overview gave 500, and another job's `seals()` died with `ProtocolError`.

**Cause.** A shard sent every definition in one frame. Past 80 MiB the front closed the link, which all its callers share.

**Fix.** A shard lists its jobs in pages of 512 KiB, for relisting too. A client reads them in pages from its front.

**Test.** `tests/front/test_long_lists.py`.

**Cost.** A call for each page. A job that is made or deleted during the listing may or may not be in it.
