# Where an answer's time goes

## The problem

In `storm.toml --tls --relay 400`, p99 was 971 to 1,057 ms and failover took 204 to 281. The goals are 915 and 100.
Earlier work, on [the slowest rounds](storm-tail.md) and on [new leaders](new-leaders.md), took the tail for a matter of faults.

**It was not met.** Three audited runs of the release gave 996, 938 and 991 ms, with failovers of 211, 132 and 152. The last two held every bound.

## The floor

`tools/storm/floor.py` plays the scenario's own deaths, pauses and partitions against a coordinator that has only fixed delays. A silence is known after 0.29 s.
It leaves out results that die while their workers hold them, and the patience after a node is lost.

| From a result to its reader, ms | Tick | Failover | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 809 | 870 | 889 |
| 20 | 12 | 100 | 835 | 896 | 920 |
| 20 | 24 | 100 | 841 | 903 | 929 |
| 30 | 24 | 100 | 851 | 914 | 944 |
| 30 | 24 | 300 | 851 | 917 | 1,106 |
| 45 | 24 | 300 | 866 | 933 | 1,121 |

**p99 is p50 plus 63 ms, however quick the failovers.** A clean failover of 300 ms costs it 3 ms, and each millisecond of the calm path costs one.
So 915 needs a p50 of about 845, and faults that delay no other shard.

`tools/storm/timeline.py` splits each real round's time, from the fleet's own records. The medians when calm, in ms, after the changes below:

| Work | Tasks begin late | Workers hold results | To the leader's verdict | News of lost seats | To the reader |
| --- | --- | --- | --- | --- | --- |
| 812 | 8 | 2 | 20, of which 12 is half a tick | 1 | 13 |

The drill's fleet looks at its sockets and timers every 3 ms, which is part of the second and third.

## What each change gained

Whole storms were too scarce to time each change from outside, and gateways and leaders became cheaper in the same hours. So each has the figure that it bears on,
from one run on each side. *Light* is `tools/storm/light.py --kill` on six cores of a busy host. The rest are whole or shortened storms under the meter, on 32 quiet cores.

| Change | What was wrong | Figure | Before | After |
| --- | --- | --- | --- | --- |
| A relay takes an offer's delay from its start | Starts count from arrival, so every queue on the way made them late | Tasks begin late by | 11 to 13 ms | 8 |
| A relay's lead over the tick follows its misses | The round trip included the wait to be read, so each early look asked for an earlier one | The lead, on loopback | Crept to 5 to 7 ms | Under 1.2, in a test |
| A follower probes after 32 ms while entries are paced, and probes again | It waited 48 ms, and then 100 more after an answer | Silence before a frozen leader is given up | 68 ms at least | 53 to 58 |
| A takeover does not await a node that was silent a beat before it | It asked for 120 ms of silence, which elections had come to beat. So it waited to find the node gone. | Rounds whose unsent tasks started late, and the worst (light) | 15, 179 ms | 5, 52 ms |
| A new leader says so before its first proposal, and puts off far rounds' looks | Its first step built and looked at 32 tables | From leading to the first entry (light) | 78 to 97 ms | 21 to 25 |
| Clients and standby relays are told who was voted out | Each waited out its own timeout | Their timeouts for a frozen node, as set | 150 and 140 ms | 80 and 90 |
| A switch's seats are adopted when its crowd ends, and a step greets 700 workers, not 1,500 | Graces stood still for 0.15 s of gathering, and long steps held up healthy shards | The greeted time's lag at the kill (light) | 328 ms | 126, 168 |
| Readers' replies leave before the next proposal, and names are told ahead | A reply waited out the next entry, which logged thousands of names | Seal to reader on the failed shard (light) | 29, 65 ms | 17, 20 |
| A returning follower gets a ration midway between entries | It was sent 4 MB at once | The longest commit as it returns | 72 ms | 32, before the move to midway |
| Zones of answered seats are found once an entry | They were found for each report | | | Not timed |

The light runs after the seventh change also have cheaper greetings. Alone, adopting sooner showed nothing: 327 ms, in a run whose gateways were starved.

## Together

One run each. Every row has other work too.

| | p50 | p99 | p99.9 | Failover | Node cores |
| --- | --- | --- | --- | --- | --- |
| Before, metered | 869 | 992 | 1,351 | 191 | 5.0 |
| Before the last four changes were whole, metered | 862 | 955 | 1,235 | 149 | 4.3 |
| The same, with each node held to two cores | 869 | 1,141 | 1,477 | 193 | 3.2 |
| All changes, audited | 860 | 948 | 1,259 | 212 | 4.31 |
| The same with a tick of 16 ms, audited | 850 | 927 | 1,239 | 147 | 4.58 |
| All changes, metered, on a host that withheld 206 s of CPU | 882 | 2,531 | 3,058 | 718 or more | 5.7 |

Neither audited run broke a promise. The first missed the bound on p99.9, and the second that on cores. A metered run's failover is the gap between commits, without the client's part.
The held run skipped no start, where it had skipped 1.2%. It has one gateway a node, which must greet twice as many workers at a switch. The last run skipped 5%.

## The tick

Both are built: see commit 5adcf045, which e591e745 replaces. On the calm load the shorter one took 8 ms from p50, and added 0.56 core to 3.0.
The audited pair shows more gain and less cost, but its second run had the quicker host: its fleet took 7% less CPU. Every relay would also write half as often again.
So it stays at 24, at which the calm load alone has a p99 of about 918.

## A starved node and a lost one

On 497 machines one shard went through ten terms in 11 s. The healthy leader needed the starved follower, so it stepped down at each stall of 0.3 s, and the starved one could win the next election.
Now slow replicas stand last. A leader holds on for 1.5 s more if it waits for a follower that stalls, and those that are left could elect nobody.

| Simulated, 12 s, ten seeds. Stalls of up to | 0.3 s | 0.5 s | 0.9 s | 1.3 s |
| --- | --- | --- | --- | --- |
| Terms before, and those that the starved node won | 2.1, 1.0 | 4.8, 1.0 | 6.7, 1.1 | 7.1, 1.2 |
| After | 1, 0 | 1, 0 | 1, 0 | 1, 0 |

In a real drill of 2,000 workers, one node ran for 120 ms in each 600 and another was killed. Four groups had 25 terms before and 11 after, of which 10 are needed.
Going by the follower's own word left 17, since the catalog's replicas do not give it. So the leader also notes the stalls that it sees.

## Wrong guesses

- **That a closed connection gives a kill away at once.** A dying replica's sockets closed 30 to 150 ms after its last commit. The probe is often first.
- **That quicker elections would lower p99.** They set p99.9. Worse, the last such gain had silently disabled the takeover's short cut.
- **That the simulator would not notice timing.** Each change of it drew out an older fault. A relay can report 2.55 s of silence at most, so a worker's patience began again
  when it was disconnected. A short round gave up on a failed seat while a worker was still awaited by name. Both are fixed.

## What is left

- A switch costs its new gateway about 36 µs a worker, and standbys fall unevenly: one gateway got 5,600 workers where the mean was 3,300. Greeting them on the standby in advance would save under half.
- The slowest 15 rounds are the killed shard's. In the death wave they wait out the new leader's grace, as promise 4 requires.
- Only rounds that are already slow set p99. An extra half tick for those might gain what the short tick does, for less. It was not built.
- A restarted replica replays its log for 2 to 3 s. On one host that adds about 10 ms to the others' rounds.
- **Without relays the leaders still saturate.** With the storm's faults packed into 24 s, so that the freeze came just before the wave, entries took 80 ms to make and 180 to commit.
  There were needless elections, 3% of starts were skipped, and p99 was 2,810 ms. That was before the changes to zones, replies and looks, and was not run again.
