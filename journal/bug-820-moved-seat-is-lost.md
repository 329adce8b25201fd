# Bug 820: a seat left the base beside a worker that had changed gateway twice

**Found by** an independent model tester who checked a record of requests. Its two scripts never showed it again, in 720 rounds.

**How it showed.** One round was `complete` with 4 results of 5, after a moved seat was refused as a second seat.

**Cause.** Random retries and reconnections on the bench gave the same seal, so this is a cause of it, though perhaps not that run's. A worker held a seat at one gateway, moved to another,
and was recalled there. The seat's next worker had answered already, and was refused. The first went back to its old gateway, whose hold marked it as finished, so the roll call found nobody spare.
The same befell a worker whose seat another answered first.

**Fix.** The leader tells every gateway of the round which workers are readmitted, and tells of an answered seat wherever its worker has left. By reading, two more gaps were closed, with no test of their own:
a seat that such a worker had declined also marked it as finished, and a repeated `second_seat` refusal, which is not logged again, did not free the seat.

**Test.** `tests/seats/test_recalled_movers.py`.

**Cost.** Link protocol 8. A readmission is one small message to each of the round's gateways. Not measured.
