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

RUNS

## Wrong guesses

- **That a trimmed mean of 30 chores was steady enough.** On a host with a load average of 50, it called two healthy nodes 2.1 and 2.2 times slower. A worse verdict must now hold for 5 s.
- **That one missed report shows a replica to be unwell.** In that run the steward was on the starved node, and the first hand-over came 9 s after the verdict. Missed reports are the likely cause, and one is now forgiven.

## Not done

A hand-over costs what it did: the new leader asks every gateway for its results and seats again. A node that returns to lead nothing, while another leads two
shards, still gets one back. Leaving it would double the rounds that the next fault delays.
