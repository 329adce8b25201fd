# A random stream for each part of the simulator

**Problem.** The network's delays, the clients, the machines and the faults drew from one generator. One more message moved every later draw, so any change
of the product's timing gave some 700 seeds in CI new faults. A rare old bug then failed a change that had nothing to do with it.

**Options.**

| Option | Result |
| --- | --- |
| One stream for the faults | A fault picks its victims from the cluster as it is, so the number of its draws depends on timing, and the next fault's kind moves with it. |
| One for the faults' times, one for their kinds, and a new one for each fault's details | Chosen. A seed keeps its kinds and times of fault when the network's delays change, which `test_seeds.py` checks. |

The network, each machine, each replica and each job's clients have their own too. A fault still favours the leader, so a change of timing can change whom it strikes.

**What the redraw showed.** Of 1,103 tests, no seed broke a promise, and two tests of the simulator's own reach failed. Both had been passing by luck.

| Test | Before | Cause | Now |
| --- | --- | --- | --- |
| The plant `worker_counts_twice` | Caught by 2 seeds of 40; by none after the redraw | Workers had since learnt to decline a round for which they hold a receipt, so no second seat was run. | Its story's workers keep no receipts, and gateways are killed: 6 seeds of 9. |
| The twin sees seals that are logged in columns | None of 24 seeds after the redraw | Waves, panels, kept values or slow workers kept nearly every job off that path. | Ten more seeds have instant workers and one plain job, and 6 of them see it. |

**Wrong guesses.** That the plant needed more greedy workers (0 of 12), faults that are not aimed at the slow worker (1 of 16), or more moves (0 of 9). Second seats were being dealt all along, and declined.
