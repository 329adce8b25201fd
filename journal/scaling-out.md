# Scaling out

The question was whether capacity grows with machines, up to ten times the customer's load. The machines are
described in [docs/performance.md](../docs/performance.md#the-machines). All runs had TLS on.

## Every run

A share of 1 is the customer's load: 40,000 workers and 500,000 results a second. In the storm, a node that holds
replicas goes silent and loses power in the flood, and another is frozen later.

| Load | Commit | Nodes | Violations | p99 ms | Cores | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| calm 0.5 | b2c6b86 | 3 | | | | Twice: 15% and 29% of the workers joined. |
| calm 0.5 | a664934 | 3 | 2 | 1,147 | 5.2 | Promise 4, in the first rounds of the warm-up. |
| storm 1 | a664934 | 3 | | | | Too little time was allowed for joining. |
| storm 1 | fd5d125 | 3 | 2,132,749 | 6,628 | 16.3 | Collapsed. At most 17,000 workers were live. |
| calm 1 | fd5d125 | 3 | | | | Twice: the fleet had not joined after 28 s and more. |
| storm 0.4 | 859f9b4 | 3 | 21 | 2,392 | 8.5 | The fleet was saturated. |
| grow 0.2 | 859f9b4 | 3, 6, 3 | 3,686,750 | | | The fleet was saturated from the start, and left outcomes unread. |
| storm 1 | 28c10dd | 9 | | | | Twice: mistakes in launching. |
| storm 1 | b466ec1 | 9, 3 shards | 795 | 2,810 | 18.4 | Leaders were saturated. Promises 3 and 4. |
| storm 1 | 18e8977 | 9, 7 shards | 208 | 1,435 | 21.0 | Every timed round complete. 158 of promise 3 and 50 of promise 4. |
| storm 0.25 | 2c8920b | 3 | 0 | 1,133 | 6.5 | |
| storm 0.25 | 2c8920b | 5, 3 sites | 51 | 1,460 | 9.6 | A site of two nodes cut off. 42 of promise 4 and 9 of promise 6. |
| calm 0.1 | ef9b027 | 3 | 0 | 953 | 4.3 | 3 of 11 fleet machines silent for 10 s. |
| grow 0.25 | ca1057b | 3, 6, 3 | | | | Not audited: two parts had too little time to join. |
| grow 0.25 | c1cea71 | 3, 6, 3 | 18 | 1,378 | 7.0 | No round late or incomplete. 17 of promise 4 and 1 of promise 6; those listed came about a minute after the shrink began. The cause was not found. Cores are the first three nodes'. |
| calm 0.25 | before c78707c | 3 of 4 cores | | | | Not audited: the launch script stopped the nodes too soon. |
| grow 0.2 | before c78707c | 3, 6, 3 of 4 cores | 0 | 1,807 | 4.2 | Every round complete. Three nodes were short of CPU for six shards, and the worst answer was 468 ms past its deadline. |
| storm 0.2 | before c78707c | 5 of 4 cores, 3 sites | 0 | 1,129 | 6.8 | A site of two nodes cut off. Failover 506 ms. |
| storm 1 | 4ef6a6f | 3 | 37,017 | 10,540 | 16.7 | The tunnels were full from the start. |
| storm 0.6 | 4ef6a6f | 3 | 2,407 | 8,285 | 8.3 | They were full in the warm-up, and whenever a node was away. |
| storm 1 | dde2683 | 9, 9 shards | 0 | 944 | 13.5 | Failover 229 ms. It met every bound but those on CPU and memory. |
| storm 1 | ee29562 | 9, 9 shards | 4,206 | 5,061 | 20.5 | All of promise 3, and all begun in the warm-up: see [below](#the-storm-at-ee29562). Failover 602 ms. |
| storm 0.1 | dde2683 | 3 of 4 cores | 0 | 976 | 1.4 | A rehearsal for the next rows. It met every bound. |
| storm 1 | dde2683 | 9, 9 shards | 0, 2, 0 | 930, 917, 925 | 7.8, 7.8, 7.7 | [Alternated](#both-commits-on-the-same-machines) with the next row. The two are of promise 4, in the warm-up. |
| storm 1 | d81055c | 9, 9 shards | 0, 0, 0 | 929, 918, 917 | 7.8, 7.6, 7.8 | |
| storm 1, lossy warm-up | dde2683 | 9, 9 shards | 0 | 918 | 8.1 | The same machines. |
| storm 1, lossy warm-up | d81055c | 9, 9 shards | 0 | 921 | 8.5 | The same machines. |
| storm 1 | 46331f7 | 9, 9 shards | 0, 0 | 936, 944 | 14.0, 14.5 | [Slower machines](#the-storm-at-46331f7). Failover 322 and 342 ms, which misses its bound. |
| storm 1, joining only | d81055c | 9, 9 shards | | | | The same machines. It measured [idle gateways](#idle-gateways), and was stopped as the warm-up began. |

"Before c78707c" is that commit's change to the live count on an earlier main, before the inner loops moved to C.

### At 3bbb60d

These ran in this order, on nodes of 4 cores with three replicas. Calm runs were timed for 30 s, or 60 s where a
wide fleet went silent. Most fleet machines had one core. "Pairs" is shards times gateways.

| Load | Nodes | Pairs | Fleet machines | Violations | p99 ms | µs a result | Notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calm 0.25 | 3 | 18 | 7 | 0 | 938 | 23.0 | |
| storm 0.25 | 3 | 18 | 7 | 0 | 1,008 | 27.3 | Failover 114 ms. It missed the bounds on p50 and p99, by 11 and 8 ms. |
| calm 0.25 | 3 | 18 | 7 | 0 | 945 | 25.3 | 3 machines silent for 12 s. |
| calm 0.42 | 5 | 50 | 27 | 0 | 958 | 24.4 | |
| calm 0.25 | 3 | 18 | 26 | 0 | 943 | 22.3 | |
| calm 1 | 12 | 288 | 85 | 95 | 1,248 | 26.2 | Warm-up: 62 of promise 3 and 33 of promise 4. |
| calm 0.5 | 6 | 72 | 43 | 4 | 977 | 25.8 | Warm-up: skipped starts, while one shard changed its leader twice. |
| calm 0.5 | 6 | 72 | 42 | 0 | 931 | 23.0 | At the same time, on the other six machines. |
| calm 0.75 | 12 | 288 | 85 | 0 | 977 | 30.4 | |
| calm 0.375 | 6 | 72 | 43 | 0 | 942 | 31.2 | |
| calm 0.19 | 3 | 18 | 21 | 0, 0 | 922, 925 | 23.0, 22.3 | Two clusters, at the same time as the last. Both met every bound. |
| calm 1 | 12 | 288 | 85 | 41 | 1,421 | 26.5 | 25 machines silent for 15 s. Warm-up: promise 4. |
| calm 1.5 | 24 | 1,152 | 163 | 2,681 | 5,805 | 36.1 | Throughout: 2,048 of promise 3 and 633 of promise 4. |
| calm 1 | 16 | 512 | 163 | 1,906 | never | 35.8 | 49 machines silent for 15 s. From the start, and again after the heal: 1,446 of promise 3 and 460 of promise 4. |
| calm 1 | 24 | 576 | 163 | 46 | 971 | 41.4 | The same silence, with one gateway a node. Warm-up: one shard changed its leader six times in 5 s. |
| calm 1 | 24, 8 with replicas | 192 | 163 | 0 | 939 | 26.8 | The same silence, with one gateway a node. |
| calm 1.5 | 24, 12 with replicas | 288 | 163 | 502 | 1,060 | 22.7 | One gateway a node. Warm-up: 243 of promise 3 and 259 of promise 4. |
| calm 1.25 | 24, 8 with replicas | 192 | 163 | 0 | 964 | 21.8 | One gateway a node. |

"Warm-up" means that every late or incomplete round, and every example that the audit listed, fell there.
The series at 2,500 workers a node was added after the one at 3,333 broke promises. In the last three runs the
replicas were put on the machines that had been least busy, which flatters them. Machines' speeds differ as much as
the smaller sizes do: six nodes cost 23 and 26 µs side by side.

The audit accepts a worker that is cut off from outside as live or not, so the count's fall was checked apart from it,
from the clean wide run's samples. The cut came at about 20.3 s, and by 21.0 s every node said 28,000.

Two sizes were not run. `storm-tenfold.toml` needs about 200 larger machines, which could not be had. For the fleet
on 1,000 machines, 795 small ones did start once, but that took 23 minutes and left no time for a drill.

No run showed a lost receipt, a double count or two versions of a seal. The two largest counts of violations are
results that had no outcome when the drill stopped waiting. The collapse also counted 1,691 late results past their window.
In the one job examined, its schedule had been shifted by about 0.6 s, as below, which accounts for the examples.

### The storm at ee29562

Nine nodes of 8 cores had three replicas of each shard and four gateways each. The fleet was on 20 machines of
6 cores, ten of them auditors, and its lag was 7 ms at p99. The node that led the catalog and a shard was cut off, lost
power, and came back with its marks cleared. Another shard's leader was frozen. Each fault began within 0.3 s of its time.
It was run once, and audited 35.9 million contributions.

| Violations | What they were |
| --- | --- |
| 416 | Seals of the warm-up that reached their readers up to 4.6 s past the deadline. |
| 3,790 | Later rounds of 196 jobs whose schedules had slipped by one or two whole periods. 92 of them were never opened, since their jobs closed first. |

**The tunnels were full in the warm-up.** Each node took in 45,000 to 66,000 packets a second. All nine dropped some,
up to 2,500 a second, and each resent 900 to 2,800 segments a second. The fleet's machines dropped none. Of the 2,340 rounds
that began then, 1,925 were not complete.

**The audit counted one slip in every later round.** The seals' own start times show a single gap in each of the 196
jobs, before round 4, 5 or 6, and no skipped start. That is what a job does when it has no input: the start passes, and
is not reported as missed. All 196 belong to five of the ten drivers, whose calls the full tunnels presumably held for
longer than the 3 s by which they submit ahead. The drill does not record when an input was accepted, so this is inferred.
The audit keeps to the first schedule, and finds each later seal 2 or 4 s late.

**The faults broke nothing more.** Every timed round was complete, and `tasks_per_seat` was 0.998. Counted from the seals'
own starts, p50 was 1,012 ms, p99 1,818 ms and the worst 2,811 ms, which is inside promise 3. Two nodes again dropped
about 1,500 packets a second in the 5 s after the freeze.

**It looked as if the code might have got worse since dde2683.** The machines were slow: two tunnels were full at 45,000 packets a
second, and nodes lost up to 1.1 cores to their hosts. But the load on them was also higher. A worker got 3.0 frames a
second where it had got 2.1, and a calm node handled 36,000 packets each way where it had handled 33,000. The next runs
found no such difference between the commits.

### Both commits on the same machines

dde2683 and d81055c took turns on one set of machines, laid out as above. Each run had a new cluster, and its own commit's
build for both nodes and fleet. The node that led the catalog and two shards was cut off, lost power, and came back with its marks
cleared. Another shard's leader was frozen. Each fault began within 0.3 s of its time, and the power was off within 0.8 s.
Each run audited 36.6 million contributions, at 495,000 a second, and the fleet's lag was 4 ms at p99. Every round was complete.

Runs 7 and 8 were added after the others had failed to fill the tunnels. In their warm-up, 4% of the packets that each node sent
were dropped, about the worst share at ee29562.

The timed part. Frames are for each worker-second. Packets, drops and resent segments are a second, for the mean node.

| Run | Commit | Violations | p50, p99, p99.9 ms | Failover ms | Cores | Frames in, out | Packets in | Drops | Resent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | dde2683 | 0 | 851, 930, 1,422 | 746 | 7.8 | 4.71, 2.37 | 32,500 | 0 | 18 |
| 2 | d81055c | 0 | 850, 929, 1,379 | 209 | 7.8 | 4.59, 2.37 | 32,000 | 0 | 13 |
| 3 | dde2683 | 0 | 850, 917, 982 | 247 | 7.8 | 4.69, 2.31 | 32,100 | 2 | 9 |
| 4 | d81055c | 0 | 850, 918, 950 | 171 | 7.6 | 4.58, 2.34 | 31,800 | 1 | 8 |
| 5 | dde2683 | 0 | 850, 925, 1,617 | 1,080 | 7.7 | 4.71, 2.33 | 32,300 | 3 | 12 |
| 6 | d81055c | 0 | 850, 917, 951 | 174 | 7.8 | 4.58, 2.34 | 31,800 | 0 | 10 |
| 7, lossy | dde2683 | 0 | 851, 918, 978 | 223 | 8.1 | 4.67, 2.30 | 32,000 | 0 | 10 |
| 8, lossy | d81055c | 0 | 853, 921, 996 | 242 | 8.5 | 4.57, 2.36 | 31,900 | 0 | 9 |

The warm-up, for which the drill does not count frames. The peak is the busiest second of any node. Drops leave out the 4%.

| Run | Commit | Violations | p50, p99 ms | Cores | Packets in | Peak | Drops | Resent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | dde2683 | 0 | 854, 922 | 8.5 | 54,800 | 70,500 | 0 | 6 |
| 2 | d81055c | 0 | 854, 921 | 8.5 | 54,300 | 71,600 | 0 | 4 |
| 3 | dde2683 | 2 | 854, 923 | 8.2 | 54,400 | 69,600 | 0 | 14 |
| 4 | d81055c | 0 | 855, 914 | 8.9 | 54,200 | 70,100 | 0 | 0 |
| 5 | dde2683 | 0 | 854, 914 | 8.6 | 54,400 | 70,100 | 0 | 1 |
| 6 | d81055c | 0 | 854, 914 | 7.9 | 54,200 | 70,800 | 0 | 0 |
| 7, lossy | dde2683 | 0 | 890, 1,057 | 9.7 | 56,000 | 72,100 | 0 | 578 |
| 8, lossy | d81055c | 0 | 894, 1,032 | 10.2 | 57,100 | 74,000 | 0 | 614 |

All eight missed the bounds on CPU and memory (9.0 to 9.2 GB). Runs 1, 2 and 5 also missed that on p99.9, and runs 1 and 5 that on
failover. Run 2's 19 rounds over 1,250 ms were one shard's, and began as the lost node came back. Run 3's violations are of
promise 4: two rounds that sealed at the same moment each left 47 live workers' seats out of the base. Neither cause was traced.

**The evidence points to the machines.** The commits cost the same CPU and send the same packets. With either, every node's warm-up
peaks at about 68,000 packets a second or more, and the tunnels at ee29562 were full at 45,000 to 66,000. The same dde2683 that
had used 13.5 cores used 7.8 here, so cores cannot be compared between sets of machines. The 3.0 frames did not come back, which
fits their being hurries that the slow rounds caused.

**What this does not show.** ee29562 itself was not run again, and no tunnel filled, so the commits were not compared under
that overload. Random loss was a poor stand-in for it: it added 40 ms at the median and broke nothing. A full tunnel also queues.
Starting 500 jobs at once on a network that cannot carry them should still be expected to break promise 3.

### The storm at 46331f7

Two runs on another set of machines, with the same layout and faults. Each fault began within 0.4 s of its time, the power was off
within 0.9 s, and the restart came within 0.6 s. Each run audited 36.6 million contributions, at 495,000 a second, and the fleet's lag was
5 ms at p99. Every round was complete, and no start was skipped. The columns are as above.

| Run | Part | Violations | p50, p99, p99.9 ms | Failover ms | Cores | Frames in, out | Packets in | Peak | Drops | Resent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Timed | 0 | 866, 936, 979 | 322 | 14.0 | 4.61, 2.38 | 32,300 | | 0 | 9 |
| 2 | Timed | 0 | 867, 944, 1,085 | 342 | 14.5 | 4.61, 2.38 | 32,300 | | 0 | 8 |
| 1 | Warm-up | 0 | 931, 1,434 | | 15.3 | | 55,900 | 105,900 | 15 | 229 |
| 2 | Warm-up | 0 | 969, 1,189 | | 15.0 | | 55,400 | 94,700 | 15 | 244 |

Both missed the bounds on failover (300 ms), CPU and memory (9.1 GB), and met the rest. The warm-up was near the tunnels' limit: the
fleet resent 4,000 segments a second, and the nodes' busiest seconds ranged from 69,000 packets to the peaks above.

The nodes used 1.8 times the cores of the runs at d81055c. So did the fronts and the fleet, whose code had not changed, and the tunnels
used 1.4 times as many for the same packets. That points to the machines, which may also account for the failovers. But d81055c was not run
under load on these, so neither is proved.

### Idle gateways

**Gateways cost more with no jobs than at full load.** e9e2d87 more than halved that cost, but it is still the higher of the two.
These are the cores of 36 gateways with all 40,000 workers joined, over three seconds just before the first round.

| Machines | Commit | No jobs | Of that, in the kernel | In the storm |
| --- | --- | --- | --- | --- |
| The faster set | dde2683 and d81055c | 20 to 23 | Most | 5 to 6 |
| The slower set | d81055c | 28.4 | 21.6 | Not run |
| The slower set | 46331f7, run 1 | 12.9 | Not measured | 9.4 |
| The slower set | 46331f7, run 2 | 12.3 | 1.8 | 9.8 |

A quiet gateway used to add its sockets' epoll to the event loop before each wait, and remove it afterwards. On this kernel, Linux 7.3,
adding one epoll to another takes time for each socket in it: a loop on one machine measured 2 µs with none, 95 µs with 1,100 and 441 µs
with 5,000. Of 150 samples of one gateway's kernel stack, 8 were in `epoll_ctl`, and 62 were waiting on io_uring, through which libuv makes
that call. Since e9e2d87 the sockets' epoll sits inside a second, one-shot epoll, which stays in the event loop and is only re-armed.

What remains is mostly user time. With no round open, a gateway gathers for 1 µs for each of its workers between steps, which is 1.1 ms here.
In run 2 each gateway waited 700 to 1,000 times a second, so the number of steps is the likely cost. It was not profiled.

Two changes were compared on one machine of 32 cores, without TLS. It ran three nodes, and a drill with one job of fan-out 10 every 4 s.
The figures are the gateways' cores, and the first two rows' runs alternated.

| Code | 3,000 workers | 12,000 | 40,000 |
| --- | --- | --- | --- |
| Before e9e2d87 | 1.96, 2.01, 2.10 | 2.43, 1.96, 2.33 | 1.14, 1.15, 1.30 |
| After it | 0.74, 0.88, 0.91 | 0.69, 0.70, 0.88 | 1.20, 1.12, 1.20 |
| Gathering for 8 µs a worker instead; one run, never committed | 0.91 | 0.53 | 0.90 |

Longer gathering was not chosen, because it makes each step of a mid-sized fleet's rounds wait up to 13 ms. With 40,000 workers on
12 gateways, a step reads enough that it rarely waits on the epoll, which is presumably why e9e2d87 did not change that case.

## What broke

**At 20,000 workers: TLS handshakes collapsed the gateways.** A gateway accepted 1,024 connections and gave them
3 ms a turn, with 4,000 more in the kernel's queue. Workers gave up after a second, so nearly every handshake was
for a connection that had gone. Now handshakes that have begun go first, a gateway accepts only what it has time
for, and it closes any connection that has gone or has queued for 0.6 s.

**At 5,000 to 8,000 workers a node: the test network.** Each machine's traffic passes through one thread of a
tunnel, whose cost is for each packet, so a larger MTU does not help. It was full at 60,000 to 105,000 packets a second,
by the host's speed, and then dropped up to 12,000 a second. Beats are 250 ms apart and Linux delays an acknowledgement
by about 40 ms, so each frame either way draws a bare one. With 4,440 workers a node, 4.6 frames in and 2.1 out for each
worker-second made 33,000 packets each way. The first ten seconds made 52,000, since a job holds no results back
until it has three rounds behind it. Only rarer beats would halve this, and they would slow detection.

**A saturated fleet looked like a slow cluster.** Tasks reached workers 2 to 3 s late while the fleet's timers
were only 62 ms behind. The wrong guess was a backlog between gateways and leaders; the fleet's own CPU, 52 s in
60, gave it away. The drill now counts unread sockets as lag, and runs twice the processes under TLS.

**Past 12 gateways: uneven arcs.** Each shard used the 8 gateways after its place on a circle. With 18 gateways
and 3 shards that gives a third of the workers twice the tasks, and with 40 it leaves 16 gateways idle. This was
found by reading, before the first such run. Arcs now end where others start.

**At 167,000 results a second a shard: the leader**, on these processors and with 12 gateways. Seven shards in
place of three took p99 from 2,810 to 1,435 ms. An overloaded preferred node also took its shard back every 5 s
and lost it again. That return now backs off.

**A start time was only as good as its call's transit.** `resume(start_at=...)` travelled as a delay, so a call that
a full network held up shifted its job for good, by up to 6 s. The audit counts that as late in every round, and counts
the job's late work as past its window. It now travels as a time on the shard's clock.

**A stalled gateway lowered quorums and the count.** The machines lost up to 1.6 cores to their hosts, and dropped
packets in bursts. Most of the earlier runs' violations of promises 4 and 6 are put down to this, though those runs
logged no stalls. Three changes followed, and they were not tried one at a time:

- A leader waits 1 s for a gateway whose node it still hears ([partial-partitions.md](partial-partitions.md)).
- A census counts for 1.4 s, where it had counted for 0.6 s ([live-count.md](live-count.md)).
- A gateway that hears nobody blames its own network ([detector.md](detector.md)).

The next run of each kind had none. In the growing run, gateways stalled for up to 0.34 s after the shrink.

**At 12 nodes: the first rounds of 500 jobs.** While no result can be held back, a node handles about half as many
packets again. The slower machines then ran at 3 of their 4 cores, lost up to 0.7 more to their hosts, and resent over
1,000 segments a second. Shards changed leader again and again. A start
that is delayed by over a second is skipped, and the audit, which knows of no fault, counts that. This is not fixed.

**At 16 and 24 nodes: shards times gateways.** With 2,500 workers on each, a node's kernel counted 100,000 TCP
segments a second in a cluster of 3, then 112,000 at 6, 134,000 at 12 and 177,000 at 24. That includes its tunnel's
own, and the fleet grew wider too. So adding ordinary nodes made things worse: the customer's load did better on 12 than on 16.
On the same 24 machines and the same load, 8 shards in place of 24 took the nodes from 20.6 cores to 13.3, and
the replicas' part from 8.4 to 3.2. Gateway-only nodes avoid it for now. The cure is in the table below, and is not built.

The two runs that stayed overloaded sent each worker about 3 frames a second, where the other calm runs sent 1.6 to 2.3. That fits
hurries keeping a slow gateway behind, which 4fda4ec changed. These runs have not been repeated since.

**`--shards 12` on 24 ordinary nodes gave 24 shards.** Ten nodes began with no replica, and the catalog treats those
as newly added. The run with 576 pairs was meant to have 288.

## At a hundred times the load

**This section is extrapolation.** Take 4 million workers, 50,000 jobs and 50 million results a second, with
6,000 workers a gateway and 170,000 results a second a shard: 670 gateways and 300 shards, on about 170 nodes.

| In order | Why | What would mend it |
| --- | --- | --- |
| Leaders' sessions, which already show at 16 small nodes | Every leader exchanges 25 beats a second with every gateway, and sends as many to every front: 38,000 messages a second in one Python process. | Sessions only within a shard's arc. |
| The limit of 89 shards, at about 30 times | Each group has its own port. | One port for all groups, [since built](bystanders.md#one-port). |
| The live count, at about 30 times | Each catalog replica takes every id five times a second, 160 MB/s, and sorts 4 million of them as often. | Count on each node, and send only the ids that moved. |
| Links | Every gateway and front dials every replica: 900 links each, 750,000 in all, and `status` polls all 900. | Dial on demand. |
| Nodes' lists | A change of nodes sends each worker the whole list again: 4 million times about 5 KB. | Tell each worker of a few. |
| The drill | Each process plans every worker, and each auditor holds every worker's sessions. | Split both by worker. |
