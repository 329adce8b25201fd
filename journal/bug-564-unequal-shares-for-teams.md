# Bug 564: teams did not get equal shares of their workers

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside a team with tasks of 4 s, one with tasks of 0.2 s held 1.6 of 32 slots. | Turns counted seats started. | Claims also say how many slots a line holds. A team that holds clearly fewer is ahead, and slots are saved for it. Within a round's worth, turns still decide, or a wide round could win every tie. |
| A team with 30 handlers ran 631 tasks to another's 93. | A line expected every rival line to start as much as itself, so beside 30 it started one round at a time. The 30 took what it left free. | It expects that of each other team as a whole, and not at all of one that holds more. |
| A third team's 36 backlogs, for its own worker, ended equal shares between two others. | A gateway passed on the 32 earliest claims, whosever they were. | Teams, priorities and sets of workers take turns for those places, and each claim then carries its team's totals. |

**Wrong guesses.** The cut at 32 claims was first blamed for the second row, but all 31 lines' claims fitted. Counting a line's open seats as held gave the quick team only a third of the slots, as many of its seats are on their way to a worker or back.
Leaving out seats on their way let the slow team take every free slot in one entry. So they count against their own team, and not for its rivals. Once a team's 48 lines were let go together, each took the same 14 free slots, so they now allow for each other.

**What is left.** On real processes and a busy host, the quick team and the team with one job each get about 41%, not half. On an overloaded host the quick team got 32% to 35%, and so missed the tester's bar of 35% in two runs of three.
Shares between teams in a cluster that is divided into cells were not tried.
A higher priority with a wide round and a tight deadline still gets half of the slots: see [bug 168](bug-168-shares-and-waits.md).

**Test.** `tests/seats/test_team_shares.py`.

**Cost.** Two fields in link protocol 7. Beside a team with long tasks, about 6% of the slots stand idle on the bench while they are saved. The CPU of counting was not measured, and is spent only while teams contend or past 32 claims.
