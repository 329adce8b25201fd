# Simulating the whole cluster

## The problem

The consensus harness checks that committed entries never change. The promises are about more than that:
receipts, seals and counts, as they pass through gateways, links and history. Real processes reach a given
interleaving rarely, and never twice.

## Real shells on a fake event loop

One option was to drive the pure cores from a second, simulated set of shells. That copies the glue
(sessions, leader tracking, reads, recall), and then tests the copy. It was not built. Instead each
simulated process is a small `asyncio` loop on the fake clock, and the real servers run on it. Only the
host's threads, the gateway's sockets and the history's thread have stand-ins.

A seed costs 0.57 s of CPU. The profile is flat: about 30% in consensus steps, 15% in gateway steps and
2% in SQLite, so the real history stayed in.

The price is that shells are not deterministic by design. Three things broke replay:

| Cause | Cure |
| --- | --- |
| Sets of links, futures and timeouts are walked by address | The simulator hashes them by a serial number |
| The mesh dialled a set of names, in the order of the process's string hashes | It sorts them |
| The process-wide list of ungreeted links outlived a run, and moved those serial numbers | Each run gets its own |

A test replays one seed in a second process, after another seed in the first.

## Bugs found

Seeds 0 to 3,605 at commit 581967f failed five times. Two were the product's:

| Seed | Bug | Fix |
| --- | --- | --- |
| 1795 | A result was queued in a gateway, and its worker left. The gateway still sent the result, but no longer had the name. The contributor list showed a bare id. | A gateway sends no result whose worker has left; the worker resends it. |
| 1956 | TCP held censuses during a partition and delivered them at its end. They were taken for new, so a worker dead for over 2 s was counted again. | A census carries its gateway's clock, and is dated by it. |

Both seeds stay in the test suite, but any change of timing or of the list of faults moves what a seed
does. What guards each fix is a direct test, in `tests/gateway/` and `tests/liveness/`.

The other three were the simulator's own: a client that did not expect `JobClosed` (twice), and a fake
connection that was reset before it had a protocol and never said so.

With the fixes, seeds 0 to 19,999 at commit 1d62987 broke no promise, nor did 20,000 to 20,405 at 0d884f5.

## Checkers that were wrong

Each of these failed on a correct cluster, and was narrowed to what the promise says:

- A follower may give fewer seals than exist, so a short page is not a missing round. An empty one is.
- Under a partial cut, a well node may not reach the leader. A client leaves such a node, so the first
  reader anywhere stands in for it.

Four others were loosened too far, and are now exact instead:

| The false alarm | The loose cure | Now |
| --- | --- | --- |
| A frozen worker reckons a deadline late, so a start looked shifted | No check while any worker was frozen or cut off | The fake network tells when each task left its gateway. No worker's fault excuses anything |
| For the same reason, a refusal as too old looked early | The same | The same |
| A frame that a cut held back is a sign of life when it arrives | Any worker whose path had been cut might count, dead or not | Only a worker whose bytes arrived in the last 2 s may count. This also checks, for the first time, that a cut-off worker leaves |
| A repeated submit was told `JobClosed` | The error was ignored | It is allowed only if the close dropped that input from the queue (seed 7020) |

## Planted bugs

Seeds, of 40, on which each bug failed the run, with the faults narrowed to those that suit it. The
numbers move by a few with any change of timing. `python -m tests.sim.system.planted` measures them.

| Bug | Caught | By promise |
| --- | --- | --- |
| A receipt before the sync | 9 | 1 |
| A seal by a deposed leader | 36 | 1 or 2 on 17; on the rest the run raised or did not settle |
| A forgotten refusal | 37 | 1 |
| A snapshot without outcomes | 11 | 1 |
| An old resend is not looked up | 37 | 1 |
| A worker counts twice | 19 | 1 |
| An old disk is trusted | 21 | 1 on 5; on the rest the run raised or did not settle |
| A slow takeover | 6 | 3 |
| Deaths lower the floor | 27 | 4 |
| Late work joins another question | 6 | 5 |
| Silent workers stay live | 7 | 6 |

The guess that random faults would expose a trusted old disk was wrong. Old disks, isolation and strikes
mid-seal together caught it on 0 of 40 seeds. It takes an entry on a bare majority, the death of all of
those, and the return of just the one with the old disk. That sequence is now a fault of its own.

## After the speed work

Seeds 0 to 19,999 at `e9d0d1c` had ten failures, and none was a wrong answer.

- Six were seals up to 1.18 s past the deadline. A new leader had been taught to wait for slow gateways, and held
  overdue rounds meanwhile. It no longer does, and 9497 and 16574 are kept as tests.
- 1791, 11642 and 15496 did not settle. In 1791 and 15496 every replica was healthy, but followers now apply in
  batches every 80 ms, and the check wanted all five fully applied at one instant. Each must now have been fully applied
  within the last 100 ms, and at the end of a run all must have applied the same last entry.
- In 8879 a node had no live count. It had stopped hearing a dead node, and needed another replica to confirm that. The
  only other one had regained its majority 0.4 s before, and said nothing while its own count was unknown. It now says
  how many gateways it hears, which is enough.

## After the move to ticks and relays

About 14,000 seeds at `0c97703` had four failures, where 1,200 and 2,000 had shown none. Each is kept as a test.

| Seeds | What happened | Change |
| --- | --- | --- |
| 5266, 5862, 13806 | As a cut healed, each replica lacked a gateway that another heard. No count could be trusted, so a node with a majority said unknown. | The front asks again after the next census, up to four times. Taking the highest count anyway could be wrong. |
| 10737 | A new leader waited 0.5 s past a deadline for claims, and lost power as it sealed. The next one's seal was read 23 ms too late. | The wait is 0.35 s, which leaves room for one more failover. |

The full 20,000 at `67be93e` then had one failure. In seed 18698 the leader's node rebooted, and its successor was elected in
0.19 s but opened no round for a second, so three starts were skipped. That node had two of the four gateways. It was soon heard
again, so they were not given up, but their old links stayed dead. A new leader opened nothing until it had heard most gateways.
A start now waits for them only as long as a seal does, 0.35 s, by the same function. My first version hurried submitted rounds
too, which have no start to miss. A review showed one sealing `short` with no gateway heard, and using up its key.

## Seats' labels

Three wrong labels in a row were found [by hand](silent-or-unoffered.md), and none by 20,000 seeds: no checker compared a seal with
the tasks that had gone out, and few seeds run out of slots. A model that had not seen the fix added both.

| Product | Crowded seeds that failed | Ordinary ones |
| --- | --- | --- |
| Before `5380785` | 52 of 300 | |
| `8739cf2` | 47 of 300 | |
| `7961fae` | 107 of 800 | 5 of 2,000 |
| `3e14df4` | None of 1,000 | None of 2,000 |

It found two more kinds: a living worker's seat unoffered after two failovers, and a lost one's with no failover at all.
Seals give counts and not seats, so two opposite errors in one round would cancel.

## A leader that could not commit, and stayed

Seeds 0 to 19,999 at `ee29562` had one failure, an old bug that the changed timings brought into reach. In 14112 the leader was
cut from one follower, and then its disk filled. It heard a majority, so it stayed. It needed its own disk for a majority, so
nothing committed, and a hand-over waits for the last entry to commit. Two well replicas stood idle for as long as the disk was full.

Handing over without that wait would be about 0.15 s quicker, but not before a term's first commit. Instead a leader counts itself
toward its majority only while its disk keeps up with its followers'. With every disk slow it still counts.

## The stricter promises

0.1.0 passed 30,000 seeds and still sealed rounds `complete` without their slow workers. The checker had asked only about
workers that stayed on one well node, so every move, reconnection and loss of majority excused itself. The new one turns the
question round. A seat is owed unless there is a ground against its worker, and the grounds are worked out from the faults
alone. It was written from the promises before the new seat protocol existed.

The checker now needs the moment of a seal to a few milliseconds. It used to infer that from tasks' deadlines, with 0.35 s of
slack, which is more than most graces. So the simulator reads each entry that a leader proposes. Nothing else comes from inside.

### What 0.1.0's rules do under it

Seeds 0 to 999 at `35a6206`, which has the new fields and the old rules. 817 seeds failed, many of them in several ways.

| Finding | Seeds |
| --- | --- |
| A seat that could have waited for a busy worker left the base | 375 |
| The seal names no version (it could not) | 357 |
| A fresh seat is in the wrong zone | 348 |
| A round mixed versions | 166 |
| A seat was called running though no live worker had it | 126 |
| A living worker's seat left the base | 111 |
| **A round was `complete` and should not have been** | **98** |
| A seat went to more workers than `attempts` | 67 |
| An outcome was forgotten, a key ran twice, or a deadline or expiry came early | about 30 |
| An overdue round did not seal when the majority returned | 7 |

The last two rows went to none in 1,000 seeds with the change that stopped the shard's clock from following a wall clock.

### What it found in the new code

In its first 1,600 seeds the rewrite dropped a seat from the base wrongly three times, and had a lesser fault in about 130.
Each fault below has a direct test, but for the last.

| Seeds | Fault | Fix |
| --- | --- | --- |
| 4% | A worker that had answered and then changed gateway counted as a candidate. Seats were falsely `waiting`, and it was given second seats. | Gateways report who has reconnected, and the leader looks those up in a round only when it needs workers. |
| 4% | A retried seat, or one whose gateway was lost before it reported, was in the wrong zone. | Results carry their workers' zones, which are read for those seats only. |
| 3 of 1,600 | With `late_window=0` a worker dropped its task at the deadline, a moment before the seal. The seat became unoffered and the round **`complete`**. | A task that is given up so late stays owed. |
| 1 of 3,600 | A seat that a worker had declined became silent when its gateway was lost, and the round was **`complete`**. | The log forgets such an offer. |
| 1 of 600 | A worker with a half-open connection counted at two gateways. | Seats that wait only for such workers are sealed as unknown. |
| 1 of 600 | A round sealed `exhausted` while the worker that could have tried again was reconnecting. | It stays open for the grace. |
| 1 of 3,600 | An input waited while workers kept dying, as each might have come back. | It waits only if they would make up its floor. |
| 2 of 400 | An idle leader sent its gateways nothing, so their clocks drifted. That read as lag, and **submitted inputs never started again**. Seeds with 30% drift reach in seconds what real clocks would in hours. | An idle leader sends an update every 2 s. |
| 1 of 400 | A gateway took its own start for a stall, and every node's live count was unknown for half a second. | The time before the first look is no stall. |
| 2 of 700 | A worker that returned to its relay left the live count. | Its DRAIN says that it is moving. |
| 3 of 6,500 | An input waited for a slot that was busy with a round that had sealed, until that round's deadline. | A seal tells gateways which of its seats still run. |
| 2 of 2,700 | A new leader took a thawed gateway's word that a dead worker was running. | A report that says it is old counts as lag in a new session too. |
| 1 | A second seat was refused after its worker had moved on. Its first gateway still called it offered, so it was silent and the round **`complete`**. | A seat that is handed back anywhere needs a worker. |
| 1 of 400 | A cluster that was killed in its first second lost the time for which it was down. | The clock is saved as soon as it is known. |

About one seed in 1,200 still fails, and no run of 20,000 has yet been clean. The [known issues](../docs/known-issues.md) list
what is open.

### Planted bugs in the new code

Seeds, of 40, that caught each bug at `8901444`. The test suite searches up to 300.

| Bug | Caught | By promise |
| --- | --- | --- |
| `receipt_before_the_sync` | 4 | 1 |
| `seal_by_a_deposed_leader` | 35 | 1, 2, 7 |
| `snapshot_without_outcomes` | 7 | 1 |
| `forgotten_refusal` | 31 | 1 |
| `old_resend_is_not_looked_up` | 36 | 1 |
| `worker_counts_twice` | 3 | 1 |
| `late_work_joins_another_question` | 2 | 5 |
| `deaths_lower_the_floor` | 27 | 4 |
| `followers_never_relay` | 2 | 4 |
| `old_disk_is_trusted` | 12 | 2, 7 |
| `silent_workers_stay_live` | 21 | 4, 6 |
| `slow_takeover` | 16 | 3 |
| `waiting_seats_leave_the_base` | 14 | 4 |
| `lagging_gateways_seats_are_silent` | 4 | 4 |
| `takeover_does_not_wait` | 19 | 4 |
| `no_grace_after_an_outage` | 3 | 4 |
| `dead_workers_seats_are_running` | 28 | 4, 6 |
| `no_grace_after_a_lost_gateway` | 0 |  |
| `moving_workers_are_silent` | 2 | 4, 6 |
| `vacant_seats_stay_unknown` | 17 | 4 |
| `wall_clock_is_believed` | 25 | 1, 2, 7 |
| `attempts_have_no_limit` | 6 | 4 |
| `versions_are_mixed` | 12 | 4 |
| `inputs_wait_for_absent_workers` | 4 | 3 |

The graces are the hardest to catch. Simulated workers reconnect within a second, and a missing grace shows only if a round seals
in that time. The first version of the lagging gateway's bug was caught by no seed: it changed the labels, but gave the leader no
reason to look at the round.

### The checker's own errors

One was too lenient, and real processes found what it missed. It held only seats whose tasks had arrived, so a task that a thawed
gateway wrote to a dead connection could go silent unnoticed. Such a seat now counts as one that needs a worker.

The others were false alarms. Each was narrowed by the promises' words, and no further.

| False alarm | Why the product was right |
| --- | --- |
| Unknown seats with no fault | Leaders also change in good order, and a new leader is a stated cause. |
| A seat was unknown long after every grace | Its attempts had gone to a lost gateway. Nobody can tell whether a worker had it, and leaving the base needs evidence. With `attempts=1`, one fault can therefore hold a round to its deadline. |
| A round was late after every machine had rebooted | Only wall clocks know how long they were off, and those may not bring a deadline early. Promises 3 and 7 conflict here, and 7 wins. |
| A task that had gone out 5 ms before the seal was not owed | It was a benched worker's probe, of which the leader could not yet know. |
| A seat was silent though its task never arrived, or was a second seat | Its worker had been cut off or had died, which is evidence. |
| An input waited 1.04 s with free slots | There had just been an election, or workers' connections had just closed. |
| Starts were skipped 3 s after most gateways had frozen | Overload control had turned on, and promise 3 gives it 5 s. It cannot tell a freeze from overload. |
| No 3 s grace after every gateway had been starved | Their short waits overlapped, and the checker had added them up to an outage. |
| A bad value was refused as late | It was late as well. |
| No live count while a gateway was starved or had just thawed | Promise 6 allows a node that is too far behind to say so. |
| A starved relay's seats were silent | Ten starvations at once had frozen it. They no longer overlap. |
| No live count after a reboot | The simulator let a front keep talking on a machine with no power. |

### Sweeps of 20,000 seeds

A first sweep of 8,695 seeds at e2426fa had 7 failures, and an earlier one had seed 7075. Three were mended before the full sweeps.

| Seed | Cause | Mend |
| --- | --- | --- |
| 13097, false `complete` | A worker left a cut-off relay for the same gateway. That closed its old lease, so the later doubt of the link passed it over. | Doubt its tasks when it is closed. |
| 15041, false `complete` | A task crossed the close of its connection. The worker came back without it, and still counted as seated. | Deal it again when the old lease lapses, if the worker is back. |
| 7075, late seal | Every stall of a starved leader excused its followers' silence again, so a deaf leader never stepped down. | One excuse for each silence, and at most 0.4 s more patience. |

For 7075 I first blamed the leader's patience and capped it, and the seed failed at the very same millisecond. For 15041 I first took the
task back as soon as its worker returned. That came before the worker had named its seats, and so also took back tasks that had arrived.

| Commit | Change | Failing seeds | False `complete` |
| --- | --- | --- | --- |
| c64e306 | | 11 | 2 |
| aa8f9c0 | One look with no leader begins the grace for an outage | 19 | 0 |
| 36de919 | Two looks in a row do | 9 | 0 |

Both false statuses were of one kind (9382 and 13213). Replicas lost their majority for too short a time for gateways to close, so no
3 s grace began, and a relay was then lost inside it. One look also fired in ordinary elections, and held inputs back for no reason.
Two looks is a threshold, so a still shorter loss of the majority gets no grace. A change like this also shifts every later event in a
seed, so these two seeds' passing is weak evidence, and the mend has no direct test yet. A sweep of 1,000 seeds aimed at such outages
failed the same two seeds (953 and 961) before and after the one-look change, and was not repeated with two.

Three seeds of the first full sweep would not replay on another machine. I suspected NumPy's sorts, which vary with the processor.
It was the host's name in a relay's hello, and the simulator now fixes that name.

## What 30,000 seeds had missed

Checks on real processes then found five wrong statuses that no seed had shown. For each, either no seed could reach the fault or a
checker excused it. The checkers were rewritten from the promises' words, apart from the work on the product.

| Fault | Why no seed showed it | Change | A seed that then did |
| --- | --- | --- | --- |
| A short deadline benched slow workers for every job | Jobs of one seed had like deadlines, and any strike excused any job | `unlike`; a strike excuses only like work | 364 at c30297e |
| A worker that was back with a large result lost its seat | Values were tiny and bytes took no time | `bulky`, with slow uplinks; a worker is back when its hello arrives | 153 at c30297e |
| A frozen relay's workers lost their seats | The checker had the same grace as the product, and no freeze passed 2.5 s | The new graces; freezes of up to 6 s | 179 at 8113f45 |
| A worker waited 8 s on a frozen node | The same short freezes, and the checker followed the worker however late it was | A majority that half thaws; a check of each way back | 211 at 8113f45 |
| Waiting at a lost gateway used an attempt | `_maybe_mislaid` excused any seat after as many faults as attempts | It excuses only a job with one attempt; `queued`; rolling restarts | 49 with `--workload queued --faults rolling_restart` at 8113f45 |
| A seat that had been handed back turned unknown at an election | The same excuse, and only second seats were ever handed back | A fault that hands back, kills the next worker and then the leader | 48 with `--workload queued --faults hand_back` at fb6865c |

Three first guesses were wrong. Unlike deadlines alone found nothing in 60 seeds, since the long job's rounds began before anyone was
benched; it now gets no input for 2.5 s. Random moves, deaths and elections never showed the handed-back seat in 200 seeds, and the fault
that strings them together did in about one of ten. Restarts in a random order lost no waiting seat twice in 120 seeds. Aimed at the node with the
most workers they do in about one of 90, so that fault is still rare.

### The excuses, one by one

| Excuse | Now | By which words |
| --- | --- | --- |
| A seat stays unknown after faults used its attempts | Only if the job has one attempt, and the round may not wait for it | "never use up a seat's attempts, unless the job has only one" |
| Starts are skipped, and inputs wait, for 5 s after any trouble of most nodes | Only after starvation, delay or a slow disk. After other outages an input may wait out the 3 s grace. | "back to full service within 5 s of the overload's end" |
| A submit may be refused as `Overloaded` at any time | The same | "past its capacity" |
| An input waits while any worker is busy | Only while a matching one is, and too few are idle | "never waits behind an input that needs other slots" |
| An input waits for 1 s after an election or a closed connection | Kept | "Failover comes out of that second"; a death has 2 s to leave the count |
| Any count is unknown while any process lags or a gateway is frozen | Only while a gateway's waits pass 1 s | "too far behind to know" |
| A second deadline when most machines rebooted | Only if none of the rest stayed well | "A wrong wall clock never makes anything expire early" |
| Unknown seats under a new leader | Kept | "the leader is new" |
| A benched worker's probe is not owed for 0.5 s | Kept, for like work only | "unbenched" |
| A seat is silent though its task never arrived | Kept, if its worker died or was cut off | "evidence about workers" |
| Starved gateways' waits make no outage | Kept | "away for long enough that workers left them" |
| A bad value is refused as late | Kept | Promise 5's reasons |

Four checks asked for more than the promises now do, and were eased. A worker that is sent away had at least 0.5 s, and now has the
same grace as any other. A lost majority gave 3 s even if no worker left, and now only stops the grace's clock. That 3 s also covered
workers that lost their way after the outage had ended. And a round may close as `exhausted` with seats that have no attempt left.

The seeds that once failed are in the suite again. The workloads have changed under them, so they are no more than extra seeds.

### The old seat tracking under the new checks

At 8113f45, 29 of seeds 0 to 986 failed, and 7 of seeds 0 to 416 with `--mix outages`. A seed took 1.3 s of CPU on a busy machine, and 1.1 s on
a quieter one, where the old workloads had taken 1.0 s.

| Finding | Of the 987 |
| --- | --- |
| A round with one attempt waited out its deadline for seats that nothing could fill | 9 |
| A well node had no live count, around a frozen node or relay | 7 |
| **A round was `complete` without a live worker's seat** | **6** |
| A live worker took over 3 s to find its way back | 6 |
| A seat was unknown with no cause | 1 |
| An input waited behind a wider one | 1 |

## The new seat tracking under the new checks

At 29d65d2, about 1 seed in 100 failed. Each kind was traced, and judged by the promises' words. One was a wrong status.

| Finding | Seed | Cause | Change |
| --- | --- | --- | --- |
| **A round was `complete` without a live worker's seat** | 163049 | The worker reached a starved gateway within its grace. Its connection was dated from when the gateway ran again, after the grace. | A connection is dated from the gateway's last step, or from the oldest handshake that was then under way. |
| The count was too high | 100004 | A thawed relay passed on old hellos, and then said that those workers had moved. Movers are counted for 0.75 s. | Only a worker that has answered its welcome is counted as moving. |
| A count was 3.3 s old | 158 | A front froze with an answer in hand. No seed could show it until fronts froze with their nodes. | The front asks again. |
| The count was unknown for a second after a long freeze | 142382 | The thawed gateway read old frames from dead workers, and they were awaited elsewhere. | A deserted gateway's stale lists are ignored for 0.5 s, where only its first was. |
| The count was too low as a node stopped | 180934, with a catalog | A census came between the gateway's sending its workers away and its next step, and listed them nowhere. | They are listed as moving from the moment that they go. |
| A seat with one attempt was lost with no fault | 2019 | Its worker handed it back unstarted. | The worker says so, and the seat is dealt again. |

A gateway already takes any release from a worker that is not leaving for a hand-back, so the first thought was to deal all of those again. That
could run a seat twice: a worker that drains while it is told to move gives up tasks that it has started. So the release carries the fact, and
one that does not is treated as before.

A well node also had no count when a whole node froze (110082 with `--mix outages`). That was the simulator's doing. The frozen node's front
kept running, so the node looked alive with stalled gateways. The front now freezes too, and a frozen node is no excuse.

### Checks that were eased

| Check | Now allows | Seed | By which words |
| --- | --- | --- | --- |
| A well node has a count | Unknown once a gateway has been frozen for 0.5 s on a machine that still runs | 100306 | "A node that is cut off from the majority, or too far behind to know, says `unknown`" |
| The same | Unknown for 1 s after a gateway or relay returns from a stall or cut of 0.5 s or more | 100019 | The same |
| The same | Unknown while a relay is stalled again, within 3 s of its last trouble | 110341, outages | The same |
| A moving worker stays in the count | One that hangs up to return to its relay, before its notice has left behind an upload, is like one whose connection broke | 180031, with a catalog | "A worker is live while the cluster hears from it" |
| A vote's winner is safe | An early close when every owed seat has lost its only attempt | 100263 | "A round that no seat can add to seals at once" |
| A round is exhausted | A task that its worker gave up as too old, by a clock 30% fast, can add nothing | 122265 | The same |
| Unknown seats have a cause | A seat with one attempt, whose acknowledgement a fault may have lost, and whose worker was not heard again | 103357 | "never use up a seat's attempts, unless the job has only one" |
| Waiting seats stay in the base | A failed seat that is tried again takes one of the spare workers | 103956 | "a live, matching, unbenched worker with no seat in this round could take it" |
| Waiting seats have workers | Any version matches, if the job names none and no task went out | 121542 | The same |

The second was 0.75 s at first, which seed 140621 overran. A thawed relay vouches for nobody for 0.4 s, and its next report and its gateway's next census
take up to 0.5 s more. A replica then kept its last merge of the censuses for a further 0.2 s, which it no longer does when `unjudged` changes.
A thawed gateway has 1.25 s: it is blind for 0.4 s, and a worker that it listed then has 0.75 s to show elsewhere.

The first three could have been mended in the product, by leaving such workers out of the count. But a replica cannot tell a gateway that has
frozen from one that is starved, or a node that returns from one that lagged as a whole. The count would be too low under load, where it is now unknown.

### Sweeps along the way

| Commit | Seeds | Failed |
| --- | --- | --- |
| 797c8b9 | 140000 to 143043 | 2, both an unknown count, and both above |
| 797c8b9 | 150000 to 151788, `--mix outages` | 0 |
| 432db41 | 160000 to 164553 | 2: the wrong status, and an unannounced return to a relay |

Only 3 seeds in 10 have a catalog, and so a live count. Giving every seed one, by an edit of `world.py`, found the last two faults of the count in 1,000 seeds.

At 29d65d2, seed 110204 with `--mix outages` skipped starts for 1.8 s after an outage, in the pattern of the overload control's shedding. That was not mended.

## A sweep of 14,000 seeds

At e650b2a, 8 of 10,000 seeds failed, and 4 of 4,000 with `--mix outages`. None was a wrong status.

| Finding | Seed | Cause | Change |
| --- | --- | --- | --- |
| A round stayed open | 4725; 103490, outages | A seat that was abstained from in a later attempt was unknown while any grace ran. | It has failed for good. |
| The count was too low | 8890 | A worker was sent to a gateway that then stalled for 1.2 s. Its last gateway stopped counting it first. | Gateways go on naming such workers. While they are missing and a gateway is slow, the count is unknown. |
| No count, 2.4 s after starvation | 5197 | A gateway says that it is starved for up to 1.7 s after its last stall. | It also says when that was. |
| No count while a relay was frozen | 261 | A relay's empty standby link had seemed late a second after an earlier thaw. | An empty report's promise runs from its arrival. |
| An input waited beside idle slots | 9239, 9810 | A higher priority saved them for too long. | See [claims](claims.md). |
| A live worker's seat was silent | 7398 | The simulator's record: a freeze outlasted the kill of its process, so it saw an outage where there was none. | A kill ends the freeze. |

Two checks were eased.

| Check | Now allows | Seed | By which words |
| --- | --- | --- | --- |
| Running seats | A task that was handed back, while the notice waits behind an upload | 2542 | "A live worker has its task" is all that the cluster can know, and the seat is owed either way |
| Attempts | A second seat for a worker that had moved since its first, unless the job has one attempt | 101840, outages | "The coordinator's faults never use up a seat's attempts" |

Two were not mended, both with `--mix outages` and both after a frozen majority of which one node returned. In 100861, four starts were skipped 2.6 s later:
the overload control had taken the time without a majority for lag.
In 102809, after two power cuts, three well nodes of five elected no leader for 6 s. They may have been awaiting confirmation after the reboot, as promise 7 allows; that was not checked.

## A review of the checks

Someone who had not written them compared the checks with those of cf1cad2 and with the promises' words.

Seed 102809 was no bug. Every machine had rebooted, and a leader had won by every name. Three nodes froze before that
[recovery's first entry](../docs/contributing/replication.md#the-rules) was through. A rebooted replica joins the majority only "when its peers have confirmed it".
The simulator had counted a replica as confirmed once it held that entry. It now waits for the next.

Four excuses were wider than the promises. Each was narrowed, and the product passed with no change.

| Excuse | Was | Now |
| --- | --- | --- |
| An input waits | For as long as any one node or relay was down | For 2 s and a grace after it went, and as it returns |
| Seats are unknown | The same | The same |
| A second deadline | When most machines rebooted and the rest had any trouble | Only when all rebooted |
| No live count | For as long as a gateway was frozen | For its first 3 s, by when its workers have left, and as it thaws |

The upgrade test had come to treat every sample as rebooted. It now also upgrades within one boot.

About 10,800 fresh seeds, a third with `--mix outages`, had four failures.

| Seed | Commit | Finding | Cause and change |
| --- | --- | --- | --- |
| 205070 | 1a1b4a9 | **A round was `complete` while its last candidate moved to its relay** | Each seat in a grace was taken to account for one absent worker. But a new leader's grace also covers seats that never had one. That guess is deleted. |
| 205130, 206102, outages | 1a1b4a9 | A start was skipped, and a call refused, after an outage | The outage was taken for overload. Both pass since 1672fd9. |
| 220528 | 3f2586b | A node had no count while a relay stalled again and again | Not traced |

My first test of the wrong status passed on the old code. A new leader expects workers for as long as its grace lasts, which hides the guess
until a lost gateway renews that grace.

One cost is left as it is. A round that is under its floor, with a silent seat and no attempt left, stays open until its deadline, since the silent
worker may yet answer. With a deadline of 30 s and judges that are killed, that held up a job's later seals in both runs that were examined.

## A sweep of 30,000 seeds

At c6535da, seeds 0 to 20,009 and five named ones ran with the default faults, and 300000 to 310009 with `--mix outages`. Eleven failed. None lost or doubled a receipt.
The [search](exhaustive-search.md) at depth 2 passed in all 18 scenes.

| Seed | Finding | Cause | Mended |
| --- | --- | --- | --- |
| 13975 | A false `complete` | A gateway's supply dropped draining workers before its rounds' counts of seated workers did, so the leader saw no candidate. | Yes |
| 4133, 18461 | The count was too high | A link's first census was dated on its arrival, though it had been held up for seconds. | Yes |
| 302463, outages | A `short` seal's unoffered count was wrong | Perhaps a seat that was refused as a second one is taken as handed back. | No |
| 305849, outages | No count | Perhaps a gateway's own freeze made its relay seem late. | No |
| 303347, outages | A seal was 25 ms too late | It followed a hand-over, while a gateway reached the new leader only through a follower. | No |
| 19367 | The last entries did not settle | Every replica had every entry, but they were never all whole at one moment. | No |
| 9921 | Seats were unknown 4 s into a freeze | Not traced | No |
| 9604, 12155, 12252 | An input waited beside free slots | Not traced | No |

A large gateway gathers changes for up to 0.25 s, so by reading, the fault of seed 13975 may remain there. That has not been reproduced.

## Patience, and a simulator that guards it

### The problem

A design review switched off six guards of promise 4 together, and 312 simulations still passed. The planted bugs were weak too. With seeds
0 to 13, 4 of the 30 were never caught and 9 only once. One had been first caught at seed 259, so any change of timing could lose it.

The reason is that a seal shows a dropped seat only if nothing else keeps the round open. With several slow workers, a fault must drop all
of them at once. Otherwise the dropped one is back by the time that the round seals, and the seal is right.

### The checks

They were rewritten from the words of promise 4, before the product had patience. On the old product they failed 5 of 300 seeds, and 27 of 48
when workers stalled under rounds that needed them all. Two first readings were too strict, and were withdrawn:

- A drained seat need not be waiting again. A drain is evidence about its worker, so the seat may be silent, at no cost in attempts.
- A spare worker whose own connection closed keeps no seat in the base past its reconnection. The patience is for seats that it has.

### What made bugs show

| Change | Planted bug | Seeds of 12 that caught it, before and after |
| --- | --- | --- |
| One slow worker, at which all faults are aimed | Moving workers are silent | 2, 12 |
| The same | No patience after a lost gateway | 1, 9 |
| The same | No seat waits for a silent worker | 0, 7 |
| A fault that is a short script: a stall, with a blackout inside it | The clock of patience never stops | 0, 12 |
| Another: a stall, and the death of the worker that stands in | A second worker ends the wait for the first | 0, 12 |
| One fault in place of a draw among five | A lagging gateway's seats are silent | 1, 9 |

So each planted bug now names a story, and `aimed` is a tenth of all seeds. Larger fleets were the expected cure, and no story needs more than 24 workers.
They found another kind of fault, below.

A shorter patience was a wrong guess too. With none, the checker has a ground against any worker that moves, and so demands nothing.
The roll call is a backstop, and shows only when another count is wrong, so its story miscounts the candidates.

### What it found

All but the last were in patience's first version, and were mended before it was merged.

| Finding | Cause |
| --- | --- |
| A round was exhausted 1.5 s into a patience of 4.5 s | One gateway's old word that a seat's first worker had ended cut short the wait for its second. |
| `complete` without a live worker, 20 ms after every replica thawed | Patience had run while there was no majority. |
| The same, in a blackout | A silence was dated in plain time, though the clock of patience had stood still. |
| The same, after a gateway's stall | Frames that waited out the stall were dated before they had come. |
| The same, after a node lost its only worker for 1 s | A task that never arrived counted as taken. It took three fixes: the first leader, a late frame, and the log. |
| Seats were unknown for a second patience | A relay dropped workers that had been silent for 15 s, which restarted the wait. |
| **A seal counted a result under the wrong zone** | A crowd's inventories gather for 0.15 s. By then a connection's number could be another worker's. Eleven of 160 seeds with constant moves failed, ten in this way. |

### Checks that were eased

| Check | Now allows | By which words |
| --- | --- | --- |
| Unknown seats | A worker that is awaited also keeps one vacant seat unknown | "its patience has not run out". No report says whether it has had a seat, so this is wider than need be. |
| The same | Doubt until a mover's upload ends, and when a cut ends that hid a move | "workers are still reconnecting" |
| Running seats | A task whose worker's hang-up is held behind a cut | As for an upload |
| Attempts | One more for a task that was unacknowledged while its node may have been deaf | "the coordinator's faults" |
| Being exhausted | A job's only attempt, unacknowledged for 3 s in a split. The seat stays in the base. | "unless the job has only one" |
| A well node has a count | Unknown a little sooner and longer, when a stalled gateway or relay has a paused worker | "too far behind to know" |
| Waiting seats | Leaving out a spare worker whose welcome the network holds for longer than the patience | "It runs from the worker's last frame", which was its hello |
| Patience in a blackout | Only its first 0.7 s stop the clock | After that it looks like the death of every worker. |

### Sweeps, and what is left

Seeds 0 to 2,569 passed. Of 3,336 more, three failed, each by an unknown seat that the first two rows above now allow. Then 389 seeds with `--mix hearing`
and 359 with `--mix outages` passed. Two failures were seen once each under other timings, and were not traced: a seat that was unknown 4 s after a
relay had thawed, and a relayed worker's seat that left the base 28 ms before its patience ended.

There are now 54 planted bugs, and each takes a few short seeds. The simulator is no faster. Its profile is flat and nearly all the product's, and turning off
the garbage collector gained nothing.

### The last ten guards

Ten guards could still be switched off, one at a time, with no finding. None proved needless. The general checkers must allow much after any fault, so a story may now bring a stricter
rule of its own, and a setting that stands for load. Each figure is of one survey.

| Guard | Story | Seeds that catch its removal |
| --- | --- | --- |
| The horizon | A worker leaves a connection half open, and its next gateway lags | 7 of 12 |
| A lagging gateway's seats are unknown | A worker dies just before the lag | 5 of 10 |
| Every seat is held through an outage | All nodes restart, dials are slow, and the patience is 0.1 s | 4 of 10 |
| An awaited seat is reserved | Workers move, and no seat may run twice | 7 of 10 |
| A free attempt after a cut | One attempt, and no seat may be silent | 9 of 10 |
| Workers that are counted twice | Busy workers move with no word | 9 of 10 |
| The stop for lossy networks | A stall of 4 s beside late frames | 10 of 10 |
| Waiting for unread results | One report in each entry, and workers that answer and leave | 8 of 12 |
| A starved gateway's word | It reports every 2.2 s | 7 of 10 |
| Allowing for bystanders | None. It covers 0.2 s, and the checkers count a new worker only after 0.5 s. | A story in `tests/seats` fails without it. |

### Seeds that failed

About 4,500 more seeds, and several runs of the test slice under other timings, gave 14 failures.

| Finding | At fault |
| --- | --- |
| A count was one too high after a split | The product. Each census of a backlog was allowed 5% of drift, which added up to 0.2 s in 4 s. |
| A queue waited 10 s for a worker that had long gone | The product. A relay can tell of only a short silence, so the gateway's date for it kept moving. |
| `complete` without a worker, 3 s after an outage | The product. That grace ran on while every replica was frozen. |
| A third attempt of two | The product. A worker that died while its relay was told to move passed for drained. |
| `complete` without a worker that had come back | The product. A stalled gateway read its inventory late, and never called it live, so its first wait ran out. |
| A dead worker's seat was silent | The checker. It took deaths during a freeze for an outage. |
| No count, after one node was twice cut from its workers | Not traced. |
| A living worker's seat was silent (two) | The checker. It renewed the patience of a worker that had come back and then fallen silent. |
| A spare worker was not awaited | The fault. It reset a dead worker's connection, which the checker could not know. |
| An input waited (four) | The checker. It did not know that a queue waits for awaited workers, or for a slot that an open round is waiting for. |

In the sweeps about one seed in 550 failed, and the test slice has 700. Any change of timing can still turn one red.

### Excuses cut back to their reasons

| Check | It excused | Now |
| --- | --- | --- |
| An input waits for awaited workers | A node's whole absence | Its start and its end |
| A worker that is full of late tasks is busy | While any job's seats waited | Only seats that this worker could take |
| Unknown seats after an election that followed a loss | Any number | Only those that may have no worker |

The planted bug that gives a closed connection the whole patience had needed a second finding. Half of its story's deaths were silent, and each of those excuses two unknown seats for 20 s.
With workers that all hang up, 14 seeds of 16 show its first finding, where 3 did.

The bystanders' guard showed in none of 16 seeds, since a recall is answered before any round can seal. With recalls switched off, it shows in 9.
Losing a worker's gateway along with the leader was too rare to show what a new leader inherits: 0 and 2 seeds of 16. As a fault of its own, it is 15 and 11.

### Sweeps while the cores were rebuilt

Nine of 6,460 fresh seeds failed, on builds that changed between sweeps. The last 2,550 with their own workloads and faults all passed.

| Seeds | Cause | Whose |
| --- | --- | --- |
| 1 | [A seat's other worker](patience.md#a-seats-other-worker) got no patience. | The product's, and a wrong status |
| 2 | A job's only attempt was written off in a split. | The product's |
| 1 | A task that was never acknowledged recalled no bystander, and stayed unknown until the deadline. | The product's |
| 1 | A relay that was late while it had no workers made the count unknown when it froze. | The product's |
| 1 | A node came back for a moment, which looks like a split. | A known issue |
| 2 | A vacant seat may await a spare worker, and a blackout lengthens the wait after an outage. | The checker's |
| 1 | A fleet that must answer whole had a worker too slow for its backlog. | The workload's |

Another 1,200 seeds had only elections and workers' faults, and 8 failed. Six reset a paused worker's connection, which the checker dated from its thaw. One ended a wait 12 ms early, since two clocks
had drifted. The last is left: a vote closed beside a seat whose last attempt was never acknowledged, which the checker allows only in a job with one attempt.
