# Bug 373: a replica that had missed a recovery could give a very late result its outcome

**Found by** an independent model tester of the core, from reading. It was not shown on real processes.

**Cause.** A gateway that is cut off from a shard's leader asks a follower for the outcomes of retired rounds. One that had just returned would answer from the abandoned round of that number.

**Fix.** The call names the epoch of the last leader that the gateway heard, and a follower of an earlier one refuses it.

**Test.** `test_a_replica_that_missed_a_recovery_gives_no_outcomes_from_its_history`.

**Cost.** None.
