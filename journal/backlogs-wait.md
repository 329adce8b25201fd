# A backlog waits for its workers

**The problem.** Promise 3 let no input wait for workers that do not exist, and only time tells those from late ones. So every timer lost some backlog: bugs 350, 524 and 526.
Four pieces of code approximated the same wait: a bound of 32 rounds after a restart, deadlines that ran in the queue, 30 s for another version after a restore, and `enqueue`'s own check.

**The rule.** The promise changed. An input of `map`, `enqueue`, a batch or a restore stays queued until its floor of workers is live. Each input logs whether it is a single submit,
so an election, a restart or an update forgets nothing. The leader asks `Versions.holds` before any round opens.

| Question | Answer | Why |
| --- | --- | --- |
| Should single submits wait too? | No | A trial patch held every input, and 14 tests that expect a short seal on time failed. A caller who waits for one answer wants the deadline kept. |
| Who counts? | Live workers that are not draining | A draining fleet is live but has no slots to fill, so the whole queue would open. Benched ones count, or a benching would change which version is served. |
| And while benched ones leave it under its floor? | It waits for their probe | We first let it run, singly if all were benched, in the belief that only rounds bring a probe. But a worker that is due one counts as able. With three of four workers hung, 246 of 300 inputs sealed short in 15 s (bug 1563). |
| A single submit behind a waiting backlog? | It waits its turn, if it needs the same workers | Rounds open in order, and [bug 168](bug-168-behind-another-version.md) shows what each way past that breaks. |
| And if its own workers are there? | `Overloaded`, with the cure | It would otherwise wait without end behind an input that needs other slots. |
| Should `map` still hold inputs back? | Yes, by the leader's same count | Or else a mistyped version would block the job, and an old run would queue again the inputs that a new one had moved. |
| A periodic job's backlog? | It skips starts | A new leader first waits up to half a second to hear of its workers, so an election skips none. |

`late_seats.py` stays, since single submits and rounds that have their floor but not their fan-out still open with vacant seats.

**Cost.** A version that never returns holds its job until someone acts, and a shard with a waiting backlog does not rest. A loop of single submits has lost the bound of 32, so a restart of its workers opens them all.
Rounds that were open as the workers went still suffer: at most their slots' worth, and the short queue at gateways.
On real processes, 900 inputs went through 5 s with no worker, a kill of both workers, a lost node and a roll-out. The kill left 5 short, and the roll-out's drain 2.

**Tests.** `tests/seats/test_backlogs.py`, `tests/client/test_one_chooser.py`, and the simulator's `backlogs` workload, with a planted bug.
