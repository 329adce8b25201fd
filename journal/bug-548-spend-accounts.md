# Bug 548: spend accounts outlived their workers and jobs

**Found by** an independent model tester of the replicas.

**How it showed.** A follower grew by about 370 bytes for each pair of a worker and a job that had ever spent, though all were gone or closed.

**Cause.** A job's old accounts were pruned only at its next spend.

**Fix.** Every 30 s, an entry sweeps all jobs' accounts that are an hour old. They cannot go sooner: a worker may resend one for half an hour, and it would be counted again.
For the same reason a gateway now drops spend that it has held for 28 minutes.

**Tests.** `tests/seats/test_spend_accounts.py`.

**Cost.** Shard format 7: older entries sweep nothing. A replica still holds the last hour's accounts, and a shard that logs nothing keeps them until it does. Speed is not measured.
