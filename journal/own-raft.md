# Our own Raft

## Problem

A replica that returns with an old disk must not cost a confirmed result, and failover must fit well inside a second.
Stock Raft trusts every disk, so the rules for who may vote have to change, and those are in the middle of any library.
We also want the real code under a deterministic simulator, which needs a core with no threads, sockets or clock.

## Options

| Option | Why not |
| --- | --- |
| A Python Raft library | The project's earlier survey found none that both syncs and is maintained. We did not repeat it |
| etcd beside each node | The same survey saw it lose an acknowledged write with one disk rolled back. It is also a second program to run |
| A pure core of our own | Chosen |

## Choices inside it

- **The leader stores no learners.** It copies its log to every wanted node, and a node gets a seat once it has caught up.
  That saves a kind of membership entry.
- **A leader never removes itself.** It hands over, and its successor removes it. So a leader always holds a seat.
- **Followers learn of a commit from the next append or beat**, at most 30 ms later. A message for each commit would
  add a wake-up for every entry, and wake-ups are the cost (below).
- **Applied entries leave memory after 8 MiB** and are read back from disk for a follower that is behind. A snapshot
  in their place could be 100 MB for a replica that was away two seconds.

## Measured

Three processes on one 32-core AMD EPYC virtual machine with ext4, joined by Unix sockets. 100 entries of 60 KB a second for 32 s,
a service that does nothing, and 100 MB snapshots.

| | Leader | Follower |
| --- | --- | --- |
| Commit latency: median, p99, worst | 1.6, 4.4, 10.4 ms | |
| CPU an entry, whole process | 1,255 µs | 1,050 to 1,090 µs |
| of which the member (a separate, instrumented run) | 230 µs | 110 to 145 µs |
| of which storage (the same run) | 610 µs | 530 µs |
| Idle | 0.019 core | 0.014 core |
| Memory, with 100 MB of service state | 118 MiB | 126 MiB |
| Opening about 220 MiB of snapshot and log | 0.8 s | 0.8 s |

In the simulator, with 0.5 ms links and 1 ms syncs, over 300 seeds: a new leader serves 11 ms after a kill (worst 15), and
134 ms after a silent death (worst 146).

## A wrong guess

We aimed at 200 µs an entry and missed it fivefold. The aim came from tight loops. At 100 entries a second every step starts
from an idle core: a synced append that costs 120 to 220 µs in a loop cost 460 µs. The way to spend less is fewer, larger entries.
