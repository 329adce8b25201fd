# Cost that follows load

A node with no jobs and no workers took 0.21 to 0.25 core, and `storm-small`, with a hundredth of the storm's results,
took a third of the storm's CPU. The aims were 0.05 and 0.7.

## Where it went

I read each thread's CPU time and its count of times on a core from `/proc/PID/task/*/schedstat`, over 10 s, on a
shared machine of 32 virtual cores. The cluster had three nodes, three shards, two gateways a node and no TLS.

| One idle node | Before: cores | Wake-ups a second | After: cores | Wake-ups a second |
| --- | --- | --- | --- | --- |
| Three shard replicas | 0.102 | 418 | 0.030 | 116 |
| Two gateways | 0.057 | 136 | 0.022 | 35 |
| The catalog's replica | 0.032 | 135 | 0.013 | 37 |
| The front | 0.021 | 124 | 0.005 | 19 |
| All, with the watcher | 0.211 | 820 | 0.070 | 211 |

Every process spent 170 to 600 µs on a wake-up, whatever it woke for, because all of its code and data had left the caches.
So the cost is the number of wake-ups, and there was no hot function to mend. Shard replicas beat at 25 a second, a
follower's timer rang 21 times a second only to be set again, and eight other loops in each replica slept by periods of their own.

**The floor.** With everything that an idle cluster must say kept to one beat of 200 ms (Raft, censuses, gateways' reports
and leaders' heartbeats, and a probe of each of 168 links a second), three nodes exchange about 1,000 messages a second. At
70 µs for both ends, and only if they share wake-ups, that is about 0.025 core a node.

## What each change gained

Each row is three runs of the four builds side by side.

| Build | Cores a node | Wake-ups a second |
| --- | --- | --- |
| Before | 0.209, 0.211, 0.234 | 763, 832, 820 |
| Chores on shared moments, loops that sleep while they have nothing to watch, and a timer that is moved; no rest | 0.140, 0.157, 0.158 | 482, 533, 499 |
| Rest and the sleeping loops; no shared moments | 0.107, 0.114, 0.116 | 436, 468, 446 |
| All of it (`0031ebf`) | 0.057, 0.070, 0.075 | 182, 211, 254 |

At a quieter time `tools/time_paths.py` gave 0.053. With 12 idle workers on the cluster, one pair of runs gave 0.185 before and 0.087 after, since a gateway with workers still
looks at them every 70 ms. With TLS, and so four gateways a node, it gave 0.258 and 0.103.

The shared moments are multiples of a period on the monotonic clock. Processes on one machine therefore also wake together,
and these three nodes shared one. Nodes on separate machines lose that part of the gain. I did not measure how much.

## How a group rests

| Option | Verdict |
| --- | --- |
| Slower beats always | Beats set the time to replace a frozen leader, which comes out of a round's one second of grace. |
| No beats at rest, and an election only when a call fails | The first caller would pay for the whole failover, and a gateway and the live count both need to know within a second that a majority is there. |
| One heartbeat between each two nodes for all groups | A replica is a process, and one can freeze or stall on its disk while its node lives. |
| **Each beat says how late the next may be** | Built. No replica has a mode to get out of step in: a lost message leaves a follower too patient, or too hasty, for one beat, and trial votes absorb the second. |

The service says how much slack it can afford, and consensus grants it only after 2 s without an entry. A shard asks for 160 ms,
and for none if a round is open, an input is queued, a start is under a second away or it is shedding load. The catalog is on no
round's path, so it rests under load too, but the live count is `unknown` after 0.7 s without a majority. A failover takes about 0.24 s plus
twice the slack out of that, so 160 ms would have left 0.14 s for slow links. It gets 60.

Everything that reads a gap as a stall had to learn of the slack: the election's leeway for slow leaders, a starved process's
patience, and the time that a leader excuses its gateways for. Otherwise a resting cluster would have thought itself starved, and been
slow in its first failover after waking. Few of the simulator's seeds are idle for 2 s, so half of them rest after 50 ms.

The first round after a rest took a median of 16.9 ms against 16.1 before, in 18 rounds each. With more runnable processes than cores it was
39 ms against 29, probably because the leader then wakes every gateway and front before it writes its entry.

A comment said that an early timer cost less than moving it for every message. That holds in a warm loop. Cold, the ring costs
a wake-up, and moving the timer a few microseconds.

## Small loads: the aim was missed

`storm-small` without its faults, cut to 15 s, two builds side by side on a busy machine:

| Build | Cores | p50, ms |
| --- | --- | --- |
| Before | 1.41, 1.31 | 875, 898 |
| After | 1.25, 1.16 | 874, 887 |

Its shards never rest, and each logs an entry every 32 ms for about 60 results. That entry wakes three replicas, their disk threads and six
gateways, and those take nine tenths of the CPU. Two trials, side by side at a quieter time:

| Trial | Cores | p50, ms |
| --- | --- | --- |
| As it is | 1.56, 1.55 | 858, 841 |
| Gateways step only on ticks, instead of twice in each | 1.40, 1.41 | 848, 848 |
| The same, and a tick of 64 ms | 1.15, 1.11 | 871, 859 |

Neither was kept. Both were changes of a constant for all loads, and the second buys CPU with 15 ms of every answer, on clusters that have CPU to spare.
Even it is far from 0.7, because three nodes that do not rest cost 0.45 core with no load at all. What should pay
without costing time is to log only when some round could seal or a receipt has waited long enough. Rounds here open and seal about 13 times a
second on a shard, against 31 entries. That needs the leader to count undecided results toward a quorum, and was not built.
