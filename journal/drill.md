# A fleet that keeps up, and an audit that can be trusted

## The problem

The storm needs 40,000 connections and 500,000 results a second from the real worker core, on the machine that
also runs the cluster. A fleet that lags adds its own delay to every answer, so it cannot be used to judge a
bound of 1,000 ms against an ideal of 870.

## The fleet

All figures are from one 32-core AMD EPYC virtual machine that had other work on it.

| Tried | Measured |
| --- | --- |
| 31,000 tasks a second in each process, with a closure for each timer | 0.89 of a core each, lag p99 110 ms, answer p50 1,116 ms |
| 25,000 in each; timer wheels that hold the task itself; tasks share their round's strings; results made when the work ends | storm: 13.8 cores in 20 processes, lag p99 30 ms, answer p50 906 ms |
| Huge pages through glibc's allocator | 1.91 cores against 1.88 beside it: no gain |
| A core for each fleet process, and the other 12 for the cluster | lag p99 210 ms and a collapsed cluster, at a load average of 45 |

The guess was 16 processes, from a frame costing 5 to 10 µs and a task little more. The profile was flat
instead, with the time on the first line to touch each object. That points to cache misses: tasks live for half
a second, so a process holds about 20,000 of them.

Pinning was tried because 44 to 74 processes were runnable while a third or more of the cores were idle. Its one
run shared the machine with heavy work, so it does not show how pinning does on a quiet machine. It does show
that a pinned drill cannot move out of a neighbour's way, so nothing is pinned.

## The audit

- Jobs are independent, so the process that reads a job also audits it. The storm's 36 million contributions
  need no central pass, and the same split works across machines.
- The drill cannot know whether a muted worker was suspected. So each worker's time is steady, gone or neither,
  and counts and seats are held between two bounds.
- False suspicion is measured by shortfall, which is only a lower bound. Tagging workers that no fault will touch
  would make it exact, but would tell the cluster about the faults.
- The check that no task comes before its scheduled start was meant to keep the drill honest. On its first run it
  found a shard whose rounds opened 118 ms early after a failover.

**Auditing 20 minutes.** `soak.toml` has 600 million contributions for six drivers. A one-minute copy at 0.3 of the
load took 12 s for 5 million a driver, which would be 4 minutes: half reading lists from three nodes, and half NumPy.
So a driver now audits four jobs at once on threads, and unpacks equal copies of a list once. On jobs of 600 rounds
the NumPy half went from 1.27 to 0.72 µs a contribution. The records are 40 bytes a task, so 24 GB on disk, and a little
over twice that in memory while the fleet sorts them.
