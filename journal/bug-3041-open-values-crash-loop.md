# Bug 3041: one hung worker put every replica in a crash loop

**Found by** an independent model tester of the limits.

**How it showed.** 400 inputs, eight seats of 1 MiB, `quorum=1`, a long deadline and one hung worker, with 1.5 GiB for each process. Within 40 s every replica died of memory at each start, and `delete` timed out.
400 definitions of 1.8 MB took 4.5 GB a node.

**Cause.** Admission counted seats and inputs. It paced expected values at 32 MiB a second, but without end. Saved states had a limit of their own, and definitions none.

**Fix.** One budget for values, states and definitions: `rounds/leading/starting/memory.py` has the rule, and `rounds/replicated/held_bytes.py` the count.
Only the leader acts on it, so a shard that is over it applies its log as before. A leader that finds it far over excuses the excess, so that small jobs go on.

| Option | Verdict |
| --- | --- |
| Values on disk | The whole cure. Sealing, deriving results and snapshots all read the sheet, so it was not attempted. |
| Admission alone | A job's first rounds open before any size is known: 400 of them in two entries. |
| Assume 1 MiB until a value has come | A job of five seats would run 64 rounds until its first long task ended. |
| Have the excess wait at the gateways | With a hung worker it waits for the deadline, and a full gateway sends away other jobs' workers. |
| **Admission, and then a refusal as `round_full`** | Chosen. The seal says so, and is not `complete`. |
| A fixed 512 MiB | Built first. It would refuse values on machines that have ten times the room, so the budget follows the smallest replica's memory, from 256 MiB to 4 GiB. |

**Wrong at first.** Each was caught by a test or by reading, before any release.

- The native rule did not ask Python about a value equal to one that it had just passed, so equal values took no room. It now skips only those of up to 1 KiB.
- A round's last value has no room reserved, since it closes the round. Beside a job that had filled the shard, it was refused. One entry may now bring as much again as is reserved.
- Rounds with no workers were charged for their whole fan-out.
- A job that waited for room had its submits refused as `Overloaded`. They queue.

Independent model testers then found two more, each of which had values refused that could have been foreseen:

- **3170.** Room was reserved only for the seats that had workers as a round opened. It is now for the whole fan-out, unless there are none.
- **3171.** A new leader forgot what was reserved. It now reserves for the open rounds, within the budget. It does not know the sizes that the last leader had learnt, but only those of vectors and of what the rounds hold.

**Result.** One run each: the tester's script, and the same with `Collect` and random values, whose size nothing foretells. No replica died, the other job's slowest seal took 0.06 s and 0.13 s, and the delete went through.

**Cost.** With 8 GiB and three replicas a node, a job may expect 256 MiB: 36 rounds of eight seats of 1 MiB, or 1,300 of five of 50 KB. More wait, even with slots free.
A first burst that brings over 384 MiB loses the values past that. The count is one native pass over an entry's runs; its time was not measured apart. The link protocol has a new notice.

**Not covered.** A shard whose stored state does not fit its memory still needs more to start. Gateways keep their own limits. The catalog's and the fronts' copies of definitions are bounded only through the shards'.

**Tests.** `tests/seats/test_memory.py`, `tests/config/test_memory.py`.
