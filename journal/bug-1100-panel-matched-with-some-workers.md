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

**Limits.** A leader's guess is not logged, so after an election in the same round such a seat is `unoffered` again.
A worker that is counted twice is not noticed at a gateway with over 256 of the panel's workers. The leader does not match if some gateway has over 128 sets of tags.
