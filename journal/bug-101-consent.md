# Bug 101: a replica took its own cut-off for the others' death (the consent)

**Found by** an independent model tester of recovery. The operator's side is in [the survey](bug-101-survey.md).

**How it showed.** `recover` at a cut-off node made it lead alone in a higher epoch. At the heal, its old log wiped 15 of 15 seals.

**Cause.** `Consent.allows` took 25 unanswered trials for death. A replica cannot tell that from its own isolation.

**Fix.** An `Order` names the nodes that the operator could not reach, and the highest term seen. A candidate goes on without those alone, and still
only after 25 trials. It also waits for a replica with no seat that has shown a better log. A replica past the order's term ignores it. The order has a least
epoch, from the operator's clock, so a second recovery outranks a first that its disk never heard of, if they are 100 s apart.

**A second path,** found by this fix's own random test, in 4 of 118 seeds. A majority that returned learnt the new term from one beat, and then elected a leader
from the abandoned log, in the new epoch. The recovered replica stopped with "contradicts committed entry". Now a log of an earlier epoch than its term wins no quorum.

**Test.** In `tests/consensus/test_recovery.py`: the cut-off replica, the late order, the second recovery and the majority that returns.

**Cost.** If a forced candidate dies between its vote and its first entry, the others need it back, or another `recover`.
