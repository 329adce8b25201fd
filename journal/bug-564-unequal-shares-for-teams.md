# Bug 564: teams did not get equal shares of their workers

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside a team with tasks of 4 s, one with tasks of 0.2 s held 1.6 of 32 slots. | Turns counted seats started. | Claims also say how many slots a line holds. A team that holds clearly fewer is ahead, and slots are saved for it. Within a round's worth, turns still decide, or a wide round could win every tie. |
| A team with 30 handlers ran 631 tasks to another's 93. | A line expected every rival line to start as much as itself, so beside 30 it started one round at a time. The 30 took what it left free. | It expects that of each other team as a whole, and not at all of one that holds more. |
| A third team's 36 backlogs, for its own worker, ended equal shares between two others. | A gateway passed on the 32 earliest claims, whosever they were. | Teams, priorities and sets of workers take turns for those places, and each claim then carries its team's totals. |

**Wrong guesses.** The cut at 32 claims was first blamed for the second row, but all 31 lines' claims fitted. Counting a line's open seats as held gave the quick team only a third of the slots, as many of its seats are on their way to a worker or back.
Leaving out seats on their way let the slow team take every free slot in one entry. So they count against their own team, and not for its rivals. Once a team's 48 lines were let go together, each took the same 14 free slots, so they now allow for each other.

## From 40% to half

After those fixes the weaker team still got only 32% to 41% on real processes. A log of each start showed why.

| Cause | Fix, in `starting/team_shares.py` |
| --- | --- |
| The slow team took 24 of 32 slots while an old claim said that the quick one held 32. | No rival holds more than the team leaves of the pool. |
| Seats on their way counted twice against the quick team, so it waited for the slow one, which waited for it. | A team counts its seats in one way, for itself and for others. Within its half it waits for no rival with narrow rounds. |
| A result was taken to be on its way for 50 ms, however slowly the shard logged. | That time follows the gap between entries. |
| A team's ten lines on a shard all started on the same news. | They count each other's starts at once. A surplus that remains is paid back. |
| While gateways lagged, lines saw no rivals, and each filled the queue there. | A line that had rivals of another team then takes only free slots. |

Capping by the pool alone made it worse, at 35% and 28%, since results on their way made the pool read 37.
On the bench, teams now differ by under a tenth, and three teams get a third each. In three runs each on a crowded host, the quick team got 44% to 46%, and the team with one job 49% to 52%.
The first counts only the time in its handler, though a task holds its slot for a little longer.

**What is left.** A round that needs most of the pool cannot be halved: with 10 seats on 12 slots, its team held 7.5 and the other 4.5, as before. Cells were not tried.

**A higher priority with a wide round and a tight deadline** still gets half of the slots. [Bug 168](bug-168-shares-and-waits.md) has three attempts, and no new one was made, since no rule can keep all the promises.
Its next round needs slots that lower tasks free one by one, over about 2 s. Either those stand idle for longer than the 0.75 s for which an input with free slots may be kept waiting, or the round starts first and spends a third of its deadline waiting, or the lower priority gets them.

**Test.** `tests/seats/test_team_shares.py`.

**Cost.** Two fields in link protocol 7. On the bench about 1% of the slots stand idle. In two runs each on three crowded cores, two teams with 31 jobs ran 782 and 793 tasks, where 0.6.0 ran 783 and 818. With tasks of 0.2 s they kept 23 and 24 of 32 slots busy, where it kept 16.
The CPU of counting was not measured, and is spent only while teams contend or past 32 claims.
