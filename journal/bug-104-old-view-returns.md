# Bug 104: after a forced recovery, a returning node imposed its old view, and jobs lost their names and ids

**Found by** independent model testers of the operator's tools and of storage.

**How it showed.** One node that came back after `recover` undid later revocations and shards, and made live replicas delete their files. A new job took a lost job's id. A job that a shard's recovery revived could not be deleted, and one that survived could not be found.

**Cause.** Views were ordered by a version with no epoch. Job ids counted on from a rolled-back number. Names were listed again once, by the front that ran `recover`, only after a recovery of the catalog, and the first listing of a name won.

**Fix.**

- The high bits of a view's version are the catalog's epoch. A new epoch's first leader adopts its best view under that number, and skips 2^20 to 2^24 job ids.
- The steward lists a shard's jobs again whenever its epoch or the catalog's has changed, with their first definitions (`front/relisting.py`). Of two jobs with one name the higher id keeps it, and the other is renamed (bug 212).
- A driver that restarts just after the recovery would make a newer job under a surviving job's name. So the catalog gives out no name until every shard is listed, or has had no leader for 15 s.
- A recovered view has no founding shards, since one may have taken jobs, and must not be laid out afresh or left out of a backup.
- A lost view frees shards' numbers. `View.born` tells two shards of one number apart. Links name it, and a watcher removes the earlier one's files before it saves the new view.

**Test.** `tests/catalog/test_recovered.py`, `tests/node/test_saved_view.py`, and in `tests/faults/test_lost_nodes.py` the node that returns and the job that outlives the catalog.

**Cost.** New fields in the view, the catalog's state and the greeting. After a recovery, new names wait about a second, or 15 s if a shard is gone.
