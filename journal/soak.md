# What twenty minutes found

`make soak` runs the full load for 20 minutes, with 20 node faults whose periods shift against each other.
The storm had just passed three times in a row, so I expected a formality.

| Run | Violations | p99 by quarter, ms | Worst, ms | Replicas' memory by quarter, MB |
| --- | --- | --- | --- | --- |
| `3bbb60d` | 189, of promises 4 and 6 | 1,257, 1,069, 921, 933 | 2,354 | 2,474, 2,704, 2,801, 2,909 |
| `bba037a` | 0 | 933, 933, 937, 938 | 1,205 | 2,225, 2,413, 2,482, 2,543 |

Each audited 604 million contributions. The first had 26 of the machine's cores, and the second all 32.

## A gateway that fell behind stayed behind

The violations came in two bursts, each a few seconds after a node returned. In both, one gateway was at 90% of a
core or more, and its live workers were sealed as silent. The same faults on a quieter machine broke nothing in six runs.
So I stopped and continued one gateway every 6 ms, to give it half a core, and added one stall of 0.4 s.

| Guess | Change | Violations at half a core | p99, ms |
| --- | --- | --- | --- |
| | None | 207 | 1,796 |
| Every round is slow then, and each owed seat costs a HURRY frame | One hurry covers all of a worker's started tasks | 372, 223 | 1,721, 1,555 |
| None: I logged each slow step | A report is due 80 ms after the last, whatever the tick | 0 | 1,112 |

The first guess was true and did not matter enough: it took frames out from 1.61 to 1.50 a worker-second. The log showed
steps with thousands of results and no report. Between two steps the gateway read an update that named the next tick, so
at each step the tick was still ahead. A gateway slower than a tick never reported, and the leader gave it up. The tests
of ticks all had a gateway that kept up.

**Still broken:** at 35% of a core, which is less than its load needs, there were 339 violations of promises 4 and 6.
Its steps took up to 0.9 s, and leaders gave it up. A gateway does not shed workers when it is starved.

## One gateway had twice its sibling's workers

Workers were kept even over nodes only. A restarted gateway got half of the new connections and nothing else, so the
saturated one had 13,700 workers beside 6,700. A gateway now sends its excess back to its own node, where the kernel
deals them again. That is slow, since half come back: 21 s after a restart the split was 9,000 to 4,600, against
10,100 to 3,500 without it. Moving faster would cost more seats, and a port for each gateway would change every profile.

## Memory

Replicas grew in steps, at faults, and were level between them. In a storm, `malloc_trim` gave back 15 to 80 MB from each,
in 5 to 30 ms, so it now runs once a minute. That lowered the level by a tenth, but not the slope: replicas still
gained 2.5% in the last quarter, about 1.4 MB a minute each. The first quarter includes the start. Whether it ends was not shown.

## One seat in 30 million

One of three full storms with TLS had a single violation: a seat owed by a worker that had been dead for 2 s. The audit
sees that only in a round with no other silent or failed seat. I suspected the detector, then lost claims, then the fleet.
A sharper copy of the check found 2 to 4 cases a run. Logging every claim showed a seat that no gateway had claimed at all, in a
seal made in a new leader's first moments: inherited seats count as owed, and the round had its quorum even so. Such a
round now waits for the claims, as an overdue one already did.
