# Bug 161: one job's sealed rounds stopped its whole shard, even once it was deleted

**Found by** independent model testers of storage, of seats and of guards.

**How it showed.** A wide job with no workers held 40 million seats for its late window, and no other job opened a round. One round with no key stopped a `map` at 50,000.

**Cause.** The limit had no share for a job, a delete freed nothing, and a job's rounds retired in order.

**Fix.** Once half of the seats are held, a job may hold an eighth of what is free, and stands aside in its line past that. Each round retires at its own time, a cancelled one at once.
A deleted job's sealed rounds retire within seconds, and it no longer counts toward the shard's 20,000 jobs.

**What is left.** A deleted job's open rounds run to their end, as the manual says, and keep their seats and inputs until then.

**Tests.** `tests/rounds/test_shared_limits.py`.

**Cost.** One job alone can hold 20 million seats, where it could hold 40. Rules of format 4.
