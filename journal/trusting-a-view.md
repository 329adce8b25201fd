# `--trust-view` allows only a recovery

**Problem.** A view from 0.2.0 names no cluster. `serve --trust-view` ended its [trial](bug-213-foreign-view.md) on an operator's word, so with another cluster's view a revoked token worked (bugs 514, 213). By reading, the catalog could also adopt that view for good.

| Option | Verdict |
| --- | --- |
| Delete the flag | A folder that old whose catalog has lost its majority could never open. |
| Add the log's revocations to the view, and serve | A node whose log is behind would serve a revoked token even after the others came back, since a foreign view may have the higher version. |
| Stay on trial, and take only `recover` | Chosen. The recovered catalog's view has the revocations of every log and view within reach, and ends the trial. |

The admin who orders the recovery is checked against a replay of this node's log of the catalog, uncommitted entries included.

**What is left.** A revocation that only the lost replicas had is lost with them, as in any forced recovery. If no node has a log of the catalog, the old release must do the recovery.

**Test.** `tests/node/test_saved_view.py`.
