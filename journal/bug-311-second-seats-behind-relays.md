# Bug 311: after a relay changed gateway, one seat was run by worker after worker

**Found by** the `dealing` trial of `tests/promises`, with relays: 14 of 204 rounds, and 327 results refused as `second_seat`.

**How it showed.** After an outage, up to 12 workers ran one seat in turn, though nearly all had answered another seat of the round. Each result was refused, which uses no attempt,
so the seat went on to the next. Nothing counted twice.

**Cause.** A worker that reconnects names every task that has no outcome, finished or not. A relay that changes gateway sends only the result of a finished one. The gateway took such a result as
naming a seat only if it came with blobs, so it did not know that these workers had had seats. The leader's list of returners did not make up for it: that is looked up once, among results that are
already applied, and these were still on their way.

**Fix.** Every result in a relay's inventory gives its worker a hold on the seat. The relay protocol is unchanged, so older relays gain too.

**Wrong guess.** That `returners.py` missed workers that had their outcomes.

**Later.** A worker that had its receipt, and moved to a gateway where seats of that round already waited, was offered one before the leader had named it. It ran the task once more, for nothing:
in 1 of 38 rounds of the trial, 12 workers did. Now a gateway gives such a worker nothing for 0.25 s, if seats were waiting there when it came.
Pausing for seats that were dealt after it came slowed ordinary failovers, and seven tests said so.

**Later still.** There is no pause while a waiting round is within 2 s of its deadline, since a failover would then make rounds `partial` to save a short task. A leader may also take longer than the pause, or have dealt the seat just as the worker came.
So a worker now remembers its receipts until their rounds' deadlines, and declines a second seat just after a move (`worker/receipts.py`).
A drill's worker keeps none while it runs natively.

**Left.** A forced recovery can lose a receipt of a round that stays open, and a worker cannot see that one has happened. To decline then would cost the round a judge, which is worse than a second run.
So a receipt stands for only 7 s, and in its round's last 2 s. Promise 1 lets a handler run more than once.

**Tests.** `tests/relay/test_second_seats.py`, `tests/seats/test_receipts.py` and `tests/seats/test_returning_answerers.py`. What is left: `tests/known/test_311_moved_to_waiting_seats.py`.

**Cost.** One more hold for each result that a relay brings to a new gateway. Not measured. In a backlog of long rounds, each reconnection idles a worker's free slots for 0.25 s.
A worker keeps up to 4,096 receipts, and does a little more for each task. Not measured.
