# Balancing

## The problem

Machines in [the large runs](scaling-out.md) differed in speed by up to 2.5 times, and the slowest leader set p99. Each group had a fixed
preferred leader, which took the lead back 5 s after any fault, however badly it led. Every node had an equal share of the workers.
A new node got only a new, empty shard, so it relieved no job that existed. And `--shards` grew to the number of nodes.

## Who decides

| Option | For | Against |
| --- | --- | --- |
| The steward reorders a group's nodes, and consensus hands back to the first | Consensus is unchanged. | Two deciders. When the leader is not the preferred node, the steward cannot tell a failover from its own unfinished move. |
| **Leadership stays put, until the steward names an heir** | One decider. A hand-over that load does not call for is never made. | No hand-back while the catalog has no leader. The steward's memory is lost when it moves. |

Only the second was built. It took the backoff out of consensus. Verdicts on slow nodes are in the view, so they outlive a steward.

## What is measured

A leader's busy share was the first idea. It says nothing of a node that leads nothing, and it falls as soon as work is moved away, which invites flapping.
So load and speed are measured apart. Load is the results and rounds that a shard seals, which is the same on any node. Speed is the time from when a fixed chore of
a millisecond is due until it ends. That one number shows a slow processor, a queue for cores and a quota. The watcher runs it, five times a second,
since a front's or a gateway's own work would be in the figure.

A node that is only hot does look quick again once it is relieved. So a verdict eases by steps, and the wait doubles with each relapse.
In a model of such a node, there are fewer than 16 hand-overs in half an hour, and at most two in its second half.

## Which leader moves

The first rule, on paper, was to lower the busiest node's load. It sticks at six, six and no shards on three nodes, where one move gains only 14%.
It also leaves a leader on a node that is three times slower, though a leader is one process and cannot use the node's other cores.
So each leader has its own cost: its load plus 0.4 of its neighbours', times the node's slowness. It moves if that falls by a fifth.
Both numbers come from the cases that must hold, and were not tuned on runs: two, one and no shards must even out, and four shards on three nodes must rest.

With three replicas on six nodes, the idle node may hold neither of a crowded node's shards. A plan is therefore a chain of hand-overs, made from its far end.

## Moving jobs, or moving shards

Moving a job at a seal was not built, so the two ways have not been compared. A ticket names its shard, a job's history and its remembered outcomes
are in that shard's files, and its schedule is on that shard's clock. All would have to move or be forwarded. Moving shards needs none of that.

The price is that a job never changes shard. Three shards have three leaders on any number of nodes, and two jobs that turn out to be heavy may share one.
Replicas move only when their counts are uneven, since a move copies history and a batch job's load comes and goes.

## Runs

Each is one run on one machine of 32 cores that was busy with other work. None has been repeated, or run on the code before balancing, or on separate machines.
These three had a load average of 35 to 55, and the fleet lagged by under 40 ms at p99. Each completed every round, skipped no start and broke no promise.

| Run, with `--relay 100` | What moved | p50, p99, worst ms |
| --- | --- | --- |
| `scenarios/slow-node.toml` without its event, for 30 s | Nothing | 789, 914, 992 |
| The same for 50 s, with one node running a third of the time | That node was judged 8 times slower, and its shard was passed on 3 s later. | 836, 982, 1,075 |
| `tools/grow.sh`: three nodes to six and back, with six shards | After 26 s each of the six led one shard and had 400 to 600 of 3,000 workers. Afterwards each of the three led two and had 1,000. | 794, 1,000, 1,091 |

The slow node cost 7% at p99, against an aim of 10%. A starved node is not the same as a slow processor, which was not tried.

Two earlier runs had a load average of 50 to 200. The fleet lagged by 400 to 600 ms, so their times say nothing of balancing.

| Run | What moved | Violations | p99 ms |
| --- | --- | --- | --- |
| `scenarios/slow-node.toml`, `--relay 100`, before the two changes below | The starved node was judged 5.6 times slower after 6 s or so. The two shards that it led were passed on 9 and 15 s later. | 38 of promise 3; those listed began in the warm-up. 21% of starts were skipped. | 2,574 |
| `tools/grow.sh`: three nodes to six and back, with six shards | Replicas spread in a few seconds. After 26 s, five nodes led shards and all six had workers. One healthy node was judged 2.5 times slower, and led nothing for the rest of the run. | 0. No start was skipped. The worst answer was 496 ms past its deadline. | 2,054 |

So nodes that share one overloaded host can still be misjudged, even with the wait of 5 s.

## Wrong guesses

- **That a trimmed mean of 30 chores was steady enough.** On a host with a load average of 50, it called two healthy nodes 2.1 and 2.2 times slower. A worse verdict must now hold for 5 s.
- **That one missed report shows a replica to be unwell.** In that run the steward was on the starved node, and the first hand-over came 9 s after the verdict. Missed reports are the likely cause, and one is now forgiven.

## Not done

A hand-over costs what it did: the new leader asks every gateway for its results and seats again. A node that returns to lead nothing, while another leads two
shards, still gets one back. Leaving it would double the rounds that the next fault delays.
