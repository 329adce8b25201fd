# Bug 130: a round was `complete` while a live worker that could have answered it had no seat

**Found by** an independent model tester of seats and statuses, and by the independent checker's `dealing` trial.

**How it showed.** After gateways froze for 2 s, rounds with `quorum=1` were `complete` on 11 of 12 live judges. A new job's first round left out
every worker of a gateway that paused for 0.3 s. It made `tests/faults/test_slow_voters.py` fail now and then.

**Cause.** `label` called whatever was left over silent or unoffered, so any miscount took a seat out of the base. Three were traced. A gateway that
had not counted a new need read as having no worker. A seat went to two workers, and the loser stayed seated. A new count of able workers was set
against an old count of seated ones.

**Fix.** A seat that no worker holds now leaves only by the roll (`roll_call.py`): every gateway names its able workers, and each name must be accounted
for. Otherwise the seat is unknown. That check is part of `Offers.labels`, so no caller can forget it. A seat's second worker is unseated, and its
task cancelled, as soon as the first has its receipt.

**Wrong guesses.** Earlier fixes each closed one path. A count of spare workers in place of names left the double offer open, since the loser looks
seated. The first roll waited for workers that had declined their seats, which failed 15 of 1,500 seeds; gateways now name those. A new offer can
overtake the end of the loser's task, so an unseated worker may hand back three before it counts as having declined.

**Tests.** `tests/seats/test_roll_call.py`. The simulator now holds a seat's loser to be spare, has a `full` workload, and catches three planted forms of this bug.

**Cost.** While a round has more seats than workers, gateways send 8 bytes for each matching worker whenever that set changes. Not measured at 40,000 workers.
