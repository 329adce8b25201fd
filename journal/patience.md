# Patience

## The problem

A seat left the base about a second after its worker's last frame, whatever the deadline. Longer waits existed, but each had its own
trigger: a lost gateway, a deaf one, one that heard a tenth of its workers late, a lone worker whose machine failed a probe. Testers kept finding
silences that matched none. A judge that paused for 2 s was dropped from 20 of 20 rounds with a deadline of 600 s, which sealed `complete` with a mean
of 10 where 7 is right. A held GIL, or one zone's lost link to one node, gave a vote the wrong winner.

No further trigger could have helped, since a node sees the same bytes for a pause as for a death. So the promise changed: a round waits in proportion to its deadline.

## What was built

`waits.py` has one table of waits for each round, and `hearing.py` one clock for each leader. A gateway adds two facts to its reports:
the latest last frame of any worker that it has judged silent, and the seats whose workers let them go.

| Went | Covered by |
| --- | --- |
| The pause grace, and the probe of a node's only worker | The patience itself |
| The longer grace beside a frozen sibling gateway | A closed connection's 3 s |
| Doubted silences, a table for each node in each round | The clock stands still while packets are lost |
| Two tables of renewals, and adrift seats | The clock waits for a grace after a gateway is lost |
| Detours | Nothing. With a patience of 3 s, a third of the search's pairs of faults on its unlucky dialers, 1,742 cases, lost no seat. |
| The 10 s grace for workers of 0.1.0 | A step in the changelog |

Losing a gateway used to go through every open round twice, and a lossy one ten times a second. The clock's stops now cost no work for each round.

It did not make the source shorter: it grew by about 200 lines. A wait of a minute has to end early when its worker's fate becomes known, which
a wait of 3 s never needed, and that takes most of them. The roll, splits and outages stayed, since they are about workers that have no seat or that the leader cannot see.
Four of the five fields on deafness stayed too, to stop the clock, to tell a node's silence from one worker's and to decide whether an unacknowledged task costs an attempt.

## What it costs

Seconds from start to seal, on the made-up clock of `tests/seats`. Nine of 30 workers die 0.4 s into a round whose tasks take 0.5 s, with a quorum of 0.9. Every seal is `complete`.

| They die | Deadline 2 s | 4 s | 10 s | 60 s | 600 s |
| --- | --- | --- | --- | --- | --- |
| Silently, before | 1.17 | 1.17 | 1.35 | 1.67 | 1.67 |
| Silently, now | 1.17 | 2.34 | 3.34 | 15.34 | 60.34 |
| Closing their connections, before | 1.18 | 1.18 | 1.18 | 1.18 | 1.18 |
| Closing their connections, now | 0.65 | 2.45 | 3.45 | 3.45 | 3.45 |
| Behind a relay that sees it, before | 0.51 | 0.51 | 0.56 | 0.88 | 0.88 |
| Behind a relay that sees it, now | 0.51 | 0.51 | 0.51 | 0.51 | 0.51 |

A round pays only if its quorum needs the dead, so at 0.9 a tenth of its workers can die for nothing. Two things can cost more:

- Loss of packets at any gateway stops the clock for every round with a patience of 3 s or more. It used to hold only that node's seats.
- A gateway that keeps restarting holds every wait for up to three graces.

A round whose workers die in its last 3 s is now `partial`, where it was `complete` with a thin panel. With a deadline of 5 s and one input that
kills five of eight judges, that was 50 of 3,000 rounds. With `patience=0.75` none was, and 35 had three or four judges of five.

A round that only awaits workers is looked at 5 times a second, and not 50, or a minute's patience would have kept a leader busy.

`storm-small.toml` kept every promise and bound, with every round `complete` and a p99 of 1,099 ms. That was one run on four cores of a busy machine, with no old build beside it.

## Choices

| Question | Chosen | Why not the other |
| --- | --- | --- |
| A last frame for each seat, or one for each gateway? | The latest on the gateway, or [in a wide round](#a-wide-rounds-dead) | It errs long by under a second, only while others fall silent too. One for each seat means a set for each death in a wave. |
| Does a lost gateway stop the clock? | It holds the end of every wait for a grace | A stop would lengthen the lost gateway's own waits, and 0.2 s would become 0.4 s or more. |
| Does loss of packets stop it for 2 s rounds? | No | A busy fleet is heard late too, and a death wave would then wait for the dead. |
| Does a worker with no seat get patience? | Yes, [by name](#workers-with-no-seat) | Without it, a judge that holds the GIL for one input loses its waiting seat in the next. |
| When is an awaited seat offered again? | When what is left is under a task's time and a grace | At once would pay twice for every pause. |

A drain ends its attempt at no cost, but uses up one of the 64 numbers that a ticket has room for. They cannot wrap, since news of an earlier attempt is told by its number.
The coordinator's faults needed no change: a worker that it loses keeps its task and can still answer.

## Wrong guesses

- **That a task's time was enough to leave for the next worker.** With a deadline of 5 s, a crash used 3 s, and a second ran into the deadline. A grace is now left as well. That did
  little for the grading test, whose `partial` rounds went from 57 to 50, in one run each: its judges die again whenever the fatal input is offered again.
- **That a gateway's word that a seat's worker has ended is about the seat's present worker.** After an election it was about an earlier one, and a round sealed `exhausted`
  while its worker was awaited. The simulator found it. Only the current attempt counts now, and never for a seat that two workers may hold.
- **That the probe was only for time.** It also showed that a task sent to a lone worker had never arrived. A task that a silent worker never acknowledged now needs a worker once the wait is over.
- **That the old stories still tested their mechanisms.** With deadlines of 20 to 60 s, the longer patience alone would pass them. `tests/seats` caps the patience at 3 s unless a story names one.

## Behind a load balancer

Twelve workers reached three nodes only through HAProxy in TCP mode, under one name, with health checks every 2 s. Their dials to the nodes' own addresses timed out.
The fault came 1 s into 64 rounds with `quorum=1`. Each figure is of one run.

| Fault | Deadline | `complete` without a live worker, before | Now |
| --- | --- | --- | --- |
| A node is killed | 60 s | 64 | 0 |
| A node freezes | 60 s | 64 | 0 |
| The balancer restarts | 60 s | not run | 0 |
| A node freezes | 10 s | not run | **64** |

So patience mends this only where it is long. The likely cause, from reading the dialer: such a worker takes 1.5 s to leave, spends 0.45 s on each address that its welcome named, and may then be sent to
the frozen node again. That does not fit in 3 s. The dialer now [keeps to the balancer](teams.md#one-address).

That alone gave 32, 39 and 43 of 64, each lacking one worker: the balancer still took the frozen node in turn, and
the kernel there accepts connections, so a TCP check never fails. With an HTTP check every 0.25 s, as in `deploy/haproxy.cfg`, it gave 0 in three runs of three.

Few managed balancers check so often. So for a grace after its node has gone silent, a worker behind a balancer opens one more connection every 0.15 s, and keeps the first that
finishes its TLS handshake. That is seven or more draws in time, where there were two. With 36 workers, a deadline of 10 s, HAProxy's default checks and each node frozen once,
12 of 12 rounds were `complete` without two or three live workers before, and none after.

- Shorter waits in a row would give up handshakes that a crowded node was about to finish.
- Without TLS only the Welcome tells a live node from a frozen one, and a second hello would displace the first at its gateway. So such a worker races a BEAT, which a node echoes. Through HAProxy with its default checks, three runs of 64 rounds then lost no worker.
- A connection that merely broke starts no race, so a restarted node or balancer meets no more handshakes than before. The cost to a large fleet with no relays, when a node freezes, was not measured.

## Two reports that were seen once

Five replicas, 200 workers behind relays of ten, a deadline of 1.2 s and 8% errors, while relays were killed or paused every few seconds. There were three drills of 573 rounds.
Two ran together on a machine that stalled them for seconds, and broke only rules on time.

- **A seat went to four workers.** The third drill showed it once, and the audit was at fault. The fourth task arrived 5 ms after its relay thawed. By its times it had been sent during the
  freeze, and dealt again at no cost since nobody acknowledged it. The audit took the last to arrive for the last offered, and now excuses a task that was held up.
- **A seat was failed while a live worker held it.** No drill showed it, but a story does. A task that had arrived unacknowledged is dealt again in the same attempt, and
  the second worker's failure labelled the seat while the first still ran. Any seat that was dealt twice now stays owed while a worker has it. Whether this is what was seen cannot be told.

## A queue that started all at once

A fault test once gave a seal of 11 where all 12 workers lived. They were behind one relay, which froze for 4 s, and the deadline was 30 s.

**The wrong guess was that a seat had left the base.** About 1,300 real faults, some of which stopped a process at a random line, and 340 simulated seeds gave
no such seal. The test's log also misled: only six workers complained at the second freeze, because a worker repeats no complaint within 10 s.

A probe for rounds older than 9 s found the cause. Two runs had thousands of rounds open, for a fleet that answers nine a second. With no able worker,
every input has its slots, since an input never waits for workers that do not exist. A frozen relay's workers were allowed 0.75 s, and take 2 s to come back. So each
freeze started the whole queue. That was usually 22 inputs. But `map` doubles its window when more rounds are open, and if it asked before the workers had left the live count, the two fed each other.

| Two freezes, one run each | Rounds started in one second | Longest round | Values that `map` gave |
| --- | --- | --- | --- |
| Before, the default window (six runs) | 21 to 24 | 8 to 10 s | 12 |
| Before, windows of 185, 200 and 215 | 181 to 211 | 30 s | 11 and 12 |
| Now, a window of 215 | 7 | 3.8 s | 12 |

Those seals were honestly `partial`. The failed run's own seal was not kept, so that this was its cause is inferred from the same symptom.

Now a job that has a round open starts no other while its floor needs workers that are awaited. It covers a paused fleet and a lost gateway too. Holding a job's first round
as well would delay the short seal that tells a user that the fleet is dead.

## Workers with no seat

A record of real runs had ten seals that were `complete` without a paused worker. In seven it had no seat yet, and its gateway was lost. Such workers were only counted,
and a count cannot say that they are back, so they got a grace and no more. In three, a job's only attempt was lost on its way to that worker.

Both now rest on the roll, which has every worker that is still awaited. A gateway names those that are out of its reach, and the leader keeps a lost gateway's last word.

| Option | Why not, or what it costs |
| --- | --- |
| The whole patience after any loss or move | A job with more seats than workers would stall for up to a minute at each rebalancing. |
| Wait until the count is what it was | A worker counts twice while it moves, and a newcomer hides one that is missing. |
| Every leader knows every worker | That is 100,000 ids at each of the storm's failovers, for a patience of 0.2 s. |
| **Names, if a gateway has at most 256 for the job and the patience is over 0.75 s** | Chosen. Without names, seats that lack workers wait the whole patience. |

An unacknowledged last attempt stays in the base if a worker that has reconnected is on the roll with no seat. That may be another worker than the task's, which
costs a `partial`. Keeping every such seat would have done so in each death wave.

## Seats that were unknown for too long

- **`uneven.toml --scale 0.12 --tls --relay 100`.** A relay's report has room for only a short silence, so a dead worker behind one always seemed newly silent, until it was dropped after 15 s.
  About 20 vacant seats of 500 were always unknown. The gateway now dates a silence once. Seven seals broke the audit's rule before and none after, in one run each on four busy cores.
- **`many-slow-rounds.toml`.** Each followed a handover that balanced load, which starts the patience again. [That is mended.](#waits-that-outlive-a-leader)

Two waits exceed the 3 s that a closed connection is promised, and both were kept. A gateway that keeps restarting holds any wait for up to three graces, since the worker may be dialling it.
The clock also stands still while the cluster is deaf.

## Waits that outlive a leader

"Seats were unknown for longer than the patience" was the commonest finding of drills. A new leader awaited every seat's worker afresh, so a handover that only balanced
load made the long dead unknown again. On starved cores, 19 terms in a row put off further attempts until 15 rounds had sealed short.

Three things started a wait again, and mending only the first would have changed nothing in a fleet with churn:

| Cause | Now |
| --- | --- |
| The log said only which seats were gone. | It has the start of each wait, if the patience is over 0.75 s. |
| A session's first report dated every silent seat by its gateway's latest death. | It does so only for seats that the log has not dated, or if some worker came back and fell silent again with no leader told. |
| Any gateway might have been lost with the last leader. | Each update carries a **briefing**, which a gateway gives to the next leader. Once exactly the same gateways have reported, none was lost. |

A takeover also made every seat unknown until the gateways had reported. A seat that the last leader had given up now stays so, if the shard was unled for under 0.5 s.
That is the likely cause of 18 findings that `many-slow-rounds.toml` still had at full size. It was not run again.

The briefing also has the clock's recent stops, so there is one clock for all of a shard's leaders, and it stands still between them. `presence/succession.py` has the rules.

| Question | Chosen | Why not the other |
| --- | --- | --- |
| The clock's stops in the log, or with gateways? | With gateways | A lossy network moves them ten times a second, and a leader with no majority could not log its last. |
| Each wait's start from its gateway, or from the log? | The log | A gateway forgets a worker after 15 s, and may be what was lost. |
| After over 3 s with no leader | Every wait starts again | Gateways have begun to forget who left. The offer to another worker still goes by the first start. |
| How many gateways there were, or which? | A checksum of their names | One that returns could make up the number for one that has just died. |
| Workers with no seat, when their gateway is lost with the leader | The briefing names the fleet, up to 16,384 ids over all its copies | A count cannot tell a newcomer from a returner. The log would grow with every worker that joins. |

The names are of the whole fleet, and not of each need, so a missing worker of another handler can keep one vacant seat unknown. All of them used to be.

On the made-up clock, a round with a patience of 8 s and four elections gives up a frozen worker within 9 s, where it took 14 s. With a seat too many and a patience of 30 s,
a round seals within 3.5 s of the loss of the leader's node, where it took 30 s.

**A wrong guess:** work that resumed only 6 to 7 s after a full restart was put down to the patience. The nodes' logs show three groups led within 0.8 s.
The fourth, which had the bulk inputs, had no lasting leader for 5.1 s.

## Three reports from starved cores

**A held seat was `silent`, in a one-way cut between the leader and one node.** The guess was that the test's workers had really stalled. Four copies of the test on two cores,
with each gateway's verdicts written down, showed that none had been judged silent. The leader had given up their gateway. Each of its dials through the cut
delivered a greeting, which ended the session that a follower was carrying, and a starved leader switched back more slowly than the gateway dialled.

| A new link replaces a bridge | Runs | A live gateway was given up | A held seat was silent |
| --- | --- | --- | --- |
| When it opens | 32 | 21 | 2 |
| When it has answered a probe | 12 | 0 | 0 |

**A task that did not fail was told `handler_error`,** once in 5.2 million. By reading, only an earlier failure of the same worker in the same seat gives that, and a story shows it:
the worker moves, and is given its seat again before its new gateway is told. That outcome is right, and the audit now accepts it.
But two drills with 20 and 30% errors had no such pair among 780,000 tasks, so the cause is not shown. Any further report is a fault.

**The live count was low** in `starved.toml`. [Its journal](live-count.md#two-late-findings) has that.

## A seat's other worker

A sweep of the simulator found a round `complete` without a worker that had been silent for 0.8 s, with a patience of 2 s. Its seat had had an earlier worker at the same gateway, behind a relay that lagged.
A gateway reports sets of seats, so that absence was taken to explain the seat's loss. The same hid a silent worker behind its stand-in's drain, and dropped a worker's absence while its stand-in ran.
A report now names the seats that also have a silent worker, and an absence ends only when its own worker is back.

Two more waits ended early, each with an honest status. A failed seat that the floor needed did not await a missing worker by name. And a job's only attempt was written off while a split might hide its worker.

## A wide round's dead

In `wide-fleet.toml`, seats were unknown 2.2 to 2.5 s after their workers had died, with a patience of 0.2 s. A wide round hears of a loss up to a second late, and dated it by its gateway's latest death,
which in such a fleet is always recent. Reconnecting workers then held the clock. A wide round's report now has the latest last frame of its own silent workers, which is one number and no set.
That cause was read from the drill's log, and only a story has shown the cure.
