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

## Making it cheaper

That fleet took 13 to 18 cores, lagged 200 ms in `uneven.toml`, and did not fit the machine with TLS. My aim was 8
cores. The runs below are `calm.toml` at half size, 10 s timed, on 18 cores of a machine that was busy with other work.
They are minutes apart, so the first two, which ran back to back, are the only fair pair.

| Step | Fleet cores | Lag p99, ms | Answer p50, ms |
| --- | --- | --- | --- |
| Before | 8.8 | 47 | 880 |
| Held results get no timer; offers are decoded once in a process | 8.0 | 17 | 858 |
| Prefetching, huge pages and a 3 ms turn, at a load average of 91 | 7.7 | 231 | 890 |
| Running tasks and the record in C | 6.1, 5.6 | 15, 17 | 863, 854 |
| Sockets are read at once and digested later | 4.5 | 8 | 849 |

The last step saves no work. The host was faster by then: the cluster fell from 3.7 cores to 3.0 with it.

- **No timer for a held result.** The core is pure, so it can be told of a finished task just before it is next
  asked anything, with the true time. A test shows that the same frames go at the same times.
- **Prefetching.** On this host a load that depends on the last takes 220 to 330 ns from 4 MB up, and independent loads
  take 4 to 19 ns. So C code walks the objects of 16 workers breadth first before Python touches them.
- **Reading first.** A gateway sends tasks in bursts, and a task's start counts from its frame's arrival. Digesting a
  burst took 12 to 28 ms, which went straight into answer times. At half size `uneven.toml` now lags 26 ms.

One process with 2,500 workers, no sockets and a fake clock, in µs of CPU a task. Each column ran at one time.

| | In Python | With the C part |
| --- | --- | --- |
| Plain | 22.2 | 16.2 |
| Prefetching | 16.2 | 13.2 |
| Prefetching and huge pages | 12.3 | 8.5 |

I expected prefetching to remove most of the cost, and it removed a fifth to a quarter. With 100 workers, which fit the
cache, a task still takes 7.4 µs. What is left is flat: a third is the kernel's, and an eighth is the prefetching.

| Also tried, side by side | Fleet cores | Kept |
| --- | --- | --- |
| Huge pages through glibc's allocator, against none (TLS, a tenth of the size) | 1.38 to 1.46 against 1.51 to 1.60 | Yes. Without prefetching it had gained nothing. |
| Python's own allocator on huge arenas, in the same runs | 1.33 to 1.43 | No: 3%, for an allocator hook |
| A batch's writes all together at its end | 1.51, 1.67 against 1.58, 1.66 | No |

TLS 1.2 and ChaCha20 were within a tenth of TLS 1.3: about 10 µs to send a small record on a cold connection, against 3.4 plain.

Two mistakes showed only under load. The lag figure used to count the time since a poll had last come back short, which
gave 11 s for a fleet whose answers were 1.2 s. And at first a turn digested 64 reads however long its timers had taken,
so during a crowd of handshakes reads waited 900 ms, and workers left nodes that they took for silent.

**The aim was missed.** At full size, in the 12 processes that 18 cores allow, `calm.toml` took 10.8 cores and lagged
198 ms, and `uneven.toml` took 8.9 and lagged 128 ms. Both ran at a load average near 48. At 0.7 of the size,
which leaves those processes room, `calm.toml` took 6.7 cores and lagged 11 ms, with 4.57 frames in a worker-second.

## A flood of TLS reconnects

`reconnect-flood.toml` with `--tls`, on those 18 cores. No run broke a promise.

| Scale | Fleet and cluster cores | Answer p99, ms | Lag p99, ms | What happened |
| --- | --- | --- | --- | --- |
| 0.4 | 7.0, 6.9 | 1,015 | 75 | All were back within 7 s |
| 0.5 | 7.7, 7.0 | 1,059 | 108 | The same, with no election. 70,475 late results in one second. |
| 0.6 | 8.2, 8.5 | 2,211 | 728 | The cores ran out, and most rounds were short for the remaining 10 s |

In the last run the overload fed itself: starved gateways said that they reached no leader, thousands of connected
workers were dropped, and balancing moved 100 to 700 more a second while others still queued for handshakes.

## The audit

[drill-audit.md](drill-audit.md) has how seats are judged now.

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

**Jobs that ran out of inputs.** `quick-rounds.toml` broke promise 3 in two runs of three, with seals a steady 1.6 s late. The
driver pipelines submits with `after=`, and one that overtook another was refused and waited 100 ms. Users' pipelined submits
were reordered too, by look-ups that met a [false gap in history](client.md). A run on 14 cores had 1,568 refusals. On 8 cores
the stock of 3 s ran dry: 16 inputs came up to 0.48 s after their starts, with 31 violations. A job with no input lets its starts pass,
so all its later rounds are late by the drill's count. `resume`, my other suspect, took under 9 ms.

Now the shard keeps submits in order and the driver retries at once. Four runs on 18 cores passed, with p99 of 53, 72, 80 and 80 ms. One on
8 cores broke no promise, though only 44% of its rounds were complete. It still takes 13.7 cores, of which the fronts have 0.6: the rest
is what 25 replicas and 10 gateways spend on each entry.
