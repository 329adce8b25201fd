# Bug 522: a vote closed while a seat could still change it

**Found by** an independent model tester of seals. The project's own records admitted the last two cases.

**How it showed.** A stand-in's abstention failed a seat that a live judge held. A pause of the spare workers ended a seat's attempts. Tasks that never reached
a live judge used up its seat, and so did drains during an outage.

**Cause.** Each ended a seat on evidence that was about something else: another worker, a count of the workers heard at that moment, or a lost connection or
gateway.

**Fix.**

- A final failure ends only further offers. The log says which seats two workers may hold, so a new leader waits only for those.
- A seat that is due another attempt waits for awaited workers, whether or not the floor needs it.
- Gateways name the workers that they lost before an acknowledgement. If one connects again, that attempt costs nothing.
- Nor does an attempt whose worker was lost with its gateway and never heard again.

**What failed.** Counting a seat's offers and failures could not tell a new leader which of its workers had failed. The simulator demanded that any abstention
close its seat, and now does so only once the seat's other workers have their outcomes.

**Test.** `test_stand_ins.py`, `test_named_holders.py`, `test_half_open_move.py` and `test_unseen_drains.py`, in `tests/seats`.

**Cost.** Such rounds can close up to a patience later. Shard format 7 logs two more sets of seats.
