# Why a quicker build was held back

Commit 88e5298f has a quicker storm and several fixes. The next commit restores the code of 0.5.0, because it fails its checks.
Those commits were never merged, and are lost. The 0.6.0 that was released has none of them. Of the bugs below, the leak is now [805](bug-805-round-leaves-a-bundle.md), the deleted job's late work part of [540](bug-540-missed-cancels.md), and the low count a known issue.

## What it gains

Three audited runs of `storm.toml --tls --relay 400` at 2176f30b, on a quiet host, held every bound. p99 was 933, 933 and 932 ms, on 3.9, 3.6 and 3.7 cores.
They were not alternated with an older build. With the fleet on 497 machines, one run broke no promise, with a p99 of 1,159 ms.

## What fails

| Check | Cause |
| --- | --- |
| `test_no_promise_breaks_while_gateways_hear_badly[0-full]`, always | The roll call keeps an unacknowledged last attempt unknown if any reconnected worker has no seat. The checker allows that only with one attempt. |
| `test_a_wave_of_silence_then_nearly_all_then_a_new_fleet[1]`, once in CI | Workers that had answered were moved, and ran second seats. Those were refused, and the seal called them unoffered. |
| `test_grading_run`, one dashboard test and two in `worker/test_cluster.py`, once each | Untraced. Other load shared the machine. |
| A burst of errors in 4,000 open rounds | It stalled another job for 4 s in three runs of three, and in one of two on 0.5.0. |
| Goodput past capacity, and 100,000 slow rounds | Both gave worse figures than 0.5.0 has, on a busy machine. |

Easing the checker passes the first, but weakens a fault test. Narrowing the roll call could seal `complete` without a live worker. Neither was taken.

## What to take first

- ddcb98e0 dispatches rounds that leave a waiting bundle, which also ends a gateway's leak.
- 42695369 mends four known issues about seats and seals.
- c7b232e4, copied onto 88e5298f's line, mends a low live count after a restart.
- c8df3d38 cancels a deleted job's late work, and needs a new link protocol.

Shard format 7, catalog format 6 and link protocol 7 exist only in those builds, and were never released.

## Its decisions

- [Fewer ticks, in fewer processes](cost-of-ticks.md)
- [The storm without relays, and what a lost node costs a gateway](direct-storm.md)
- [Fewer rules on labels](fewer-rules.md)
- [Keeping entries full of large inputs and values](full-entries.md)
- [Faults among a thousand machines](lost-machines.md)
- [Many slow rounds](many-slow-rounds.md)
- [Standing lag](standing-lag.md)
- [The tick's length, and rounds that stay at home](ticks-and-zones.md)
