# Bug 724: a wave that had used every worker waited for its deadline

**Found by** an independent model tester of drivers.

**How it showed.** Three workers all failed a round of one seat a wave. It sealed after its whole 20 s.

**Cause.** The round was widened, though nobody could take the new seat, and a short round with an unoffered seat waits for workers.

**Fix.** A round under its floor gets another wave only if some worker, live or awaited, may take a seat.

**Test.** `tests/seats/test_spent_waves.py`.

**Cost.** A worker that joins later cannot save such a round.
