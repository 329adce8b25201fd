# Bug 1000: after an upgrade from 0.1.0, replicas that differed harmlessly stopped their shard

**Found by** the author of [bug 501's second fix](bug-501-spoilt-leader.md), when an upgrade test failed on crowded cores.

**How it showed.** As a round from before the upgrade sealed, the shard stopped with `its replicas' states differ`. It took one node down, or no two replicas alike.

**Cause.** A snapshot of 0.1.0 lacks fields that a replay of its log now fills in, such as an input's request id. Replicas take their snapshots at different entries, so each disk gives another state.

**Fix.** A replica that starts from any format before 7 has no say in a comparison, as was already so for formats 5 and 6. One that differs takes the leader's state.

**What is left.** It has a say again after a restart, though such inputs may still be queued. A majority then decides, and with none the shard stops and says so.

**Test.** `test_two_replicas_go_on_though_an_old_snapshot_left_out_what_the_log_has`, in `tests/upgrade/test_from_releases.py`.

**Cost.** Until its nodes next restart, such a cluster's leader goes on unconfirmed.
