# Bug 1100: a panel was matched with only some of its workers, and lost seats

**Found by** an independent model tester of the core, in two ways.

**How it showed.** Three judges had the tag `general`, and three had both `general` and `math`. The panel had three seats of each.
Rounds sealed `short`, or `complete` on five judges, though all six were live: 52 of 300 in bursts of 300 KB inputs, and 17 of 1,198 during rolling restarts.

**Cause.** A worker takes one seat, so giving a two-tag judge a `general` seat is final. That choice was made blindly in four places.

- The first deal left out gateways that lagged or had a full input window, and workers that were between nodes.
- Later deals went tag by tag, with no matching: after a lost gateway or an election, and for further attempts.
- Waiting seats were withdrawn for any idle worker with their tag.
- A gateway gave a waiting seat to whichever worker came to it, though the round needed that worker for a seat that it did not have.

**Fix.** While any tag is scarce, every deal and withdrawal follows one matching of all the round's vacant seats with all its unseated workers (`rounds/leading/seating/lineups.py`).
Gateways report their seated workers by set of tags. Each seat is dealt with the scarce tags that its worker must not have, so a gateway cannot undo the matching.
Unless the workers in sight fill every seat, contested ones wait while others are awaited, for as long as the round has patience and time.
If the cluster's own trouble outlasts that, the leader guesses, floors first. A seat that is then left beside a spare worker is `unknown`.

**Wrong guess.** The first version trusted every prompt gateway's count. A worker that leaves a half-open connection is counted by two for a moment, and was matched with two seats.
Gateways whose rolls share a name are now doubted.

**Tests.** `tests/seats/test_troubled_panels.py`.

**Cost.** `FillSeats` and `RoundSeats` each have one more field. A contested round is matched at each deal, and twice at each look while seats wait at gateways. That time was not measured.
Just after a worker's death, a contested round that lacks it gives out some tasks later. A job with no complete round whose tasks need over four fifths of the deadline can then miss it.

**Tried.** A new leader assumed a guess wherever the live workers could have filled more of an inherited round's seats. That failed `make test-simulated`, and was dropped untraced.

## Checking the seats when labelling

**The problem.** Three triggers were left: an election after a guess, over 128 sets of tags on a gateway, and a worker counted twice among over 256. A model's review then found a plain one.
With each replacement started before its drain, 4 of 397 simulated rounds were `complete` on five judges of six. A two-tag worker had taken the common tag's seat, and the rare tag's worker then drained.
That choice was right when it was made, so no better matching could help.

**The rule.** A seat that lacks a worker is `unknown` if a live worker with its tag sits for another, whose seat a spare worker could have had, directly or through further trades.
It is worked out at each look from the rolls, the holders and the results, so it needs no log and has no limit on size. It replaces the leader's note that it had guessed.

| Weighed | Why not |
| --- | --- |
| The review's four lines, which compare a tag's seated workers with its filled seats | By reading: a worker that answered and then drained hides one that sits elsewhere. And a spare worker of an unrelated tag would make every round of a steady fleet `partial`. |
| Take the task back and deal both seats again | It pays twice, and a result that is in cannot be taken back. |

**Cost.** Such a round waits for a newcomer, or until its deadline. A panel with several tags on one worker, and a seat that lacks a worker, makes gateways name the workers of all its tags.

**Tests.** `tests/seats/test_rolling_panels.py`, of which 7 cases fail without the rule, and the simulator's `rolling` workload. Its checker now requires such a seat to be owed.
The rule's planted removal is caught by 11 seeds of 30. Fourteen stories that only drained two-tag workers, or turned the matching off, caught it in none of 10 to 30 seeds each.
The story that works has too few workers for the floors, and then replaces the one with a single tag.
