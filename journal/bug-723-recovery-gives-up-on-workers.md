# Bug 723: after a forced recovery, live workers lost their seats

**Found by** an independent model tester of the operator's tools.

**How it showed.** A round sealed `complete` with 20 of 30 results, though all 30 workers had finished and were live.

**Cause.** The 3 s after an outage allow for a dead minority. After a recovery most nodes are dead, and each costs a worker or relay one pause.

**Fix.** For the first leaders after a recovery, an outage ends 7.2 s later, which is time for four more dead nodes.
Inputs still start after the usual 3 s. The first fix held those too, which the tests of recovery caught.

**Test.** `tests/seats/test_early_outage.py`.

**Cost.** Rounds that lack workers wait 10 s after a recovery, where they waited 3. A cluster that loses more than about ten nodes may need longer.
