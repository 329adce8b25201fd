# Bug 505: a restore forgot what an open round was

**Found by** two independent model testers of the operator's tools.

**How it showed.** One version's saved state went to another version's worker, and the mix sealed as the new version's grade. After a confirmed `cancel(running=True)`, 13,808 tasks ran again.
A restored job with waves waited for workers that it did not need, which is part of bug 547.

**Cause.** A backup turns each open round back into a queued input, and kept only what the input itself held. The round's version and its stop were lost. The wait for workers used the floor of all waves.

**Fix.** A stopped round is rewound as a withdrawn input. Each saved state is marked with its round's version, `needs` and panel, and a leader hands on only those that match the reopened round.
That holds whether the job changed before the backup or after the restore. The wait uses the first wave's floor.

Dropping the states as the round reopens was the first idea. But a round may open before its version is known.

An older backup does not say whose its states are. They go to workers of the job's first definition, and of the version that the input was bound to or that last graded. Any other starts afresh.

**Tests.** `tests/seats/test_restored_rounds.py`. It forces the cancel's race, and fails when a round gains a field that nobody has accounted for.

**Cost.** Shard format 7 adds a mark to a saved state. A state from an older backup may be passed over though it was sound, so that its work is done again.
