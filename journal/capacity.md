# Where to refuse new jobs

[Overload feeds itself](speed.md#overload-fed-itself), so a cluster must refuse the job that would start it. The limits
were estimates: 300,000 seats a second for a shard, and 150,000 for a gateway. I removed them and raised the load.

Each row is one drill of 10 s on 18 cores of a shared machine, without TLS, with the customer's work times and a
deadline of 2 s. Every round has a submitted input and a reader. Few workers, with many tasks each, kept the fleet cheap.

## One shard

| Jobs | Seats a second | Rounds a second | Leader's cores | p99 ms | Promises |
| --- | --- | --- | --- | --- | --- |
| 300 of fan-out 2,000, every 2 s | 300,000 | 150 | 0.43 | 829 | kept |
| 650 of the same | 650,000 | 325 | 0.72 | 900 | kept; the fleet itself lagged, and gave 625,000 results a second |
| 500 of fan-out 10, every 0.5 s | 10,000 | 1,000 | 0.74 | 1,420 | kept |
| 800 of the same | 16,000 | 1,600 | 1.03 | 2,548 | 6 seals late |

**The old limit counted the wrong thing.** A shard broke at a nineteenth of it, and was well at twice it. The first three
rows fit 0.15 cores, plus 0.6 µs a seat and 0.55 ms a round. So a round costs about 900 seats, where admission had
counted none and placement 50. The load at which large rounds break a shard was not reached: the fleet ran out of cores.

Both now count 800, since a round with a standing input has no submit. The limit is 700,000, which is 500,000 seats a
second at a fan-out of 2,000, or 864 rounds a second at a fan-out of 10.

## One gateway

| Workers | Seats a second | Its cores | p99 ms | Promises |
| --- | --- | --- | --- | --- |
| 9,600 | 120,000 | 0.55 | 838 | kept |
| 16,000 | 200,000 | 0.94 | 1,921 | kept, but at the edge |
| 1,333, as one of three | 217,000 | 0.73 | 900 | kept |

At the old limit, losing one node of three would have put 225,000 on each gateway that was left. It is now 120,000,
which becomes 180,000.

## At the limits

Each run filled the cluster to a limit, asked for 40 more jobs, and killed the leader's node for 5 s.

| Full of | Extra jobs refused | p99 ms | Failover ms | Promises |
| --- | --- | --- | --- | --- |
| Large rounds: 500 jobs on one shard | 40 | 912 | 213 | kept |
| Small rounds: 432 jobs on one shard | 40 | 1,379 | 238 | kept |
| Gateways: 360 jobs, 28,800 workers, 3 gateways | 40 | 875 | 95 | kept |

## What admission does not see

Jobs without a period, large values, the number of workers, TLS, and a slower machine. Limits that follow measured
CPU would see all of these, but would refuse a job because of a passing storm, and accept it a minute later.
