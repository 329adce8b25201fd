# An independent check of the promises

**The problem.** The drill's audit was written beside the server, and the drill's fleet is synthetic. A wrong
belief could be in both. `tests/promises/` was written from the contract, the docs and the client library,
without reading the audit, `rounds/` or `gateway/`. Its workers are real `th.Worker`s in separate processes.

    make promises                              # four trials, with relays and without, then 200 failovers
    python -m tests.promises check FOLDER      # judge a kept record again
    python -m tests.promises chaos FOLDER --only mute cut_link --faults 6
    python -m tests.promises panels FOLDER --relays 2 --pythons OLD/bin/python    # workers of another release

Do not edit `src/` during a run: each restarted node loads the code as it then is.

## What is promised, and what checks it

Workers log every task, result and outcome. Five readers follow every job: two that may use any node, and one
pinned to each. Two impatient drivers submit the same keys. Each node is asked for the live count ten times a
second, and for rounds that a reader has only just had. At the end all history is read from every node.

| Promise | Check |
| --- | --- |
| 1. A receipt's round holds it, and no other; a refusal is in no seal; a seat and a worker count once | `counted_once`, `test_processes.py` |
| 1. Every result of a living worker gets an outcome | `every_result_is_answered` |
| 1. A resend gets the same outcome through any node, after a seal, a failover and 2 minutes | `test_resends.py`, with a worker written from the protocol page |
| 1. No receipt while only one disk syncs | `test_disks.py` |
| 1. A receipt outlives a close; a ticket counts for no other worker, and in no recreated job; a deleted job's open round gives receipts and cannot be read | `test_lifetimes.py` |
| 2. Past retention a round is `expired` on every node, and never missing | `test_lifetimes.py` |
| 2. No gap or repeat; seals in order; the same record and contributors everywhere; never "missing" | `same_for_all` |
| 2. The result is what was sent (`Sum`, `Stats`, `Histogram`, `Vote`, `Collect`, kept values) | `results_are_what_was_sent` |
| A key gives one round, which asks that key's input | `one_round_a_key` |
| 3. In a reader's hands by the deadline plus 1 s, on the reader's clock | `on_time` |
| 3. No shifted schedule; starts skipped only without a majority, and not replayed | `schedule_holds` |
| 3. Seals stay on time when a leader that reaches one follower has a stalled disk | `test_faults.py` |
| 3. No task runs before its round's start, though it is sent ahead | `tasks_wait_for_their_start` |
| 4. Floor, quorum and status; seats add up; no early close; a short value raises | `status_adds_up` |
| 4. Away from faults, a round closes within 0.5 s of its quorum, and holding keeps no result out for longer | `closes_at_its_quorum`, `prompt_results_are_fresh` |
| 4. Running, waiting, unknown, silent, failed and unoffered agree with what the workers saw; graces; `attempts` | `seats_are_true` |
| 4. A round whose deadline is 5 s or more loses no live worker's seat, whatever else fails | `seats_are_true`, `test_panels.py` |
| 4. No seat is unoffered beside a live worker that has let down no work like it | `seats_are_true` |
| 4. A job with one attempt never has two workers on a seat, and others have one more only for each fault | `seats_are_true` |
| 4. A vote with no period stays open while its owed seats could change the winner | `status_adds_up` |
| 4. A gateway that is cut from the leader alone keeps its seats | `test_faults.py` |
| 4. Through up to two failovers, seats that found no free worker keep waiting or go to workers that come free, lost ones stay silent, and unacknowledged ones are dealt again | `test_seats.py` |
| 4. Silent seats are offered again for the floor; a seat is owed by its second worker that moved to the gateway of its first | `test_seats.py` |
| 4. A worker that a node sends away still owes its seat; while no worker or gateway has a fault, no seat that reached a worker is silent | `test_seats.py`, `seats_are_true` |
| 5. Policy, window, share, earliest open round; each refusal's reason is true | `late_work_follows_the_policy`, `refusals_are_true` |
| 6. The count is within what was true in the 2 s before its answer; `unknown` when cut off, and never away from a fault; without a fault, no moved worker leaves it | `live_count` |
| 6. A worker that froze just before its node stopped leaves the count in 2 s | `test_seats.py` |
| 6. A front that runs answers a call for the count within 1 s | `counts_are_answered` |
| 7. A restarted replica is in the majority at once, and a rebooted one only when confirmed | `test_majority.py` |
| 7. A running replica finds rot in its log and history, and keeps its vote; with most disks empty the cluster stops and says so | `test_disks.py` |
| 7. All of the above through each fault, and every node serves again unaided | `faults.py` |
| A cancel withdraws what was queued and nothing else; a `rate` holds; a backup has every earlier seal and input | `check_queues.py`, `test_queues.py` |
| Useless workers are benched and return; death waves; slow fleets leave no growing queue | `test_bench.py`, `test_faults.py` |

The faults: a node killed, frozen, stopped or rebooted; one process killed or frozen; a node isolated, deafened or
muted; one link cut both ways or one; all links cut; a stalled, old, empty or damaged disk; a majority killed or
frozen; all rebooted; one process starved; a relay killed, stopped, frozen or starved, also while a node fails. Worker processes are killed and frozen meanwhile. A restart lasts until the new processes listen: one without
a pause first waits for the old ones' ports to close. `test_checker.py` plants 50 faults in a real record, and each must be
caught by the expected rule.

Four gaps that earlier checks found are closed by tests elsewhere:

| Gap | Held by |
| --- | --- |
| A start on an old, empty or unproven disk logs a line | `tests/replica/test_host.py`. A damaged log's line is written by the same statement, and was seen in the eighth check. |
| The time spent asking again for a disputed count | `tests/liveness/test_witnesses.py`, which fails with `DISPUTES = 20` |
| A new leader's wait for results | `tests/rounds/test_sealing.py` |
| A worker that brings a seat is not called silent before it is judged | `tests/seats/test_failovers.py` |

**Not checked here:** loss of unsynced writes (a reboot only drops the marks), full disks, differing wall clocks,
a flood of late work, five nodes, TLS, the other aggregates, floats, HTTP, tokens,
forced recovery and membership changes. Nor are `decided`, that `grace` is waited out, which round gets a new input,
tags, versions, zones, draining, isolated handlers, the limits and admission, the retention of lists and keys, the scrub
of a snapshot, or that rebalancing ends even, over nodes or a node's gateways. Nor are `after`, pausing, counts filtered by
handler, that unwanted tasks are cancelled, `explain`, the command line, or memory over more than 90 s. Nor are gateway-only nodes,
programs as workers, that a stopping node is empty within 3 s, a move that takes most of its 0.75 s, or that leadership returns to its preferred node.
Nor are that a count's age is true (it is only held to 2 s), a task's seed, `Conflict`, mismatched protocols and formats, metrics or health checks. The long runs put one fault
on the nodes at a time, and only `panels` fills its workers' slots. Promise 8 and shedding under overload are not checked. The load is under 1% of the contract's, so the native loops see only small
batches. One shard has jobs that allow a tick, but no client can see whether it ticked.

Silence is held to 2 s, where the docs say 1 s, or less for a whole node. Near a fault on a gateway or on workers, a seal may call as many seats
silent as there are workers that were moving, stopped or on a faulty node, whether or not those had its seats. Otherwise only seats that no worker saw may be silent,
up to the number of moves within 0.5 s of the round. A node that stops on SIGTERM does not count as such a fault.
A reader pinned to one node is not held to promise 3, and a worker that is changing nodes during a fault is not
required to be in the count. A node may say `unknown` within 2 s of any fault of its own, even one that left it a majority.
Starvation can excuse any finding about a count, and those about a seat's label, as well as lateness. After an outage, readers get 2 s from the nodes' return before promise 3 applies again.

## What the first check found

All runs were on one 32-core VM that other work kept at a load of 45 to 110, with 120 workers and about 3,300
results a second.

**No wrong answer.** Two aimed runs (400 faults, 3.2 million results) and four mixed runs (104 faults, 2.0 million)
had no lost receipt, double count, differing seal, wrong result or wrong status.

**Failover**, as the longest wait for a commit that a client saw, in the second aimed run (`55f309f`). Half the faults
struck the whole node and half only the replica. In 195 of 200 no reader yet had the seal that was aimed at.

| Fault | Times | Median | Worst | Worst when not starved | Median and worst with no full-size drill alongside |
| --- | --- | --- | --- | --- | --- |
| Kill | 100 | 56 ms | 471 ms | 108 ms (90 times) | 37 and 63 ms (33 times) |
| Freeze | 100 | 172 ms | 711 ms | 348 ms (76 times) | 160 and 223 ms (33 times) |

The schedule drifted by 15 ms in those 200 faults. While starved, seals were up to 1.9 s past their deadlines and starts
were skipped. The first run, at a higher load, had a worst freeze of 2.2 s.

**Broken promises.**

| Promise | What happened | Seen at | To see it |
| --- | --- | --- | --- |
| 3 | A node hears the leader, but nothing it sends arrives. Its front and gateways keep their readers and workers for about 4.5 s, and seals came up to 5.0 s past the deadline. | `dae867d` | `test_faults.py -k mute` |
| 3 | A node that restarted a second ago takes over from a frozen leader. It seals and commits on time, but readers wait for the thaw: 1.3 s past the deadline, with no starvation. | `55f309f` | Once in 200 aimed faults |
| 6 | As one link is cut or healed, a count or two leaves out workers that are still heard: 63 of 100. | `dae867d` | `chaos --only cut_link` |
| 6 | Just after a node thawed, workers that had stopped 3 s before were counted: 102 of 100. It did not recur in 8 freezes at `dae867d`. | `2d9434f` | `chaos --only freeze` |
| Benching | With a 2 s period, useless workers are benched after round 10 to 12 and still get about 20% of the seats, where their fair share is 30%. With a 0.4 s period they get under 10%. | `1411b86` | `test_bench.py -m slow` |

## The second check, at `105fcc2`

**All three long runs failed, on timing.** None had a lost receipt, double count, differing seal, wrong result or
wrong status. The 7 slow tests passed, including benching at a 2 s period and the wave of 1,000 workers with every
sample of the count exact again.

The three runs and the slow tests shared 20 cores, and for the first minute a full-size drill shared the machine.
The load passed 100, and later stayed near 55. A short control then ran alone, to tell starvation from faults. It
does not replace the others.

| Run | Faults | Results | Findings that the harness did not excuse | Excused as starved |
| --- | --- | --- | --- | --- |
| Mixed, seed 0 | 40 | 845,976 | 97 late seals, 7 living called silent, 15 too old to count | 2,889 |
| Aimed, seed 0 | 100 | 945,707 | 24 late seals, 374 shifted, 1 called silent, 1,688 too old to count, 20 not in the earliest round, 10 false reasons | 20,034 |
| Aimed, seed 1 | 100 | 935,780 | 48 late seals, 423 shifted, 4 called silent, 565 too old to count | 20,138 |
| Control, seed 2 | 40 aimed | 341,176 | 2 late seals | 0 |

| Failover | Median and worst of 100 | Of those not starved | Control, 20 times |
| --- | --- | --- | --- |
| Kill | 102 and 1,879 ms | 82 and 126 ms (64 times) | Medians 42 (node) and 37 ms (replica), worst 49 ms |
| Freeze | 197 and 2,379 ms | 186 and 672 ms (52 times) | Medians 167 and 160 ms, worst 177 ms |

| Promise | What happened | Likely cause |
| --- | --- | --- |
| 3 | In the starved minute every shard of the aimed runs fell 0.3 to 0.9 s behind its schedule, and stayed behind. The next 240 s of faults added 20 to 60 ms. The shift came out of the readers' second. | By reading: `ShardClock.heard` takes a new term's first reading outright, however long it was queued. A replica that then wins an election makes that lag the shard's. |
| 5 | Late work was judged by that lagging clock. Against the starts that workers saw, all 2,298 findings go, and one other appears: a `too_old` in the starved minute. | The same shift. For keyed rounds, the harness assumes one offset for the whole run. |
| 3 | Control: one call of one reader hung for 1.32 s of a node's 1.5 s freeze, and two seals came 1.33 and 1.08 s past their deadlines. Other readers had them on time, as did this reader for another job of that shard. It ended before the thaw. Another node had restarted 1.2 s earlier. | A false gap in the leader's history made it wait for the frozen peer. It was reproduced and fixed: see [the client's entry](client.md). In 24 aimed freezes afterwards, the latest seal came 276 ms past its deadline. |
| 3, 4, 6 | In the starved minute seals were up to 18.9 s late, starts were skipped, and counts were low or unknown. | Starvation. The meter starts after the jobs do, which may be why it did not excuse the earliest. |
| 3, 6 | Later, against the starts that workers saw: 41 late seals, and one unknown count as a stopped node returned. Nine of the seals were in the mixed run, at most 1.12 s past their deadlines, and those examined came while a node was deafened. The aimed runs' worst was 1.53 s. | All were excused as starved. Deafening leaves little of the second, and needs a run alone. |

Of the first check's findings, the muted node, the dip at a cut link, the count after a thaw, benching and the dip
while rebalancing did not recur after the starved minute. Each of those faults ran only twice in the mixed run. The control
had no seal held up for all readers by a frozen peer, but that took 200 faults to see once.

### Tests that had been changed

The simulator's narrowed checks were compared with stricter forms on seeds 0 to 207.

| Change | As strict? |
| --- | --- |
| A short page is not a missing round | Yes, in effect. The reader pages on to the last round, and an empty page fails. |
| Under a partial cut the first reader stands in | No. It exempts 4% of timed reads, and 2 seeds fail without it, one by a read 2.3 s past the deadline. It assumes that a client leaves such a node, which only this harness tests. |
| A frozen worker cannot show a shift | No, and wider than its reason: any worker's freeze or cut excuses the round. It judges 85 of 172 gaps, down from 95, and 1 seed fails without it. It sees only gaps 0.35 s too short, so never a schedule that slips later. |
| A held frame is a sign of life | No, and wider than its reason: any worker with a recent cut may be counted, even a dead one that had no frame held. It widened 15 of 2,677 counts, and no seed needed it. |
| Benching, in `tests/gateway/test_core.py` | No. The old test fails today, as a hung worker is benched after three rounds and not four. Probes and return are now tested there only for `handler_error`; `test_bench.py` still covers hung workers. |

Four planted changes to `roster.py` passed all of `test_core.py`: a hung worker is never forgiven; is never probed;
stays marked as stuck after a good result; or is struck for new tasks with none outstanding. Since `e83bcf4`, one
missed deadline and three more tasks bench a worker that is merely busy, in 0.2 s in a trial, until its next result.

## The third check, at `c3eaeb7`

**The mixed run passed, and the aimed run failed on promise 4.** Neither had a lost receipt, double count, differing
seal, wrong result, late seal, skipped start or wrong count. They ran one after the other, once each, on 26 cores of their
own, with small tests on two others. No process was starved, so nothing was excused.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 19 on processes of workers | 882,807 | 12,645 | 595 ms, as a node was deafened | None |
| Aimed | 200, of which 199 struck before any reader had the seal | 1,988,447 | 41,051 | 317 ms | 2 living called silent |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 50 and 80 ms | 59 and 80 ms | 44 and 71 ms |
| Freeze | 153 and 204 ms | 161 and 204 ms | 151 and 177 ms |

The schedule slipped by 20 to 27 ms over the 200 faults, and by 1 ms at most in the mixed run. Of the 16 slow tests, 15
passed. The resend after 2 minutes was cut off by the time allowed for the run, and passed when run afterwards.

### Seats that were never offered are sealed as silent

Twice, only a shard's leading replica was frozen, 5 ms after a round's nominal start and so just as it opened. The live count
stayed at 120 of 120. Each round sealed `short` with 17 of its 40 seats silent, and no worker
ever had a task for those 17.

| Round | Tasks from the old leader | From the new one | Fresh, owed, silent, unoffered |
| --- | --- | --- | --- |
| `target-7` 1694 | Seats 0 to 9 | 10 to 22 | 13, 10, 17, 0 |
| `target-5` 1815 | Seats 0 to 16 | 17 to 22 | 17, 6, 17, 0 |

A third round, `target-4` 944, was also short with 17 silent after a replica was killed. The check allowed it, as enough
workers had been moving. A fault on a whole node would hide the same thing.

The product is wrong: the docs say that a silent seat's worker died, froze or was cut off, and that unoffered seats go
to free workers. The old leader seems to have stopped between its asks to one gateway and the next. By reading,
`Sessions._take_over` marks every planned seat that nobody claims as silent once any gateway knows of the round, even if
all gateways have reported. Silent seats are then offered again only as far as the floor needs. The quorum's arithmetic
holds, but a healthy fleet can give a `complete` round on 23 of 40 seats:

    bench = tests.rounds.bench.Bench(fanout=40, workers=120, quorum=0.9)
    bench.submit(); bench.elect(2); bench.claim(1, range(10)); bench.run(0.3)
    bench.claim(1, range(10, 23)); bench.send(1, range(23)); bench.run(2)
    bench.seals[0]    # complete: 23 fresh, 17 silent, 0 unoffered

### Smaller findings

| Whose | What happened | To see it, and the cause |
| --- | --- | --- |
| Product or contract | A result sent 3 s after `job.delete()` returned gets a receipt, for a round that nobody can read. It does not enter a job made again under that name. | Submit with a long deadline, delete, then answer. A deleted job's open rounds run on like a closed job's. The contract is silent on deletion, so `test_lifetimes.py`, which first demanded a refusal, then took any outcome there. |
| Product | A replica that starts on a damaged or empty disk logs nothing about it. Four such faults left no line in any node's log. No page promises one. | `chaos --only damage_disk empty_disk`. Only the scrub and history log damage. |
| Harness | One damaged disk was recorded as a fault of 14 ms, where a restart takes over 1 s. That excuses less, not more. | Probably the killed node's children still held their ports: `LocalCluster.kill` waits only for the supervisor. |

### Checks that were added

`closes_at_its_quorum` and `prompt_results_are_fresh` were written before the runs and applied to their records afterwards. They
found nothing, and in the mixed run they also pass with 0.3 s in place of 0.5. The seven cases of `test_disks.py` and
`test_lifetimes.py` pass.

## The fourth check, at `0c97703`

**Both runs and all 16 slow tests passed, but a trial outside them still breaks promise 4.** They ran once each, in turn,
on 16 cores. A simulator sweep kept the other 16 full, and the machine's load reached 44. Small tests and reading of records
shared four of the 16, at a low priority. One process was held up once, for 0.1 s, and no finding was excused.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 17 on processes of workers | 892,404 | 12,751 | 585 ms, as a node was deafened | None |
| Aimed | 200, of which 196 struck before any reader had the seal | 1,974,341 | 40,701 | 314 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 52 and 93 ms | 62 and 92 ms | 45 and 93 ms |
| Freeze | 153 and 216 ms | 158 and 216 ms | 150 and 172 ms |

The schedule slipped by 22 to 29 ms over the 200 faults, and by 1 ms at most in the mixed run. The wave of 1,000 workers passed
in 17 s, beside three other tests. It was not run on four busy cores, so that failure is neither repeated nor explained.

### The third check's findings

| Finding | Now |
| --- | --- |
| A leader lost between two gateways' asks leaves silent seats | Fixed by `5380785`. It seems to have happened once: `target-3` 1727 had seats 0 to 8 from the frozen leader and 9 to 39 from the next, with none silent. |
| A deleted job's open round gives receipts | Documented. `test_lifetimes.py` demands the receipt, and `NotFound` for the seal. |
| A start on a damaged or empty disk logs nothing | Unchanged. |
| A restart is recorded as too short a fault | Unchanged: one reboot took 11 ms. That excuses less, not more. |

To look under the allowance for moving workers, each seal was compared with the tasks that workers logged. Away from faults
of workers and gateways, no seat that nobody saw was silent, and no seal had more than 2 silent seats. That became
`silent_seats_were_offered`, after the runs. It finds nothing in these records, and all three rounds in the third check's.
Around faults on whole nodes, 337 of the aimed run's seals had silent seats that no worker saw. A frozen or dead gateway takes its
seats with it, so the record cannot judge those.

### Seats that found no free worker are sealed as silent after a failover

The product is wrong. With 15 workers of one slot, start two jobs together on one shard, each with `fanout=10, quorum=1, floor=0.3`.
One round gets ten workers and the other five. Let the ten take 2 s and the five 3 s, and kill only the leading replica after 1 s.

| | The second round | Live count |
| --- | --- | --- |
| No fault | `complete`: 10 fresh, as the first round's workers come free | 15 |
| Replica killed, 2 times of 2 | `complete`: 5 fresh, 5 silent, 0 unoffered. No worker had a task for those five. | 15 |

With all tasks at 2 s, the same five seats were unoffered without the fault, and silent in both runs with it.

By reading: both rounds are planned on the same free workers, and the gateways report the seats that they cannot fill as vacant.
`Holdings.restart` does not repeat that to a new leader. The round is not `untold`, so `Sessions._take_over` marks its planned
and unclaimed seats as silent, and they are offered again only for the floor. It needs a fleet that is out of slots, which
the long runs never have. No test here holds it yet.

A second way, seen only on the gateway's bench: a gateway reports a round as `untold` to one new leader, and not to the next.
Losing that leader before it offers the seats again should bring back the third check's finding.

### Tests that had been changed

No test lost strictness between `c3eaeb7` and `0c97703`. Slow cases returned to the default run, and the tests of a
hurry also check its start. Two faults of the harness were found in `test_lifetimes.py` and mended:

| Fault | Mended by |
| --- | --- |
| The test of tickets timed out in 3 runs of 10, waiting for a task. The hand-driven worker read only a frame's first ticket, and two jobs' tasks can share a frame. | Reading them all. It then passed 20 of 20, four of them with a shared frame. |
| It took `unknown` or `cancelled` for a refusal of another worker's ticket. | Demanding `not_offered`. |

## The fifth check, at `8739cf2`

**Both runs passed.** They ran once each on 16 cores, while a simulator sweep kept the other 16 full. The load was 17 to 27.
Processes were held up six times, for 0.17 s at most, and no finding was excused. `silent_seats_were_offered` was applied
to the records afterwards and found nothing. The slow tests were not run. `67be93e`, which answers the fourth check's
finding, came later and is not covered.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 21 on processes of workers | 861,855 | 12,340 | 507 ms, as a node was deafened | None |
| Aimed | 200, of which 197 struck before any reader had the seal | 2,008,752 | 41,439 | 379 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 52 and 88 ms | 61 and 85 ms | 46 and 88 ms |
| Freeze | 152 and 247 ms | 156 and 247 ms | 151 and 189 ms |

The schedule slipped by 26 to 32 ms over the 200 faults.

### How long a count takes

A front now asks again, 0.2 s later, when replicas disagree. The 19,080 answers took a median of 2 ms, and the oldest
gave its age as 1.4 s. The 86 that took 0.2 to 0.98 s were all asked of a node or front that was frozen or down. Otherwise
the slowest took 125 ms, so **no call to a running node asked again**, though 15 faults cut links. Simulator seeds 5266, 5862
and 13806 do, and answer in 0.21 to 0.32 s. Judged from its arrival, no answer in the runs or those seeds breaks promise 6.

### Gaps in the tests

`8739cf2` loosened no test, and its four new seeds fail on its parent. None of these gaps hid a fault here.

| Gap | To see it |
| --- | --- |
| `live_count` counts its 2 s back from the question, where a client would count from the answer. A slow answer may be 3 s old and pass. The simulator's check does the same. | By reading. Setting `asked` to `at` in each `live` row gives the stricter form used above. |
| A count call that takes over 1 s is dropped from the record, so a front that hung would pass. | Look for gaps between a node's `live` rows. All 99 here began with that node or its front frozen or down. |
| No direct test bounds the time spent asking again. | `test_witnesses.py` passes with `DISPUTES = 20`, which is a wait of 4 s. |
| No direct test holds a new leader's shorter wait for claims. Seed 10737 does, until some timing changes. | `test_sessions.py` passes with `OVERDUE_S` back at 0.5. |

That wait was first made longer because starved gateways claimed their seats late, in [the storm with TLS](speed.md).
This load is too small to show whether 0.35 s is enough there.

## The sixth check, at `43671d1`

**Both runs passed, and the fourth check's two findings are fixed. The fix, `67be93e`, brings a smaller fault in promise 4.**
The runs were made once each on 16 cores. A simulator sweep filled the other 16 for the first 8 minutes, then the default
tests ran there for 4, and they were idle for the last 6. The load reached 30. No process was held up, and no finding was
excused. The slow tests were not run.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 20 on processes of workers | 890,903 | 12,755 | 541 ms, as a node was deafened | None |
| Aimed | 200, of which 197 struck before any reader had the seal | 1,966,096 | 40,587 | 334 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 50 and 93 ms | 61 and 80 ms | 43 and 93 ms |
| Freeze | 150 and 200 ms | 156 and 200 ms | 149 and 165 ms |

The schedule slipped by 22 to 25 ms over the 200 faults. These runs never fill a worker's slots, so only the trials below
test the fix for vacant seats.

| The fourth check's finding | Now |
| --- | --- |
| Seats that found no free worker are silent after a failover | Fixed. With the replica killed, the second round had 10 fresh and none silent, 2 times of 2. |
| A round is `untold` to one new leader, and not to the next | Fixed. On the gateway's bench both hear of it. |
| A restart is recorded as too short a fault | Unchanged, and the harness's fault: one reboot took 14 ms. |

### After a failover, a lost worker's seat can be sealed as unoffered

The product is wrong. Start the fourth check's two jobs on 15 workers of one slot. Let the first round's ten take 1 s, so that
five of them get the second round's vacant seats and hang there. Let the other five take 5 s. Stop the ten after 3 s, and kill
only the leading replica 0.7 s later. A worker had a task for every seat.

| The second round | Fresh | Silent | Unoffered |
| --- | --- | --- | --- |
| No kill | 5 | 5 | 0 |
| Killed, with the gateway from before `67be93e`, 3 runs | 5 | 5 | 0 |
| Killed, 3 runs | 5 | 2, 2, 4 | 3, 3, 1 |

By reading: a gateway forgets a vacant seat only if it is itself asked for that seat again. If another gateway filled it, the
first still tells each new leader that it is vacant. A living holder's claim overrides that, but a lost one's does not.
Status, quorum and result were right, as neither state is in the base. The seal blames a lack of workers for a loss of them.
No test holds it yet.

One seal of the aimed run, `refuse` 1808, also called a seat unoffered that workers had. The fault then was on another shard. The seat
had been offered again to a worker that had just moved, and already held another in that round. That is the likely cause,
as the leader marks a second seat as unoffered.

### Tests that had been changed

None lost strictness. The test of tickets passed 6 of 6, and fails when the gateway refuses with `too_old`, which it used to
accept. Both tests that `67be93e` added or changed fail on the gateway from before it. Three planted changes pass all of
`tests/gateway/test_core.py`: a vacant seat is remembered when asked for again; it is remembered after its round's seal; and
`untold` goes in every report.

## The seventh check, at `ee29562`

**It was stopped part-way, and a trial broke promise 4.** It has no figures for results, seals or failover.

| Part | Outcome |
| --- | --- |
| Mixed run, unfinished | 6,296 counts, and no finding |
| Tests changed since `43671d1` | None lost strictness |
| A seat's second worker moves to the gateway of its frozen first worker | 3 runs of 3 sealed `complete` on 5 fresh, where the quorum should have been 6 |

The gateway spoke for the living one of a seat's two workers only in rounds that it had itself been asked for again. So when the first
worker's connection closed, it called the seat silent. By reading, a second ask also made it forget a living holder, and a worker
that had just moved in was silent for a moment. `3ddcc4f` is the fix for all three.

## The eighth check, at `d81055c`

**Both runs and all 395 slow tests passed, and the seventh check's finding is fixed. Trials outside them still break promise 4,
even by rebalancing alone.** The runs and the slow tests were made once each, in turn, on 16 cores. A simulator sweep had the other 16
at first. Short trials shared the aimed run's cores for its last 3 minutes, and reading of records shared the slow tests'.
No process was held up, so no finding was excused.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 19 on processes of workers | 838,460 | 11,994 | 584 ms, as a node was isolated | None |
| Aimed | 200, of which 187 struck before any reader had the seal | 1,813,000 | 37,236 | 285 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 30 and 54 ms | 32 and 54 ms | 25 and 34 ms |
| Freeze | 143 and 193 ms | 144 and 193 ms | 143 and 152 ms |

The schedule slipped by 9 to 11 ms over the 200 faults. The mixed run drew no fault on a front alone, and no old disk with a reboot.

| Read from the records | |
| --- | --- |
| 408 of 18,043 counts were `unknown` | Each came from an isolated or deafened node, or during an outage, or at most 0.55 s after one. The aimed run had none. |
| 106 calls for the count timed out | Each was to a node that was frozen or down. |
| Seals that an outage had held up | Readers had them at most 0.19 s after it ended, where the check allows 2 s. |
| Restarts without a pause | Recorded as 0.53 to 0.72 s. None is too short any more. |
| Starts on a bad disk | Both damaged logs left a warning, as did the empty and old disks. No node logged an error. |

### A worker that is sent away has its seat sealed as silent

The product is wrong, and was at `ee29562` too. A node that stops or rebalances tells a worker to move. The worker stays in the
live count, but its seats are silent from the close of one connection until its claim on the next. That lowers the quorum, and
a round that was waiting for it seals at once.

Take 90 workers of the library and 30 keyed rounds, each with `fanout=90, quorum=1` and one task of 10 s. Each row ran once, and every count was 90.

| Meanwhile | `complete` on 90 | `complete` on 89, with 1 silent | Results refused as `other_question` |
| --- | --- | --- | --- |
| Nothing | 30 | 0 | 0 |
| A node stops on SIGTERM | 20 | 10 | 10 |
| Workers spread to a node that has returned | 24 | 6 | 6 |

Three runs with 30 workers and a stopping node sealed 9 of 30 rounds so. To see it:

    pytest tests/promises/test_seats.py -k sends_away    # on the source of d81055c

The long runs have it too, under their allowance for moving workers. More than 2 s from any fault, 22 seals had a silent seat, and in each
a worker of that round connected again within 0.1 s of the seal. Nine were `complete` only because that seat was out of the base.

The docs do say that a worker whose connection closes is silent at once. But the contract's base has every seat that a live worker
owes, and the docs also say that a silent seat's worker died, froze or was cut off, and that a moved worker keeps its tasks and
results. By reading, `Door.in_transit` keeps a moved worker in the count for 0.75 s, and nothing does the same for its seats.
No receipt or result was wrong.

### Trials of the two fixes

Each ran on real processes, once on each commit unless its row says otherwise.

| Trial | `ee29562` | `d81055c` |
| --- | --- | --- |
| The seventh check's, now in `test_seats.py`, with and without a failover, 3 runs each | Fails | Passes |
| The same with the leader killed during the move, after it, or before and after; with it frozen; with six moves; with the mover's node killed; with the mover silent for 1.5 s | All 7 fail | All pass |
| The first worker thaws, and the mover dies or gives up the seat | Both fail | Both pass |
| Both die; both answer; the first moves to the second; the first's gateway is killed; the second moves to a third gateway, with or without a late close | All 6 pass | All pass |
| The first thaws. The second moves twice between the other two gateways, closes its old connection 0.2 s late, and dies | Fails | **Fails:** `complete` on 5, where the quorum should be 6 |
| A leader that is cut from one follower has its disk stalled for 4 s, 2 runs | Seals up to 4.0 s past the deadline | 0.48 s at most |

The failure that remains is the [known limit](silent-or-unoffered.md) that a third gateway in a seat displaces the first. No test holds it.
The last trial is now in `test_faults.py`, where it failed 3 runs of 3 on `ee29562` and passed 3 of 3 here.

### Tests that had been changed

None lost strictness between `ee29562` and `d81055c`. Of the six cases that `3ddcc4f` and `69ba2b2` added, five fail on the source
of `ee29562`. The sixth, that a refused second seat is vacant, guards the fix itself: it fails when the gateway does not release that seat.

One part of `3ddcc4f` has no test. With `Holdings.add` claiming `SILENT` again for a worker that is not yet live, the default
tests of `tests/gateway`, `tests/rounds` and `tests/sim` all pass.

## The ninth check, at `46331f7`

**Both runs and all 493 slow tests passed, and the eighth check's two findings are fixed. The fix, `d92217b`, exposes a small fault in promise 6.**
The runs and the slow tests were made once each, in turn, on 16 cores. A simulator sweep had the other 16 for most of the runs. Trials shared
six of the runs' cores for the first 10 minutes, and reading of records shared the slow tests'. One process was held up once, for 0.12 s,
and no finding was excused.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 16 on processes of workers | 869,695 | 12,453 | 587 ms, as a node was isolated | None |
| Aimed | 200, of which 189 struck before any reader had the seal | 1,868,775 | 38,442 | 297 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 38 and 70 ms | 46 and 70 ms | 34 and 44 ms |
| Freeze | 147 and 188 ms | 164 and 188 ms | 145 and 169 ms |

The schedule slipped by 16 to 20 ms over the 200 faults. Three of the four medians are 9 to 20 ms over the eighth check's, so both sources then had 40 aimed
faults, side by side. Both passed, and neither was the slower: a killed node took 52 ms at `5672bf7` and 47 ms here, and a frozen one 157 and 150 ms.

### A frozen worker on a stopping node is counted for over 2 s

The product is wrong. Put 15 workers on one node and freeze three. Send the node SIGTERM 0.7 s later, before it suspects them, and let the other twelve move.

| Source | The last call for the count that still had them, after their last frame |
| --- | --- |
| `5672bf7`, 8 runs | 1.35 to 1.49 s |
| `46331f7`, 7 runs | 1.61 to 2.22 s, and over 2 s in 5 |
| The same, with `Door.in_transit` leaving out every expired entry, 8 runs | 1.06 s at most |

An eighth run at `46331f7` ended early, on a mistake in the trial. It was first seen with workers of the library, at 2.03 s, in one of five gaps from 0.4 to 0.7 s.
Another trial, in which all 40 workers froze in turn, showed 1.67 s at most in 5 runs. It could not tell which of them were counted.
The test that holds it failed 5 runs of 6 at `46331f7`, and none of 5 with that change:

    pytest tests/promises/test_seats.py -k froze_just --runxfail

`Door._transit` is in the order of closing, but each entry lapses 0.75 s after its worker's last frame, and only the head is looked at. On the gateway's bench a frozen
worker stays in the census for 1.5 s, behind one that was heard later. `LiveCount` assumes 1 s at most, and keeps a gateway's last census for 0.75 s more.
The bench shows the same on `5672bf7`, but there a stopping gateway left as soon as it was empty. Seats lapse by their own times, so only the count is wrong.

### The eighth check's findings

Each trial ran once on each commit, unless its row says otherwise. `5672bf7` has the source of `d81055c`.

| Trial | Before | `46331f7` |
| --- | --- | --- |
| Rounds `complete` without a worker that was sent away, of 30: a node stops; workers spread to one that returned | 10; 6 | 0; 0 |
| The same with 30 workers and a stopping node, 3 runs of 10 rounds | 9 | 0 |
| New: the leader's node stops; a gateway stops and the leader is killed; each node restarts in turn | 8; 9; 30 | 0; 0; 0 |
| A third gateway in a seat, and the 15 other trials of a seat with two workers | 1 fails | All pass |
| A leader that is cut from one follower has its disk stalled, 2 runs | 0.48 s past the deadline | 0.49 s |
| In the long runs, seals with a silent seat more than 2 s from any fault | 22 | 0 |

So the allowance for moving workers was narrowed, after the runs. `moved_workers_owe_their_seats` finds 85 and 190 seals in the eighth check's
two records, and none in these. It and `silent_seats_were_offered` now also apply while a node stops on SIGTERM. Judged again, both records pass.

### Tests that had been changed

None lost strictness between `5672bf7` and `46331f7`.

| Change | As strict? |
| --- | --- |
| The mover's thread stops before its node is told to | Yes. It stopped only a moment later before, and the assertion is the same. The test fails on the old source, with 9 fresh and 1 silent. |
| The simulator's `Mover` need not owe a second seat in a round | Its reason holds, and only the new seeds use it. In seeds 0 to 199 it excuses 178 of 10,468 tasks, and 8 seeds fail without it. All pass if it needs the first seat to have been answered, as in 175 of those. |

Of the 36 new or changed cases in the default run, 22 fail on the old source. The test of `Sockets.watch` does so only because that method is new. The 14 that pass are
12 of the 24 orders in which four gateways let go, and two guards of the fix: a suspected worker owes nothing, and one that comes back keeps its seat.

The simulator's `--moving` seeds have no stopping node, which the fault above needs. With `Holdings.add` claiming `SILENT`
in place of `LEFT`, the default tests of `tests/gateway`, `tests/rounds` and `tests/sim` still all pass, as do the slow moving seeds.

## The tenth check, at `49d6f7a`

**Both runs and all 494 slow tests passed, and the ninth check's finding is fixed. No promise was found broken.**
The runs and the slow tests were made once each, in turn, on 16 cores. A simulator sweep and other tests had the other 16. Trials shared
the mixed run's cores, and reading of records shared the first minute of the aimed run and of the slow tests. No process was held up,
so no finding was excused.

| Run, seed 0 | Faults | Results | Seals | Latest seal, past its deadline | Findings |
| --- | --- | --- | --- | --- | --- |
| Mixed | 40, and 22 on processes of workers | 894,410 | 12,820 | 408 ms, as a link was cut one way | None |
| Aimed | 200, of which 192 struck before any reader had the seal | 1,892,420 | 38,861 | 291 ms | None |

| Failover | Median and worst of 100 | Whole node, 50 times | Replica alone, 50 times |
| --- | --- | --- | --- |
| Kill | 38 and 87 ms | 45 and 87 ms | 33 and 44 ms |
| Freeze | 147 and 199 ms | 162 and 199 ms | 143 and 157 ms |

The schedule slipped by 16 to 19 ms over the 200 faults. No seal had a silent seat more than 2 s from a fault, and no node logged an error.
The mixed run drew no fault on a front alone.

### The ninth check's finding

`9270631` lets each moved worker lapse at its own time. The frozen mover's test passed 6 runs of 6, and once more among the slow tests.
Two trials were also made once on each source. The first is that test with the count asked for every 20 ms, and with SIGTERM at six gaps
from 0.2 to 0.9 s after the freeze, to the catalog's leader and to a follower.

| After a frozen worker's last frame | `f518f3f` | `49d6f7a` |
| --- | --- | --- |
| The last call for the count that still had it, 12 cases on real processes | 0.95 to 2.19 s, and over 2 s in 2 | 0.87 to 1.18 s |
| The last census that still had it once it was sent away, 300 random stops on the gateway's bench | 1.49 s at most | 0.74 s at most |

In neither trial did a well worker drop out early.

### Tests that had been changed

None lost strictness between `f518f3f` and `49d6f7a`. The frozen mover's test only lost its mark as an expected failure.

| Planted in the source | Of the 97 cases in `tests/gateway/test_core.py` |
| --- | --- |
| The old `Door` | One of the two new cases of a frozen worker fails. The other has the two workers swapped. |
| `Holdings.add` claims `SILENT` in place of `LEFT` | The new test of a worker that brings a seat fails. |
| `Door.in_transit` keeps nobody | 5 fail. |
| A worker that is sent away twice within 0.75 s keeps its first time | All pass. The source keeps the later time, which is right. |

## The eleventh check, from `4698cc4`

This was the first check of the rewritten seats, of relays, and of promises 3, 4, 7 and 8 in their stricter form. A model that
had written none of that code made it. It also made the fixes below, so those have had no independent reader.

| Promised | Where | How it was tried |
| --- | --- | --- |
| 1, 2. Counted once; one seal for all | [Concepts](../docs/concepts.md#the-promises) | Every task, result and outcome against every node's seals and contributors |
| 3. On time; sheds only new work; inputs wait for slots | Concepts, [overload](../docs/contributing/overload.md) | A job with a 1 s deadline, timed while there was a majority and at most one node was starved |
| 4. A seat leaves the base only on evidence about workers | [Seats](../docs/seats.md) | No worker dies, so no seat may be silent or unoffered |
| 5. Late work | Concepts | `tests.promises chaos`, and a job that carries late work |
| 6. The live count | Concepts | Never above the fleet, and exact from 4 s after a fault; `chaos` holds it to 2 s |
| 7. Faults cost only time | Concepts, [relays](../docs/relay.md#when-something-fails) | All of these through each fault |
| 8. One job spoils no other | Concepts | A small periodic job beside 500 backlogs, 1 MB inputs and a costly seal |
| A key has one round until a retry or a new version; one version a round; `attempts` | [Client](../docs/client.md#keys) | Four drivers sending the same 60 keys; a fleet replaced in mid-file; an input that ends its workers |
| Every stated size works | [Limits](../docs/concepts.md#limits) | 1 MiB to 256 workers, a `Collect` of 64 MiB, 65,000 seats, deadlines of 10 ms and a day |

Large values, keys, versions and the poison input were tried while the shard's leader was killed and frozen, with a relay and without.

**The aimed runs** had 85 real workers, 25 of them with one or two slots, and nine jobs. Eight jobs had deadlines of 30 or 40 s,
and six of those had `quorum=1`. Two workers in five were slow. Three jobs needed every matching worker. In half the runs, five
relays carried 65 of the workers. The faults came 2 to 5 s apart: one, two or all nodes killed or frozen; all gateways or all replicas
killed or frozen; rolling restarts; cuts; stalled and empty disks; processes stopped 85% of the time; and relays killed, frozen
and stopped. Other work kept the machine's load at 15 to 70. The script was not kept. Its rule for seats is in
`tests/faults/test_slow_voters.py`, whose slow test fails at `4698cc4`.

Ten runs had 122 faults and 248,570 results. **None lost a receipt, counted twice, or gave a differing seal or a wrong sum.**
Keys, versions and `attempts` held. Promise 4 did not. Each of these sealed a round as `complete` without a live worker:

| What happened | Seen | Fixed in |
| --- | --- | --- |
| A thawed gateway read its workers' last beats, and gave them tasks before it read that they had hung up. | 2 of 3, and 9 of 10 | `3887f85` |
| A frozen relay's unacknowledged tasks were taken back only when its link closed, 10 s later. | 40 of 60 | `3887f85` |
| A seat that had waited at a lost gateway was dealt again at once. Its first worker came back with it, so one seat used up two workers, and the last seat found none. | 9 of 10 | `3887f85` |
| The same, for a task that was taken back but had arrived. The fix above made this common. | 24 of 25 | `6bfcaed` |
| Workers that were moving were not awaited, because seats still in a grace were subtracted from them. | 8 of 10 | `6bfcaed` |
| With no fault, a process of 300 workers paused for 0.22 s every 7 s, as a garbage collection does. Rounds with two minutes to spare lost their seats. | 17 of 20, in 3 runs of 3 | `6bfcaed` |
| Tasks of 1 MiB were in a frozen gateway's own buffers when their workers left. | 243 of 256 | `fb6bef6` |
| A stopping relay sent a worker away while its task was on the link. | 1 seat of 30 | `c8e3a63` |

Most of these lose a task before any worker has it. A check that asks only whether seats *held by workers* stay in the base
cannot see that. They also need a long deadline or a fleet with no worker to spare, or else a grace excuses them or a spare hides them.

| Way to mend a lost task | Why, or why not |
| --- | --- |
| Deal every silent seat again | Not built. In a death wave it would add a task's time to rounds that can do without those seats. |
| Doubt every task sent since its worker was last heard | Not built, for the same reason. A thawed gateway has also just heard its workers. |
| **Take back only what the gateway has its own reason to doubt** | Chosen: its stall, its backlog, or a relay's missing acknowledgement. |

Two guesses about backlogs failed. Looking only at connections that had one when they closed still left 12 seats silent, because a
failed write emptied the backlog first. Remembering those from the start of the stall left 11, probably because the freeze usually
strikes while backlogs are being written. A backlog now stays until its connection closes.

**Still open.** A seat that waits at a gateway which is then lost has used an attempt. After three such losses it cannot be dealt
again, so it is unknown until the deadline, and holds up its job's later seals until then. The round is honestly `partial`, and `map`
asks again. It happened to 26 rounds, all in jobs that needed every one of a few busy workers.

### Tests that had been replaced

| Replaced | As strict? |
| --- | --- |
| `tests/rounds/test_sessions.py`, and the seat tests of `tests/gateway/test_core.py` | No. Nothing on the cores still held that a seat is owed until the last of several gateways lets go, that a new route deals lost seats again, that a failover keeps silent and unoffered apart, or that a returning worker owes at every moment. `tests/seats/test_failovers.py` does. |
| `tests/rounds/test_zones.py` | No. 70 zones reach no limit. It now has 300, and 240 of them on one gateway. |
| `tests/replica/test_keys.py` | No. It was deleted, and nothing counted trips to the disk. It is back. |
| Stuck threads and slots | Stricter about slots, but it no longer checked `task.cancelled`. It does again. |
| Dialects of files | Yes, for the new rule that no guess changes a cell. Three forms had dropped out, and are back. |
| Seats that found no worker; busy workers in `explain` | Yes, with `waiting` for `unoffered`. |
| Shedding in `test_archive.py`; `round_full`; the result's room; late bytes | Yes, for the new limits. |
| `window=8` in the backup under load | Yes. That was the default in 0.1.0. |

Five faults were planted in the seat table, the key lookup and the wipe, and the restored or new tests caught each.

### The wipe of SQLite's unused bytes

| Risk | Result |
| --- | --- |
| A crash between writes, or half way through one | No damage. Copies of the files taken at every 25th write reopen, finish the wipe and pass SQLite's integrity check. Power loss was not tried. |
| Pages still in the WAL; another reader | The WAL is emptied first, and the file's lock keeps other processes out. A checkpoint that reported "busy" was ignored, and is now an error. |
| Rotten page headers | No wrong answer in 6 seeds. |
| The page at 1 GiB that SQLite skips | By arithmetic it is not a pointer map, so the maps do not shift. |
| A file that was rebuilt with another page size, or without pointer maps | The wipe misread it and left deleted text, and could have zeroed live bytes. Such a file is now copied into a new one. |

## The twelfth check, at `00e8c61` and `d3072d8`

It repeated the eleventh after the last fixes, at a load of about 6. `d3072d8` adds the fix that the first half called for.

| Run | Commit | Faults | Results | Found |
| --- | --- | --- | --- | --- |
| Aimed, direct | `00e8c61` | 15 | 28,810 | 2 rounds `partial`, with a seat unknown until the deadline |
| Aimed, with relays | `00e8c61` | 16 | 33,664 | 1 such round |
| `tests.promises chaos --faults 11 --seed 12` | `00e8c61` | 11 | 278,783 | Nothing. The latest seal came 493 ms past its deadline. |
| Sizes, keys, versions and poison, direct and with a relay | `00e8c61` | Leaders killed and frozen | | Nothing |
| Aimed, direct | `d3072d8` | 10 | 18,517 | 5 such rounds, and **3 wrongly `complete`** |
| Aimed, with relays | `d3072d8` | 10 | 19,501 | Nothing |

No run lost a receipt, counted twice, or gave a differing seal or a wrong sum.

Ten scripted cases ran too: slow voters through two killed nodes and through a frozen majority, 500 backlogs, a busy judge, large
inputs, a costly seal, a wrong clock, a poison input, mixed versions and a large `Collect`. Nine held at `00e8c61`. Under the backlogs
the live count fell to 598 of 630, probably in the workers' own pauses of 0.2 s. A direct worker now stays in the count through 0.5 s
of silence. All ten held at `d3072d8`, and the backlogs held in three runs of three with that fix.

**Promise 4 was still broken in one way.** Three rounds were `complete` on 9 of 10 or 24 of 25 with one seat silent, though no worker died.
Each needed every one of a few busy workers, and stayed open for 35 s through five to eight faults, two of them losses of the majority.
In each, the seat had gone only to workers that had already answered, whose results were refused as `second_seat`. The likely cause is that
such a seat, once out of attempts, reads as offered again when the gateway that gave it back is lost or an old report returns.
The joined bench later gave the same false label that way: the gateway that first offered the seat still said so to a new leader.
The leader now tells that gateway to forget the offer (`FillSeats.void`), with a test. The recorded run was not repeated after that.

The test of a task that was lost with its connection became two in `e2988f1`. Together they are as strict: one still requires the seat
to go silent, and the other requires a task that was just sent to be dealt again.

## The thirteenth check, at `62b6c90` and `f716889`

Seats had been rewritten around inventories, numbered attempts and one grace. The machine's load was 16 to 75 on 32 cores.

The checker gained relays, votes, values of 300 KB, workers of other releases and the `panels` trial. In that trial no worker stops, slots are
scarce, and the same two workers in five are slow. They miss every deadline of a hasty job, and long rounds hang on them. Against the
nodes of `cf1cad2` it found a vote that was `complete` with 8 seats unoffered, within six faults.

| Run | Commit | Faults | Results | Found, apart from what starvation explains |
| --- | --- | --- | --- | --- |
| `panels`, direct | `62b6c90` | 24 | 8,362 | An unknown count |
| `panels`, relays, two runs | `62b6c90` | 46 | 15,819 | Nothing |
| `panels`, workers of `50255a9` and `cf1cad2`, the latter through a relay | `62b6c90` | 34 | 10,547 | Nothing |
| `chaos`, direct | `62b6c90` | 24 | 532,534 | **3 rounds `complete` without a live worker's seat**; an unknown count |
| `chaos`, relays | `62b6c90` | 20 | 524,802 | Nothing |
| Outages of 2.5 and 6 s under a deadline of 5 s, direct and relayed | `62b6c90` | 16 | 10,351 | Nothing |
| Relays, gateways or nodes running as little as 1% of the time, direct and relayed | `62b6c90` | 28 | 32,201 | Starts were shed while every gateway was starved |
| A node's fault overlapping a relay's or another node's gateway's | `62b6c90` | 88 | 37,374 | An unknown count |
| `panels`, relays | `f716889` | 34 | 10,365 | Nothing |
| `failover`, relays | `f716889` | 40 | 441,352 | Nothing |
| `chaos --only terminate` | `f716889` | 10 | 363,191 | Nothing |
| `chaos`, relays, workers of both releases | `f716889` | 24 | 552,717 | An unknown count |

No run lost a receipt, counted twice, or gave a differing seal or a wrong result. Of the findings that starvation explains, the worst were
six seals up to 1.18 s past their deadlines. Two unrelated clusters waited for cores in the same second.

### Healthy nodes send workers to a node that has just stopped

Take 150 direct workers and a job with `fanout=150`, `quorum=1`, `deadline=2` and `every=0.1`, whose tasks take 0.5 to 0.7 s. Stop each node in
turn with SIGTERM, six times in all. At `f716889`, **39 of 621 rounds were `complete` with a live worker's seat silent**, each 1.3 to 2.8 s after a
signal, and none while the machine was starved. At `cf1cad2` none of 633 was.

Those workers were not on the stopping node. Once it has emptied, the others take it for the emptiest node and rebalance towards it. The
worker's dial is refused, and it then pauses for up to 0.6 s, since the move counted as its first failure. Its grace under this deadline is
0.2 s, where a worker that was sent away used to have 1.5 s. The table of graces allows that, but the coordinator alone caused the absence, so
the checker still reports it.

### A worker whose own connection breaks while a node is frozen

Freeze one node, and wait until its workers have left. Start 20 rounds with `quorum=1` and `deadline=60`, each of which hangs on another
slow worker, and reset every worker's connection, as a proxy might. **In four runs, 8, 7, 8 and 3 of the 20 were `complete` with that worker's seat
silent**, 0.8 to 1.6 s after the reset. With no node frozen, none was.

Such a worker has 0.75 s (`RECONNECT_S`), and half of them dial the frozen node, which holds them for 0.9 s (`FIRST_PATIENCE_S`). The assertion in
`timers.py` for this way back is the only one that assumes a healthy node. No trial here resets a worker's connection.

### A frozen gateway makes every node's count unknown

From about 1.3 s to 2.0 s after one gateway process freezes, all three nodes say `unknown`, though they have a majority. The count treats the
gateway as behind until its workers have turned up elsewhere. Twice in one run, and once in another, a healthy node also said so within a second
of a frozen node waking. [The rule was replaced](live-count.md#when-a-worker-stops-counting). No count was wrong. The checker allows `unknown` only on the faulty node, or while a
starved gateway or relay, or a relay that has just thawed, is behind. So it reports this, and `make promises` fails when it draws that fault.

### Tests and rules that were changed

- The test that lost seats stay silent failed, and the test was wrong. Its workers never acknowledged their tasks, so their seats were dealt
  again and waited for live workers, which keeps them in the base. They now acknowledge, and the assertion is unchanged. A new test requires
  that unacknowledged seats are all answered by other workers.
- Three rules were widened to the contract. A seat may have one more worker for each fault in its round, unless the job has one attempt. Such a
  job's round may close as exhausted with unknown seats. A vote may stay open past its quorum until it is decided.

Three tests failed at their start, because another program had a node's port. A new cluster waits for all of its nodes, so one taken port
also explains four scripted cases that found no leader before their first fault. Taking a port on purpose gave the same message, and 40 further starts
each took under 5 s.

## The fourteenth check, at `dcb36c8` and `08ec5da`

The checker gained two trials. `queues` has throttled and cancelled jobs, and inputs of 900 KB that pile up behind a slow one. Its backups are taken
through faults, and then restored. `extremes` has inputs and values of 1 MiB, 65,000 seats, and deadlines of 10 ms and a day. `dealing` is an aimed run, described below.
The new faults are a killed or frozen porter, a starved node, every gateway lost at once, all nodes killed or stopped in turn, and workers'
own connections broken beside a frozen node. The machine's load was 3 to 235 on 32 cores.

| Run | Commit | Faults | Results | Found, apart from what starvation explains |
| --- | --- | --- | --- | --- |
| `chaos`, direct and relayed | `dcb36c8` | 72 | 1,572,644 | Nothing |
| `panels`, direct twice and relayed | `dcb36c8` | 100 | 30,895 | Nothing |
| `queues`, direct and relayed | `dcb36c8` | 84 | 81,526 | Nothing, with 17,143 inputs cancelled and 9 backups restored |
| `extremes`, direct and relayed | `dcb36c8` | 84 | 31,275 | A round `partial` on 35 of 40, though no worker stopped |
| `failover` | `dcb36c8` | 40 | 402,485 | Nothing. The longest took 257 ms. |
| `dealing`, direct, five runs | `dcb36c8` | 54 | 4,720 | **7 of 108 rounds wrongly `complete`**; one count of 10 where 11 were heard |
| `dealing`, relayed | `dcb36c8` | 11 | 983 | In two rounds a seat ran on too many workers, since some had already had one |
| `chaos`, `panels` and `queues` | `08ec5da` | 55 | 388,151 | A round with unknown seats and no cause |
| `dealing`, direct, three runs | `08ec5da` | 27 | 2,400 | **1 of 54 rounds wrongly `complete`** |

No run lost a receipt, counted twice, or gave a differing seal or a wrong result. In the last `chaos` run, 17 rounds with deadlines of 1 or 2 s lost
up to three held seats during one frozen node. Workers were starved then, so those are not judged. In an earlier run, both healthy nodes gave no count for 0.45 s
while the third was deaf. Sixteen more such faults did not repeat that.

### Still open: seats that no worker had are sealed as silent

A round has an input of 1 MiB, `quorum=1`, and a seat for each of 40 workers. Two nodes freeze within 40 ms of its submit, and thaw 4 s apart.
That is the `input` job of `extremes` under the fault `freeze_majority`. `python -m tests.promises dealing DIR --faults 9` aims it, and finds it in about one run in three.

1. Some workers have their tasks, but the acknowledgements are in a frozen gateway. Other tasks never leave it.
2. Once the majority is back, seats of the first kind are dealt again. Their first workers return within 2 s, which is inside the grace.
3. One result of each pair is refused as `seat_taken`. Every worker has now had a seat, so the seats whose tasks never left find none.
4. Those seats become `silent`, and the round is `complete` on 35 to 39 of 40, though every worker lives.

The steps are read from the workers' logs, and not from the leader. The first seven came at a load of over 100, and the last at 30 to 70. Workers waited for a core for about 0.2 s at a time,
and no worker ever had those seats. With `floor=1` such a round would be `short`. Smaller inputs and fleets with workers to spare were not aimed at.

### Rules that were changed

- **Stricter.** Any starved process used to excuse a seat outside the base, though promise 4 allows only evidence about workers. Now only a starved process
  of workers does. That still excused six of the seven rounds above, so they were judged by a rule that excuses no silent seat that no worker had.
- **Looser.** Four runs reported starts that were skipped while every gateway was frozen or within 5 s after, which [overload](../docs/contributing/overload.md) allows.
  The table leaves those out, and the checker now allows them.
  A cancelled round may seal early, and its key may run again. A submit may be refused as `Overloaded` without a majority, or on a starved machine.

## The fifteenth check, of 0.9.0

[tools/record](../tools/record/README.md) gained loads and checks for stored values, following jobs, several seats, weights, continuous backups, and workers and relays of 0.8.0.
Its README lists the promises and which are checked. Each of 28 new planted errors was caught. Every run had four cores, on a machine that was otherwise 60 to 90% busy.

The 19 runs had 266 faults, 125,510 seals and 451,411 receipts, of which old workers had about 37,000. They followed 19,919 source rounds and read back 14,632 stored results.
**None lost a receipt or an object, counted twice, gave a wrong value, or fed a follower twice or not at all.**

| Runs | Faults | Found |
| --- | --- | --- |
| Older loads, direct and relayed, 5, one with old workers | 75 | 67 late seals in two runs: see below |
| New loads, direct, 6 | 72 | Slow stored saves |
| New loads with relays and the old release, 5 | 72 | **A round `complete` without a live worker** |
| New loads with power cuts and disk faults, 2; on five nodes with TLS, 1 | 47 | Slow stored saves |

- **Bug 2320, mended.** A task that missed the store with under a second left failed its seat, as after `Retry`, and so left the base. With `quorum=1`, four workers and the folder
  away, rounds with deadlines of 2.5 and 3 s were `complete` on two. The task now rests until no round would take its result, and they are `partial`. Failing it at the deadline
  would not do: the recorded failure came 0.08 s after that, and its round sealed 0.17 s later. Trying again past the deadline would hold slots through an outage.
- **Bug 2321, open.** Beside one frozen or cut-off node, saves of 70 KB took up to 6.1 s to confirm. No confirmed save was lost. Away from faults their median was about 0.25 s, four times a
  small save's, and 1.2 s in the busiest run. The checker allows uploads 3 s.
- **Late seals.** 65, in one run, came as syncs of the shared disk took 0.4 to 1.4 s. The same loads had none with the cluster in `/dev/shm`, where later runs kept it.
  Two reached their reader 1.01 and 1.13 s past the deadline, as a leader was cut off just after a node was replaced, with 5 to 8% of the CPU stolen. That is not traced, and 13 more such cuts did not repeat it.
- **The checker's own errors.** It took a follower's withheld round for one that started in a pause, and did not see an old worker fail a stored input. It also expected states
  to be deleted at once, though a killed backup holds that up for 10 minutes. One state outlasted its round by 30 s beside frozen nodes, probably as a repeated confirmation keeps it for the window for late work.

### After the last fixes

Seven runs of 90 s, with the same seeds, were repeated twice. Each had four cores, and its cluster in memory. None lost or doubled a receipt, or gave a wrong value.

| Commit | Runs | Faults | Seals | Receipts | Found |
| --- | --- | --- | --- | --- | --- |
| f64c38c6 | 6, as another cluster took the seventh's ports | 74 | 23,382 | 120,121 | 45 late seals in one run |
| f7084c38 | 7 | 92 | 49,289 | 180,313 | Nothing |

The late seals were all of one job, and reached their reader 1.1 to 1.9 s past a deadline of 1 s. They opened during or just after a cut of one node of four, 3 s after a cut of all four had healed.
The machine was about 90% busy. They are not traced, and the commit between the two rows was not aimed at them.

## Wrong guesses

- **Hundreds of results "refused but counted".** The nodes were restarting from a tree that was being edited, and
  the offer had gained a field that the running workers lacked. Runs now use an export of one commit.
- **Healthy workers suspected.** The count sat at 119 of 120 for ten seconds after a node returned. Gateways were
  moving workers back to it, and each drops out for about 200 ms, with its running seats sealed as silent. That was
  within the promise. Moved workers now stay in the count, and the check requires it.
- **A watcher that sleeps can see starvation.** It saw 0.3 s at most while two unrelated clusters both stalled for
  over a second. The harness now reads each process's wait for a core from `/proc/PID/schedstat`, and times its own syncs.
  A timing finding that those waits can explain is listed as not judged. A seat outside the base is excused only if workers waited.
