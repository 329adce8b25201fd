# Bug 311: after a relay changed gateway, one seat was run by worker after worker

**Found by** the `dealing` trial of `tests/promises`, with relays: 14 of 204 rounds, and 327 results refused as `second_seat`.

**How it showed.** After an outage, up to 12 workers ran one seat in turn, though nearly all had answered another seat of the round. Each result was refused, which uses no attempt,
so the seat went on to the next. Nothing counted twice.

**Cause.** A worker that reconnects names every task that has no outcome, finished or not. A relay that changes gateway sends only the result of a finished one. The gateway took such a result as
naming a seat only if it came with blobs, so it did not know that these workers had had seats. The leader's list of returners did not make up for it: that is looked up once, among results that are
already applied, and these were still on their way.

**Fix.** Every result in a relay's inventory gives its worker a hold on the seat. The relay protocol is unchanged, so older relays gain too.

**Wrong guess.** That `returners.py` missed workers that had their outcomes.

**Left.** A worker that has its receipt, and moves to a gateway where seats of that round already wait, can be offered one before the leader has named it. It then runs the task once more, for nothing.
After the fix that happened in 1 of 38 rounds of the trial, to 12 workers, and no seat had more than two workers. Offers to every returner would have to wait for the leader's word, which was not tried.

**Tests.** `tests/relay/test_second_seats.py`. What is left: `tests/known/test_311_moved_to_waiting_seats.py`.

**Cost.** One more hold for each result that a relay brings to a new gateway. Not measured.
