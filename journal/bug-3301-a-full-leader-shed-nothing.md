# Bug 3301: a full leader shed nothing

**Partly fixed. Found by** a developer who [pushed the storm](limits.md) to 2.9 times its results, on three nodes of eight cores. 2,568 seals were late, by up to 1.7 s more than is promised.
Answers rose from 0.9 s to 4 s over eight seconds before the first start was skipped, and half of the rounds meanwhile were `partial` or `short`.

**Cause.** None of the measures of lag saw where the results waited.

| Measure | Why it stayed low |
| --- | --- |
| The median gateway's wait | A round [has a home](one-node-a-round.md), so two gateways of six have all of a shard's results. |
| How much longer than usual an entry takes | An entry has at most 44,000 results, and a gateway 32,768 in flight. So a full leader's entries all take equally long. |
| Jobs' waits for a look | A round whose results have not come needs none. |

**How I knew.** `tools/storm/counted.py` with a fixed cost for each result and seal, about 10% past capacity. Rounds went from 0.9 s to 2.2 over 28 s, while lag stayed near 0.1 s.

| Option | Verdict |
| --- | --- |
| The worst gateway's lag | One starved or thawing gateway would shed every shard's starts, which cures nothing. |
| The median, weighted by results | The same, where a home has one gateway. |
| How long reports wait at the leader | The window bounds that too. |
| **A gateway's lag counts as its leader's, from when its window filled until it has caught up** | Chosen. The leader can tell that from the reports that it has yet to answer, so no message changes. |

| In that model, over 30 s | `partial` or `short` | The slowest round | Starts skipped |
| --- | --- | --- | --- |
| Before | 954 | 2.5 s | 253 |
| After | 0 | 2.3 s | 585 |

A third past capacity, both shed, since commits then grow quickly enough to show. The model's leader has no CPU of its own to starve, and is never deposed.

**What is left.** On [real nodes](limits.md#with-the-fixes-of-3301-and-3302) at 2.9 times the storm, late seals fell from about 2,000 to 216, in one run on noisier hosts. At twice the storm it skipped 8% of starts where the old rule skipped 3%, and had 2 seals with seats unknown too long where that had 118.
Rounds that start before the lag has lasted are still [taken on trust](bug-184-overload.md#still-open-the-onset), and full leaders are still deposed.
Results in the window still wait unseen. That is about 0.15 s on a leader that takes 480,000 a second, and 0.5 s on one a quarter as quick.

**Cost.** One comparison for each gateway in each entry.

**Test.** `tests/seats/test_full_leader.py`, whose rounds seal `short` without the fix. `tests/known/test_3301_far_past_capacity.py` shows the onset, which takes six times that bench's capacity. No test shows what is left on real nodes, whose leaders are also deposed.
