# Which bursts make the storms' p99

## The problem

With TLS, `storm.toml --relay 400` had a p99 of 942 to 1,014 ms, and `storm-machines.toml --relay 40` of 1,174 to 1,261. The aims are 915 and 1,000. **Both are still missed,** as are 150 ms of failover and 3 cores.

p99 allows 150 slower rounds. `tools/storm/timeline.py --slowest 0.03` groups a trace's slowest by start and shard. These are from two traces of `storm` and three of `storm-machines`, at 3b68e941, on a virtual machine of 32 cores with the fleet.

| Burst | Rounds | Their mean, ms | Where the time went |
| --- | --- | --- | --- |
| `storm`: the killed node's shard | 90 to 96 | 1,010 to 1,350 | 70 to 180 ms more work for the quorum, and the failover |
| The other shards, at the kill | 60 to 70 | 955 to 980 | Results took 45 to 100 ms to be counted, where 21 is usual |
| The freeze | 34 to 88 | 940 to 1,170 | The failover, and then entries of up to 800 KB |
| Two leads that are handed back | Up to 20 each | 950 to 1,015 | 60 to 120 ms with no commit, and a second entry that takes 20 to 60 ms to make |
| `storm-machines`: killed relays | 190 to 230 | 1,080 to 1,400 | Up to 310 ms more work, as stranded seats stay in the base |
| The kill, on every shard | 105 to 200 | 1,050 to 1,330 | Up to 240 ms more work, and results that are 5 to 145 ms later |
| The partition | 55 to 60 | 1,060 to 1,175 | 155 to 260 ms until cut-off machines count as silent, or more work |

## The roofline

| p99, ms | `storm` | `storm-machines` |
| --- | --- | --- |
| The work alone | 870 | 866 |
| With today's calm path, which adds 50 and 82 | 920 | 948 |
| Measured on quiet hosts, with the changes below | 963 to 978 | 1,113 to 1,192 |

So `storm` cannot reach 915 with [this tick](answer-time.md#the-tick), whatever is done about faults. The lost shards' own rounds take about 125 of the 150, so even 950 needs the other shards and the hand-backs to lose nearly nothing.
In `storm-machines` the killed relays alone pass the 150.

## What each change gained

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| TLS handshakes run between a gateway's steps, and take all of its idle time | `storm-machines`' p99, in two pairs. The host withheld 24 and 4 CPU-seconds from the first. | 1,254; 1,167 | 1,192; 1,113 |
| | The mean of the 120 rounds that the killed relays hit hardest | 1,331; 1,254 | 1,286; 1,189 |
| | `storm`'s p99 | 972 | 974 |
| A link within one machine is never compressed | Gateways' reports and entries that were, in a small calm cluster | 96% and 65% | None |
| Ticks return after 60 ms, and only then after ever longer, up to the old second | | | No gain shown |
| Each report leaves as it is made, and a new leader's long one goes last | | | No gain shown |

Those pairs gave handshakes a quarter of a saturated gateway's time. That lengthened their queue at the freeze, from 50 ms to 180, so they have the old half again.

**Compression was nearly always on.** It [goes by](where-the-time-goes.md#compression-in-a-queue) the kernel's mean round trip, which includes delayed acknowledgements: 16 ms between replicas, and 26 from a gateway, with no queue at all.
It took 0.09 core in a profile at a quarter of the storm's load, which is less than whole storms differ by. **Between machines it may still be on when it need not be.** Bytes in flight cannot tell, since a leader has none when it sends an entry.

The last three changes ran together, with the greeting that is dropped below. `storm` then had 978 and 967 ms against 998, and `storm-machines` 1,160 against 1,182. That is within what runs of one build differ by.

## As it stands

Audited, on one machine whose host was short of CPU. **The two builds cannot be compared from these.**

| | Violations | p99, ms | Failover | Nodes' cores | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| `storm`, 7125cd1f | 762 | None | 1,097 | 4.8 | 1,030 |
| `storm`, with the changes | 0 | 963 | 230 | 4.6 | 35 |
| `storm-machines`, 7125cd1f | 988 | None | 1,258 | 6.0 | 726 |
| `storm-machines`, with the changes | 0; 0 | 2,159; 1,504 | 291; 635 | 6.4; 6.3 | 200; 147 |

The last two counted 97.1 and 97.3% of their late work, and one skipped 23 starts.

8138cfe5 has all of these. It ran in turn with 0.8.0, three times. The host withheld 645 and 704 CPU-seconds from 0.8.0's first runs, 35 and 47 from 8138cfe5's, and 17 at most from the rest.

| | Violations | p99, ms | Failover | Nodes' cores |
| --- | --- | --- | --- | --- |
| `storm`, 0.8.0 | 0; 0; 0 | 1,940; 1,056; 1,004 | 577; 265; 218 | 5.5; 5.2; 4.3 |
| `storm`, 8138cfe5 | 0; 0; 0 | 1,029; 949; 975 | 407; 245; 207 | 5.0; 4.0; 4.4 |
| `storm-machines`, 0.8.0 | 1,137; 0; 130 | None; 1,600; 2,286 | 414; 213; 239 | 6.3; 5.2; 5.4 |
| `storm-machines`, 8138cfe5 | 0; 0; 0 | 1,233; 1,113; 1,130 | 290; 212; 208 | 6.0; 5.1; 5.5 |

## What failed

**Greeting crowds only until the next tick.** I took the other shards' delay at the kill for gateways' long steps. With steps on their ticks, those results still took 80 to 107 ms, against 82 to 100.
A crowd's longest wait in `storm-machines` rose from 372 ms to 808, and late work counted fell to 96.8%. It is dropped.

Part of that delay may be the drill's. The partition heals 0.1 s before the kill, and each of its nine processes of relays takes back 1,500 workers. In a small run on contended cores, 1,400 cost such a process about 230 ms, mostly in system calls. Its other relays wait meanwhile.

## Not built

The gains are estimates.

| Option | Gain | Why not |
| --- | --- | --- |
| Handshakes on a thread | 20 ms in `storm-machines` | Only 0.4 of their 0.9 ms is outside the interpreter's lock. A thread waits up to 5 ms for that after each call, just when the gateway is busiest. |
| Dealing stranded seats again by the horizon, and not the greeted time | 100 ms for the killed relays' rounds, and 40 at p99 | More late work would be refused, and a lost node's 200,000 seats would be dealt again as their workers came back. |
| A new session sends the results of rounds that may close first | 20 ms for one entry of each takeover | Most of those rounds would still be over p99. |
| Followers acknowledge before they apply | None | They sync before they decode already. The leader must wait for a digest, which needs the entry applied. |

A profile of a takeover is flat. Of a new leader's first 0.3 s, looks are a third, and reading descriptions, deciding results and applying entries about a seventh each.
