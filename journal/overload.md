# Bending under overload

## The problem

`starved.toml` lets the nodes run for 15 ms in each 100. At 4fa8a49, with a fifth of its load on an 8-core virtual machine,
it broke 748 promises: 27 elections, seals up to 7 s late, and a live count that left out a slow gateway. At 0.4 of the
load there were 1,476, and 11% of rounds were short. Nothing slowed the source, and every remedy for a silence added work.

Figures here are single runs. "Small" is an 8-core virtual machine that also runs the fleet; those differ in speed by up to
two times, and there 20 processes wake together, so each gets much less than its 15%. "Large" is a 32-core machine that
other work kept at a load average of 15 to 45.

## First, stop making it worse

| What happened under starvation | Now |
| --- | --- |
| Followers stood after 0.13 s, and each takeover resent everything | A process that keeps stalling waits up to 0.8 s longer (`patience.py`). With the rest of this table, elections fell from 27 to between 4 and 10, of which 4 are the first ones. |
| Under plain competition for cores only the leader is slow, so that earns followers nothing, and leaders lasted 0.1 s each | A term that ends in silence within 10 s of another adds 0.25 s to the timeouts. |
| A gateway answered a hail by one path, froze, and was rerouted, which restarts its session | Each session's patience follows its recent gaps. |
| A node that missed one 0.1 s period was "gone". Its seats stayed silent until its new session had told them again. | A node is gone after 0.22 s, not 0.15 s, and the grace still counts from its last report. A gateway that was wrongly given up has its seats unknown until it has told them. |
| Frames were stamped with the time before the read, and the rule for crowds came back on between stalls | They are stamped after it, and each stall keeps that rule off for longer. |
| Clients moved all their calls every 0.15 s, and relays swapped one starved gateway for another | A front that was only slow makes a client more patient. A stalling gateway does not answer a relay that is looking for a better one. |
| A slow gateway's node looked empty, so workers were sent to it | It is neither a source nor a target. |

**The live count.** Saying `unknown` whenever a census is missing would spend 0.5 to 1% of the storm's samples on its frozen
node, against a bound of 0.1%. So a gateway is waited for only if its link is open, something else on its node is heard, and
it lists workers that nobody else counts. A whole node that stops for over 1.2 s at a time cannot be told from one that has
frozen, and its workers leave the count then.

## What to measure

`Report.known_at` was the obvious signal, but it also stands still while relayed workers are being greeted and after one long
stall. A report now carries the last time that its gateway had no work waiting. The leader takes the median age, less each
session's least, so that distance sheds nothing.

I first left commit time out, since shedding cannot speed up a slow disk. Behind relays that missed the overload: gateways
lagged by 0.1 s while the log committed about once a second, and 318 seals were late. Commit time above the term's quickest now counts.

| Lag is | Small, 0.4 of the load, direct: late seals, skipped | Relayed |
| --- | --- | --- |
| The larger of the two (chosen) | 16, 19% | 8, 11% |
| Their sum | 32, 20% | 3, 15% |

The sum also doubles a busy host's resting lag, which delays recovery.

## The controller

`tests/rounds/test_overload.py` has a model with one queue, fed 0.4 s after each start. Figures are goodput as a share of
capacity, at 1.5 and 4 times capacity.

| Controller | Periodic | Submitted | Why |
| --- | --- | --- | --- |
| Cut and climb by lag alone, with six sets of gains | 70 to 72%, 61 to 83% | 73 to 75%, 63 to 77% | The rate fell far below capacity while the backlog drained, and the fast climb that recovery needs overshot again. |
| Set the rate to the measured throughput, capped by what is asked for | 100%, 98% | 87%, 74% | A backlog that is held back seems to ask for nothing. |
| The same, with no cap while inputs wait (chosen) | 100%, 99% | 100%, 100% | |

A limit on open seats would clock itself, but one job with long tasks would fill it at no cost in CPU. That was not built.

Three things that the model did not show:

- Late work with no open round is sent again every 2 s, and shedding leaves many jobs with none. Counting those results
  doubled the measured throughput.
- With few rounds open a shard logs every event at once, so shedding freed no CPU and the rate stayed near zero. An
  overloaded shard now keeps to full batches.
- **Recovery and steadiness pull against each other.** Climbing only after a second under 0.05 s of lag left a busy host
  (load average 46) skipping for 20 s. Counting up to 0.12 s as partly calm made a saturated cluster climb out of control
  every 10 s, since bigger batches keep its lag near 0.1 s until it collapses. The line is now 0.085 s, and there is little
  room on either side. In the model at 8 times capacity a climb still overshoots to 1 s of lag now and then.

## Goodput

Three nodes on two cores of a small machine; thousands of results a second, in complete rounds that were on time.

| Offered | 80 | 160 | 240 | 400 | 640 |
| --- | --- | --- | --- | --- | --- |
| Periodic, on three machines | 72 | 144, 145, 146 | 155, 211, 216 | 88, 132, 156 | 59, 151, 122 |

| Offered | 75 | 151 | 264 | 414 | 640 |
| --- | --- | --- | --- | --- | --- |
| Submitted, on two machines | 63, 65 | 109, 113 | 155, 169 | 206, 242 | 212, 250 |

The aim was 85% of the peak up to four times capacity, and periodic rounds miss it. Submitted ones have it easier here, since
each job waits for its last answer. One of their runs broke a rule of promise 4 that I did not identify; the audit dates a
submitted round from its submit, which is wrong for one that was held back.

At 640, up to 450,000 late results had no outcome a minute later. Every waiting result was sent again each 2 s, which took most of
the capacity, and the ones whose job had opened a round queued behind the rest. With 4,096 sent at a time and the woken first,
three more runs stranded none and gave 108, 143 and 279. After those, a trace showed a new leader overrating its throughput
a thousandfold, because it had heard of no workers yet. That is mended, but the curve has not been measured since. What remains in
the traces is an election every few seconds, each followed by a resend, and climbs that overshoot. In two runs at 400 and 500
with earlier gains, the last rounds, sealed as the drill closed its jobs, had up to 129 of 2,000 seats wrongly silent. A burst
stalls the fleet by 0.3 s in other runs, which would explain it, but that is not shown.

## The fixed limits

The 120,000 seats a second for each gateway is gone: it was wrong for relays, for TLS and for any other machine. The 700,000
for a shard stays, as the most that one process can lead. Refusing new jobs while a shard sheds was not built, for the reason
in [capacity](capacity.md).

## A second controller

The sections above describe the first controller. Figures from here on are single runs on a 32-core machine with no other work,
often two or four drills at once. Runs of one setting differ by about 15% in goodput, so only large differences mean anything.

**The model's bound had been loosened to hide a fault.** Each job's turns were spaced evenly, but from a random phase, so the
starts of 400 jobs came in bursts and gaps. A gap looked calm and set off the climb. `turns.py` evens out the total.

| In the model | 40 seeds at 4 times: under 0.5 s of lag, worst | At 8 times | Goodput with random stalls | Worst lag when capacity rises by 30% |
| --- | --- | --- | --- | --- |
| Before | 26, 1.49 s | 27, 2.47 s | 88% | 2.3 s |
| Even turns alone | 40, 0.18 s | 40, 0.21 s | 89% | 2.2 s |
| And the new steering | 40, 0.20 s | 40, 0.20 s | 96% | 0.35 s |

**The rate ratcheted down.** In a trace of a starved cluster it fell from 13 rounds a second to 3 while every round completed.
Each spike of lag pulled the rate to the throughput, which was only the rate after the last cut. It is now pulled only after half
a second behind. The climb became a factor that is dropped when lag shows, and grows with the cube of the calm time. A first
try with no proportional term below the target swung, and failed all 40 seeds. Doubling capacity at 8 times still overshoots to 0.9 s.

**A higher target was a wrong guess.** I expected larger batches to pay. They made leaders' steps long enough for elections,
and each election's resend was the real damage.

| 800 periodic jobs on two cores, on a noisy host | Thousands of results a second | Late seals | Terms ended by silence, as replicas count them |
| --- | --- | --- | --- |
| Target 0.24 s | 192 | 236 | 21 |
| And the leader tells followers how starved it is | 180 | 58 | 12 |
| That, with commit time weighed 2.5 times, not 1.5 | 189 | 75 | 13 |
| That, with a target of 0.16 s instead | 209 | 54 | 12 |

At 1,100 jobs the first controller, with even turns, gave 244 and 15 late seals, and the new one at a target of 0.24 s gave 228 and 80.
So the new steering has not been shown to raise real goodput by itself. The target is now 0.18 s.

**Commit time counts double.** Behind relays, entries took 0.3 s for two seconds without setting the control off, while rounds went
from 0.9 s to over their deadline: a round waits for about four entries. Starts are also deferred while pressure builds, which was not timed alone.

| `starved.toml`, weight of commit time | Relayed: late seals, skipped | Direct |
| --- | --- | --- |
| 1 | 319, 7.1% | 0, 20.1% |
| 1.5, on a noisy host | 123, 14.7% | 107, 19.0% |
| 2.5, on a noisy host | 0, 14.3% | 39, 22.2% |
| 2, with the target at 0.18 s (chosen) | 56, 16.8% | 7, 21.0% |

Direct gateways that get 15% of the time lag by 0.5 s with almost no rounds open, so shedding cannot reach its target there. It
skips nearly every start of those 15 s, which is 19% of the run. Lag alone cannot tell a floor from a backlog.

| Final goodput, in thousands a second | 140 offered | 280 | 560 | 1,100 |
| --- | --- | --- | --- | --- |
| Periodic | 127 | 258 | 277 | 272 |
| Submitted | 126 | 217 | 276 | 273 |

`uneven.toml` skipped nothing and broke nothing in two runs.

**Catching up.** A replica with an empty disk gained on the log at about 1 MiB a second, since the leader read one batch for each
of its few steps. It now reads a window. At twice capacity the three shards voted again after 9, 11 and 12 s before, and 2, 6 and 6 s
after, though with a shorter log. Nothing sheds work for a replica's sake yet.

**A flood of submits** was judged one job at a time, so 300 short lines hid a long wait. All of a shard's lines now foretell it.
Refusing resent calls left a tail, as they lost to new ones. A trace also showed a leader opening 200 rounds an entry while it had
time to look at fewer, so 11,000 were open and 100 sealed a second. With looks left over it now opens about as many as it seals.

| 4,000 submits a second: median and slowest accepted call | 1 job | 20 jobs | 300 jobs |
| --- | --- | --- | --- |
| Before | 1.0 s, 5.6 s | 0.5 s, 2.2 s | 13.4 s, 29.0 s |
| The shard's lines together | 0.9 s, 4.6 s | 0.7 s, 5.0 s | 0.8 s, 4.4 s |
| And the other two changes | 0.7 s, 1.8 and 2.1 s | 0.7 s, 1.6 s | 0.8 s, 3.3 and 4.9 s |

The price is that 29% of the calls to 20 jobs are refused, where the queue once took nearly all.

## Live workers' seats called silent

Gateways' verdicts and leaders' seals were traced in full-size runs.

| Seen | Cause | Now |
| --- | --- | --- |
| Leaders gave a starved gateway up every 2 s or so while it still ran | They took 1.5 s without a report to mean that its workers had left. That run broke no rule of promise 4, so the link to the five direct seals is inferred. | A gateway that has stalled says so around its writes to workers. Six direct runs had no such seal. |
| Silent seats at the end of the submitted flood | The drill's fleet stopped while queued inputs still started, and recorded its workers as present. | They are recorded as gone. Six runs had no such seal. |
| Relayed seats silent, with no worker judged so | A lagging link's grace begins again as bytes arrive, but that news was dropped when another lease changed in the same step. | It is reported. **Four of six later runs still had 8 to 35 such seals**, so there is another cause. |

I expected the detector to be at fault. In the traced run it suspected no live relayed worker while all nodes were starved. One of the remaining seals had no
silent seat, and one failed seat too many for the audit. The audit dates a submitted round from its submit, so it checks little in one that was held back.

**The other cause was in how a switching relay's seats gather.** In a traced run, each of the two bursts of bad seals that I looked at came
within 0.5 s of a relay's change of link, and had about one relay's share of seats too many silent. In the first, the new gateway had stalled for 0.3 s.
It rightly dated the workers' coming from before its stall, but only until their inventories were whole. Their seats then gathered for 0.15 s
unreported, and that wait was dated from when the rows were read. So the greeted time jumped over the stall and past the 0.2 s grace.
The wait is now dated from when the workers came. A test on the cores shows the jump without the change. The full-size drill has not been run since.

My wrong guess was that a lagging link's grace ran out, since the audit's examples named workers that had not moved. They seem only to be a round's first seats.

**A grace still runs while a link delivers nothing**, even if most of a gateway's links are silent together. On a node whose network was full, a round sealed
short with 1,683 of 2,000 seats silent, though their relays lived. That was not traced. Holding graces while most links lag would fit it, but a
gateway with one or two relays could then not tell a frozen relay from its own trouble, so it needs a least number of links and a bound. It was not built.

**Five of eight goodput runs at a load average of 130 to 200 broke promise 1**, and one of them promise 5. `tools/goodput.py` kept only the promises' numbers, so
the rules are not known. The fleet lagged by 0.8 to 3.7 s in them. One run of 140 such jobs with the whole drill on one core broke only one rule of promise 1: 131,509 results had no
outcome when the fleet stopped, which waits 10 s for them. No receipt was lost or doubled among its 76,565 contributions, and promise 5 held.
That is the likely kind in the five runs too, but it does not prove it, and does not explain promise 5.

**A leader asked for too much patience.** Six stalls of 0.15 s had followers wait 0.8 s longer, which would explain a storm's failover
of 1,082 ms. It now asks for twice its longest stall at most. The storm was not rerun, and the effect on two cores was not timed alone.

**Handing over from a starved leader** (91f3de9) was not kept. Each figure is one run, beside other drills on a host of varying speed.

| Late seals | Without | With |
| --- | --- | --- |
| `starved.toml` | 13, 0, 33 | 9, 26, 0 |
| Relayed | 109, 0, 57, 120, 88, 53 | 1, 0, 0, 32, 0, 35 |
| 1,100 periodic jobs on two cores | 1,588, 630, 830 | 1,898, 1,456, and one run that timed out |

It removed every late seal of the time when one node is starved, but seems to do harm where all processes compete for cores.

## What is left

- The first second is taken on trust. Rounds that open before lag shows are accepted work, and if they are several seconds'
  worth their seals can be late. Their late work then queues for up to its 32 s.
- A gateway that holds 512 MiB of results still disconnects senders of large ones, who keep them and get promise 4's grace.
  To stop reading from them, the detector would have to leave unread workers unjudged.
- `starved.toml` does not pass at full size. Besides late seals at the onset, a few relayed seals have live workers' seats silent, and
  the live count left out a starved gateway's workers for over a second in at least two of five direct runs. [That is mended](live-count.md#a-starved-gateways-workers-were-left-out).
- Priority is weighed within a shard. Shards that share gateways cut by the same share, whatever their jobs.
