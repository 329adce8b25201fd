# The storm's slowest rounds

## The problem

After [bounded steps](bounded-steps.md), p99 in `storm.toml --tls --relay 400` was 1,014 and 1,026 ms in two runs, and 1,140 to 1,320 in later ones. The bound is 1,000.
Tasks' notes and metadata had landed in between, and I suspected them. Run alternately, the two builds showed that the host had changed instead:

| Build | Seconds that the machine waited for its host | p99, ms | Gateways' cores | Replicas' cores |
| --- | --- | --- | --- | --- |
| f6834e8, which gave 1,014 and 1,026 | 24, 1.7, 0.5 | 1,120; 1,195; 1,149 | 2.41, 2.46, 2.35 | 3.17, 2.95, 2.85 |
| 4fc3978, with tasks' notes | 10, 8.1, 0.6 | 1,296; 1,149; 1,025 | 2.88, 2.54, 2.01 | 3.15, 3.08, 2.66 |

Every whole storm on this page ran under `tools/storm/traced.py` on a virtual machine of 32 cores, with its fleet. None was audited, and the meter adds about a tenth to the CPU.

## The roofline

| | The limit | Before | After |
| --- | --- | --- | --- |
| Answer p99 | 870 ms, or 940 with detection in 0.45 s and failover in 0.25 s | 1,077 | 970 |
| Answer p50 | 810 ms, or about 850 with a tick, two steps and a commit | 871 | 865 |
| The horizon's lag at the kill | A tick and a step: 30 ms | 183 | 96 |
| The greeted time's lag at the kill | A welcome, a reply and a report: about 75 ms | 588 | 295 |
| Gateways' CPU | 0.3 core, for the native passes over results and relays' TLS | 2.29 | 1.72 |

That is the one pair of runs in which both had a quiet host. Replicas, which did not change, took 14% less in the second, so only about half of the gateways' saving is real.

p99 allows 150 slower rounds. One shard's failover makes about 50, but a delay at every gateway makes 250 a second. So the tail is decided by whether the healthy shards suffer.

## What the trace showed

The trace used to name the longest calls near a burst of slow rounds. It now splits each round's time into four parts: its tasks were sent late, its results came late,
it had its quorum and waited for news, or its seal was slow to reach the reader. Of the slowest 225 rounds in a run with a p99 of 1,149 ms:

| Rounds | When | What was late | Why |
| --- | --- | --- | --- |
| 53 | The kill, on shards that kept their leaders | Results, by 200 ms | Each relay had a crowd back from the partition. A link with a crowd was put off whole, with its other workers' results, for up to 405 ms. |
| 112 | The kill, on the shard that lost its leader | Everything | Its relays queued behind those crowds. Then the new leader's entries took 100 ms. |
| 33 | The freeze | News, by 200 ms | The new leader's entries |
| 23 | Two later changes of leader | News and delivery, by 100 ms each | Likewise |

**Why workers dialled the nodes.** A relay tells a new worker to wait for its welcome, but did so only while its gateway was on time. At the kill none is.
So 50 to 130 workers for each gateway gave up after 0.4 s, and their handshakes held the greeted time back by 340 to 650 ms.

## What each change gained

Whole storms were too scarce to time each change from outside. So each has the figure that it bears on. *Replay* means the calls into four gateways' cores,
recorded once under `tools/storm/light.py --wave --kill`, and played into the old and new code side by side on one core.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| A relay with any link tells a worker to wait | Direct workers on a gateway | 50 to 128 | 1 |
| | The longest wait for a handshake | 344 to 651 ms | 36, or 174 on a starved host |
| Results pass a waiting crowd, a relay that has switched goes first, and a step greets twice as many | A crowd's longest wait | 346 to 463 ms | 80 |
| | When healthy shards' slow rounds had their results | 965 to 1,276 ms | 939 to 963 |
| Workers are greeted and closed by the crowd | Closing a thawed gateway's workers | 65 to 127 ms | 30 to 34 |
| | Reading and greeting at the kill (replay) | 409 and 460 ms | 372 and 345 |
| Holds that closed alike are noted together | A thawed gateway's longest step | 142 to 737 ms | 77 |
| A stack of unequal rounds is dealt in one pass, and relayed outcomes are queued by link | Dealing and writing in the wave (replay) | 805 ms | 545 |
| An empty card of strikes, which is 5 MB, is kept for 5 s, and a seal's holders are found natively | Following updates in the wave (replay) | 451 ms | 376 |
| A silent worker's hang-up is no second loss, and 32 seats of a wide round count as wide | Descriptions at the kill (replay) | 4,502 | 4,062 |

The last two came after the whole storms. With all of them, the replay takes 7% less CPU when calm, 13% less in the wave, and 6 to 16% less at the kill.
Seats of sealed rounds that a returner brings no longer hold the greeted time back while they gather. That has a test, and no figure.

| Whole storm, before and after | Host's wait, s | p50, ms | p99, ms | p99.9, ms | Gateways' cores | Replicas' cores |
| --- | --- | --- | --- | --- | --- | --- |
| TLS and relays | 0.4, 0.2 | 871, 865 | 1,077; 970 | 1,463; 1,260 | 2.29, 1.72 | 2.72, 2.34 |
| The same, on a starved host | 370, 102 | 935, 886 | 1,779; 1,360 | 2,395; 2,104 | 3.44, 2.34 | 3.54, 3.16 |
| Direct workers, no TLS | 1.5, 0.8 | 880, 877 | 1,506; 1,418 | 1,832; 2,025 | 5.62, 5.24 | 3.34, 3.39 |

## What did not work, and wrong guesses

- **Cheaper greetings.** I expected a third of the cost from checking hellos by the crowd, and got about four fifths. Decoding and fresh objects are most of it.
  The order of the work mattered far more than its amount.
- **Closing in columns costs more for one worker.** Reading takes 11 to 14% more in the replay's calm and wave, where workers leave singly. That is about 0.01 core.
- **Appending each outcome to its link's bytes** gained nothing over the boxes that it replaced. Each link's bytes now grow once for a batch.
- **Cost still does not follow load.** With a fifth of the jobs, the light fleet's gateways still took 0.64 core, where an earlier run with all of them took 0.85.
  That is because each relay is read and each worker judged at every tick.
  `storm-small.toml`, with one gateway a node and side by side with 5c343fb, took 0.99 core against 0.98.

## What was not built

| Option | Why not |
| --- | --- |
| One table of all holds | Descriptions are 7% of a gateway, and 14% at the kill. |
| Active links on one gateway, and standbys on an idle second | One busy gateway a node saved 15% of their CPU, and added 27 ms to p50: see [bounded steps](bounded-steps.md#one-gateway-or-two). |
| Greeting a relay's workers on its standby in advance | It doubles every roster, and greetings are now 8% of the work at the kill. |

## What is left

- No function has much over a tenth of a gateway's time, so halving it needs fewer reads and reports, which would add to every answer.
- In the direct storm, all three leaders' entries take 130 to 156 ms at the kill, and rounds that have their quorums wait 180 to 590 ms for a look.
  Gateways then sent 17,900 descriptions a second. The last change above is aimed at those, and has not been measured there.
- A new leader awaits even the workers that their relays have long called silent, and 170 ms of the greeted time's lag is inventories gathering.
- In the quiet run, 49 rounds of one shard took about 990 ms around the 25th second, with some seats dealt again and entries of 66 ms. That is untraced.
- On five cores of a busy host, at `--scale 0.12 --tls --relay 100`, the audit finds seats that stayed unknown past their patience. `uneven.toml` had 3 such seals before these changes
  and 1 after, with the fleet 240 ms behind. With it 1,107 ms behind there were 95, besides 50 late seals and 38 skipped starts. `storm.toml` had 51, and was not run so before. None is traced.

## The whole, audited

With the work on [new leaders](new-leaders.md) and [bundles](bundles.md), three runs beside 5c343fb gave a p99 of 1,057, 1,005 and 971 ms against 1,476, 2,049 and 1,215, on 0.63 of its nodes' CPU. The aim was 0.4.
Part of that may be the [cheaper fleet](steady-fleet.md), which only the new build's drill has: the two were not separated. `storm-small.toml` took 1.63 cores against 1.67, so cost still does not follow load.
