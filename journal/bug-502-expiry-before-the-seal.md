# Bug 502: seals and inputs expired before anyone could read them

**Found by** independent model testers of the core, the replicas and the operator's tools.

**How it showed.** After an outage, a restore, an upgrade or a withdrawal, a reader who had waited all along got 1 seal of 10 and then `Expired`. A kept input
expired before its round sealed. Expired seals came back from a replica that had been away for two minutes.

**Cause.** A record's expiry was fixed when it was stored, from a guess at when its round would seal in order. Withdrawn seals had none, and were ended by a drop
order, which was kept for only 120 s.

**Fix.** The stored expiry is now only the earliest time. Reads, deletion and restores all ask the shard's state, in `rounds/replicated/keeping/`:

- Nothing of an unsealed round expires: its seal, list, key, pages, input, and the names of its workers.
- A job notes each stretch of rounds that sealed later than was guessed, and their time counts from then. It has at most 16, and usually none.
- A replica deletes no record that is newer than its state.
- Withdrawn seals have an ordinary expiry. Other drop orders are kept while their job exists, or for pages until those would have expired anyway.
  That also deletes a closed job's queue from a replica that was away.

Shifting each job's expiries by its total lateness was considered. One long outage would then have lengthened a short `keep` for good.

**Tests.** `tests/rounds/test_late_expiry.py` and `tests/replica/test_absent_replicas.py`.

**Cost.** Shard format 7. A round that settles early is kept a second longer. Each record is judged before it is deleted, which was not measured.
A withdrawn seal of 0.5.0 that has not had its turn is kept until its job is deleted, if this release withdraws a later input of that job in the same way.
