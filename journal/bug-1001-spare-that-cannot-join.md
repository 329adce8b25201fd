# Bug 1001: `node remove` waited for ever on a spare that could run no replica

**Found by** an independent model tester of the operator's tools.

**How it showed.** The spare's disk was full, or its certificate had expired. A sound spare was never tried, and `status` called the running one unreachable.
A new node whose disk was too small lost its replicas after 15 s, and was given them again at once.

**Cause.** A node counted as up while its gateways were heard and no replica of its own reported a failed write. A replica that never starts, or has been taken away, reports nothing.

**Fix.** A node that is joining or founding a group must have a link to that replica. One that fails for 15 s is passed over for ten minutes, or until it restarts. So is one that is short of disk.
Either still takes a leaving node's replica if no other can. `status` calls such a joiner recovering.

**What is left.** A new leader of the catalog tries such a node once more: `tests/known/test_1001_spare_tried_again.py`. Only its own status shows the full disk of a node with no replica.

**Readiness.** Such a node passed `/readyz`, as did one that could write its log but not its history, since only a failed write of a log counted. Both now fail it: `tests/front/test_full_disks.py`.

**Test.** `tests/catalog/test_dead_joiner.py`.

**Cost.** A node that is mended without a restart waits up to ten minutes for its share.
