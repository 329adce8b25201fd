# Bug 520: `Retry` took a seat from a live judge, and nobody got it

**Found by** independent model testers of seals and of workers.

**How it showed.** With no fault, a vote was `complete` with the wrong winner, and a sound input was short beside idle judges.

**Cause.** At a task's second refusal the leader cancelled it, on a count of other workers. Those could be busy, about to drain, or one worker counted for each
of its tags. The first worker was then barred from the round for good.

**Fix.** The seat is dealt again while its worker keeps it, and that worker is recalled only once another has been given the task. It is readmitted as soon as
the round needs a worker, and the roll counts it as spare until then. A moved task that is never acknowledged is always dealt again.

**What failed.** The first version left the offer standing, and recalled only after the next worker's acknowledgement. A run of 1,000 calls under a shared limit
then paid for 1,001. Moving only to idle workers would never move a seat in a full fleet.

**Test.** `tests/seats/test_retry_moves.py`.

**Cost.** Before its fifth refusal, a seat moves only to a worker that is free within 0.2 s. After that it waits for a busy one, and both workers may then make
the call. So may they if `after` is shorter than the few milliseconds that a recall takes. Link protocol 7.

**What a tester broke.** An independent model tester found that a second `Retry`, heard while its round's seal was committing, crashed the leader. It asked for a look at a closed round.
`OpenRounds.touch` now passes over those, for every caller: see `tests/seats/test_retry_at_a_seal.py`.
