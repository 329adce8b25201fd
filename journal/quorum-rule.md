# The quorum rule

## The problem

A quorum of the fan-out waits for the dead. A quorum of the living collapses in a partition, where ten answers out of
ten reachable workers would look complete. And suspects come back while a round is still open.

## The rule

    floor  = ceil(job.floor x fanout)
    base   = fresh contributions + seats owed by live workers
    quorum = max(floor, ceil(job.quorum x base))

- **The floor** ignores liveness, so no mistake of the detector makes a thin round `complete`.
- **The base** leaves out silent, failed and unoffered seats, and late work. The leader counts it afresh at each look,
  from gateways' claims. A new leader takes every seat as owed until the gateways have reported or are given up.
- **Lost seats are offered again** (`rounds/offers.py`) only when the floor needs them. The aim is a base of
  `1.03 x floor / job.quorum`: with less, the floor is the quorum, and the round waits for its slowest workers. Seats
  that nobody was offered are always tried again. Tries back off to 160 ms, and stop when less time is left than the
  job's rounds usually need, or a quarter of the deadline if that is less. The first good result for a seat wins, and a
  worker counts once. The short storm sent 0.99 tasks a seat.
- **Closing** (`rounds/sealing.py`). A job's rounds seal in order. The deadline closes any round, and nothing else closes
  one under its floor. `close="quorum"` closes at the quorum, after any `grace`, which ends early if nothing is owed.
  `"decided"` closes when the missing seats cannot change the result, or nothing is owed. `"deadline"` waits.
  The status comes from the counts at the seal, so a quorum that rose during the grace keeps the round open.

## May it rise again?

**Yes** is as built: a suspect that is heard again owes its seats again. **No** is commit `0cdef00`: a silent seat stays
out of the base unless it is offered again, though its result counts if it comes.

[holding-results.md](holding-results.md) has the method. The storm's absences outlast its rounds, so a second scenario aims
at the difference: 10,000 workers and 125 jobs for 12 s, with a random 30% paused for 0.5 s every 1.5 s.

| | Yes | No |
| --- | --- | --- |
| **Short pauses** | | |
| Answer p50, ms | 959, 934, 937 | 849, 849, 837 |
| Answer p99, ms | 1,260, 1,201, 1,190 | 975, 988, 971 |
| Mean coverage | 0.876, 0.876, 0.875 | 0.814, 0.814, 0.813 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| **Half-size storm** | | |
| Answer p99, ms | 943, 940, 944 | 939, 934, 934 |
| Mean coverage | 0.870, 0.870, 0.870 | 0.868, 0.868, 0.868 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| **Full-size storm** (noisy) | | |
| Answer p99, ms | 3,767, 1,081, 1,036 | 1,103, 1,151, 970 |
| Mean coverage | 0.790, 0.864, 0.864 | 0.860, 0.861, 0.865 |
| Violations | 430, 0, 0 | 0, 24, 0 |

## The choice

Yes, although **no is faster**: by about 220 ms at p99 under short pauses, for six points of coverage, and by 8 ms in the
storm. With no, a seal calls seats silent whose workers are alive and working, so `complete` stops meaning 90% of the living,
and each false suspicion lasts for the round. A job that prefers time to coverage can ask for a lower quorum.

## What failed

The storm hardly tells the two apart. Nor does the audit: it accepts either count for a worker that was absent in the
last 2 s, so its zero violations do not show that no keeps the definition of the base.
