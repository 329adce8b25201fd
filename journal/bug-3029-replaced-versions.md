# Bug 3029: a key gave the grade of a version that its job had moved on from

**Found by** an independent model tester of ordinary use. A model reviewer of CI traced the second part from a refused submission. The third was a known issue, for which a test had been weakened.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `update(version="rubric-2")`, `seal(key=)` gave rubric-1's grade. | The handle accepted every version that it had ever named, and the shard fell back on the key's latest round by any judges. | The shard refuses other judges' grades, and names the round. The handle accepts only what it has named since the call began. |
| With the new workers away for over 3 s, `submit` and `map` gave the old version's grades. | Which versions had been served was only in the leader's memory, for one grace. | `replica/served.py` logs it, as `Job.served`. While none is served, only those versions' rounds answer a call that names none. |
| Just after an election, a key that was queued with no version got a second round. | A call named a version whose workers were uncounted, which was taken for unserved. | The call waits until they are counted, and is then looked up again. |

**Options for the second.**

| Option | Verdict |
| --- | --- |
| Use `last_version`, which the log has already. | It misses the case: the new version had graded nothing yet. |
| Give no stored grade to an unnamed call while none is served. | Safe with no log, but a finished job could not be read without its workers. |
| Log it in `Leader.propose`. | It would look at every job in each entry. |
| A task of the replica, woken by gateways' counts. | Chosen. It rests for 100 times as long as a look took, from 20 ms to 1 s, and skips jobs that name a version or have had no submit. |

**Wrong guesses.** At first a closed job kept the list that it had at its close. But it may run its queue under a later version, whose grades were then refused, so an opening now adds to the list. A straggler of the old version, under the floor, also brought its grades back, and no longer does.

**What is left.** The record follows the fleet by a moment. If every node dies in that moment, only the grace of 3 s protects the job, as before. So it does if a split hides the new workers from the start. A job from 0.8.0 has no record until a version is served.

**Cost.** One small entry for each change of a shard's served versions. Jobs that have never had a version log nothing. Gateways must count workers for such jobs even while they are idle. If two versions stop at different moments, the last to stop is the one that an unnamed call reads. CPU was not measured.

**Tests.** `tests/replica/test_hidden_versions.py`, on the simulator's clock. `test_a_queued_input_is_bound_to_the_version_that_a_later_caller_names` no longer waits for a count.
