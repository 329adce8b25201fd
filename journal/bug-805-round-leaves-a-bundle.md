# Bug 805: a gateway's memory grew with small rounds, and a round could get no workers

**Found by** a model developer, during speed work that was never released.

**How it showed.** Gateways grew while many small rounds opened together. Rarely, one such round waited to its deadline beside free workers.

**Cause.** A round that leaves a bundle while its seats wait is put on a list for the dispatcher. Nothing ever read that list.

**Fix.** The gateway hands the list over before each dispatch.

**Tests.** `tests/seats/test_parted_rounds.py`. The stranded round is forced there, and was not shown on real processes.

**Cost.** Not measured apart.
