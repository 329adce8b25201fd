# Shards that wait for the same slots

## The problem

`tools/count_messages.py 14 --queued slots` sealed nearly every round empty. At a fifth of its size, 166,000 seats were waiting at gateways for 9,380 slots.
It was no matter of scale: three `map`s on a default cluster of three shards, with 12 workers of one slot, had 11 of 36 rounds complete.

Each leader counted only its own seats against the slots that gateways reported. Claims kept shards' turns level, but let all that were level start at once.

| Way to start | With several shards |
| --- | --- |
| On free slots | Each took the same ones. |
| On slots that had just come free | A gateway counts its supply before it serves its queue, so these looked free however long the queue was. |
| Into a short queue at gateways | Each had a queue of its own. |
| After others have taken its turn's slots | Rivals' rightful starts counted, so each shard started for every other's. |

## Options

| Option | Verdict |
| --- | --- |
| One queue that grants slots | Not built. It needs an owner, its failover, and a round trip for each start. |
| An equal part of the slots for each shard | Not built. A round that needs most of the fleet fits in no part. |
| Work out rivals' starts from their turns | Not built. A line of many jobs starts many rounds at one turn, so its claim does not foretell them. |
| Leave one round to each rival that is earlier, and expect level ones to start as much as this one (chosen) | With equal rounds it is a round-robin, with no new message. |

A claim now says what its line has on the way and waiting, and stays until those seats have workers.

## What each change gained

Complete rounds of all that sealed in five task times, on the pure cores. Backlogs begin in the same step, and deadlines are 1.6 to 2.4 task times.

| Workers x slots, fan-out | Shards | Before | With rivals' seats counted | And a new line waits for its claim's echo |
| --- | --- | --- | --- | --- |
| 12 x 1, 12 | 3 | 1 of 33 | 1 of 17 | 4 of 4 |
| 12 x 1, 3 | 3 | 4 of 39 | 13 of 15 | 15 of 15 |
| | 10 | 4 of 110 | 7 of 30 | 15 of 15 |
| 24 x 32, 3 | 3 | 504 of 1,056 | 922 of 922 | 930 of 930 |
| | 10 | 420 of 2,300 | 923 of 923 | 912 of 912 |

I had meant to leave the first rounds' race alone, as a brief one. It is not: a round that starts late leaves workers overdue, those count as room, and the next starts late too.
So until its claim is back, or for 0.1 s, a line takes only its shard's part of the free slots. A job whose rounds have time to spare may always take one round's.

On real processes, one run each, the three `map`s went from 11 complete of 36 to all, and with a fan-out of 12 from 3 of 9 to all.
The 14 shards now complete every round, with cells as well.

## The cost

- A lone slow round that needs over a shard's part of the free slots starts one exchange with gateways later.
- One shard alone seals 960 in the last shape, so contention idles 3 to 5% of the slots. On real processes with 768 slots, where nothing was short before, the maps took 11.9 s in place of 10.7.
