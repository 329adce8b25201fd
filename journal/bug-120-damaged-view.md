# Bug 120: one flipped bit in `view.json` was believed

**Found by** an independent model tester of recovery and storage.

**How it showed.** A revoked token worked again, on one node or on all, or the node deleted its replica.

**Cause.** The file had no checksum.

**Fix.** It ends with a checksum of its bytes and the cluster's id. A file that fails it counts as missing, and the view comes from the catalog. A file of an earlier release has none, and is given one at the node's first start.

**Test.** `tests/node/test_saved_view.py` flips every bit.

**Cost.** New keys in the file, which earlier releases ignore.
