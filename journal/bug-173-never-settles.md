# Bug 173: a simulated cluster never settled (seed 19367)

**Found by** the simulator.

**How it showed.** "The last entries did not settle: 51 s passed", though every replica had applied every entry.

**Cause.** The checker's, not the product's. It called a replica behind if it had not stepped for 0.1 s, and one that rests steps every 0.2 s. In that seed two shards' steps were out of
phase, so that at every moment some replica seemed behind. A trace at a7829e1 showed one term, one leader and equal indexes throughout.

**Fix.** A replica with nothing left to apply may go without a step for its group's slack too. Nodes now count as whole at more moments, never fewer.

**Test.** The nodes that rest, in `tests/replica/test_simulated_shard.py`.

**Cost.** None.
