# Bug 3012: with spare workers, rounds started on slots that they could not use

**Found by** an independent model tester, on 0.8.0.

**How it showed.** Eight workers of 32 slots, a fan-out of five, and tasks of 3 s under a deadline of 5 s. Of 300 rounds, 4 were partial. Afterwards it was 0, in two runs.

**Cause.** Admission compared the seats on their way with the room that an even dealing would leave. Dealing is not even: shares go to gateways at random, and up to nine rounds are stacked on the same workers.
So the last free slots were on fewer workers than a round needs.

**Fix.** A job with no time to wait for a task starts a round only if *any* dealing of the seats on their way leaves it enough workers: `_fits_any_dealing` in `starting/slots.py`.
To leave it one short, those seats must fill all the other workers, with at most one from each round. That needs nothing new from gateways. Eight idle workers take 32 rounds at once, and the rest a few at a time, after each count.

**What that alone did.** It was right, and wasteful. With 8 workers of 8 slots, the first five took all eight rounds, and 24 slots were of no use: 8 rounds ran at a time, where 12 fit.
So where a gateway has under eight times a submitted round's seats in free workers, a stack takes only a quarter of their free slots.

**Options.** Dealing to the emptiest workers was the tester's idea. It would need a sort for each round, could not even out across gateways, and would tie rounds to the same workers.
Starting only one round for each count would be safe, but would slow every first burst.

**Cost.** A first burst takes a few more round trips to fill the last slots. Small fleets with few free slots get smaller frames. Jobs whose rounds take under a third of their deadline are admitted as before, and periodic rounds are dealt as before.

It also costs slots where several shards have tight backlogs for the same few workers. With 3 shards, 12 workers of 32 slots and a deadline of 1.9 tasks, the bench sealed 415 rounds in 2.2 s without the rule, and 394 with it.
A first version took each of a rival's seats for a round of its own, sealed 383, and failed `test_rival_backlogs.py`.

**Test.** `test_a_round_starts_only_on_slots_of_enough_different_workers` in `tests/seats/test_slots.py`. Eight of its ten cases failed before.
