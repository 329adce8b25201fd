# An independent check of the promises

**The problem.** The drill's audit was written beside the server, and the drill's fleet is synthetic. A wrong
belief could be in both. `tests/promises/` was written from the contract, the docs and the client library,
without reading the audit, `rounds/` or `gateway/`. Its workers are real `th.Worker`s in separate processes.

    make promises                              # 40 mixed faults, then 200 aimed at a sealing leader
    python -m tests.promises check FOLDER      # judge a kept record again
    python -m tests.promises chaos FOLDER --only mute cut_link --faults 6

Do not edit `src/` during a run: each restarted node loads the code as it then is.

## What is promised, and what checks it

Workers log every task, result and outcome. Five readers follow every job: two that may use any node, and one
pinned to each. Two impatient drivers submit the same keys. Each node is asked for the live count ten times a
second, and for rounds that a reader has only just had. At the end all history is read from every node.

| Promise | Check |
| --- | --- |
| 1. A receipt's round holds it, and no other; a refusal is in no seal; a seat and a worker count once | `counted_once` |
| 1. Every result of a living worker gets an outcome | `every_result_is_answered` |
| 1. A resend gets the same outcome through any node, after a seal, a failover and 2 minutes | `test_resends.py`, with a worker written from the protocol page |
| 2. No gap or repeat; the same record and contributors everywhere; never "missing" | `same_for_all` |
| 2. The result is what was sent (`Sum`, `Stats`, `Histogram`, kept values) | `results_are_what_was_sent` |
| A key gives one round, which asks that key's input | `one_round_a_key` |
| 3. In a reader's hands by the deadline plus 1 s, on the reader's clock | `on_time` |
| 3. No shifted schedule; starts skipped only without a majority, and not replayed | `schedule_holds` |
| 4. Floor, quorum and status; seats add up; no early close; a short value raises | `status_adds_up` |
| 4. Silent, owed, failed and unoffered agree with what the workers saw | `seats_are_true` |
| 5. Policy, window, share, earliest open round; each refusal's reason is true | `late_work_follows_the_policy`, `refusals_are_true` |
| 6. The count is within what was true in the last 2 s; `unknown` when cut off, and only then | `live_count` |
| 7. All of the above through each fault, and every node serves again unaided | `faults.py` |
| Useless workers are benched and return; death waves; slow fleets leave no growing queue | `test_bench.py`, `test_faults.py` |

The faults: a node killed, frozen, stopped or rebooted; one process killed or frozen; a node isolated, deafened or
muted; one link cut both ways or one; all links cut; a stalled, old, empty or damaged disk; a majority killed; all
rebooted. Worker processes are killed and frozen meanwhile. `test_checker.py` plants 41 faults in a real record,
and each must be caught by the expected rule.

**Not checked here:** loss of unsynced writes (a reboot only drops the marks), full disks, differing wall clocks,
a flood of late work, retention, five nodes, TLS, the other aggregates, HTTP, backups, tokens and membership
changes. A reader pinned to one node is not held to promise 3, and a worker that is changing nodes is not required
to be in the count. After an outage, readers get 2 s from the nodes' return before promise 3 applies again.

## What it found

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

## Wrong guesses

- **Hundreds of results "refused but counted".** The nodes were restarting from a tree that was being edited, and
  the offer had gained a field that the running workers lacked. Runs now use an export of one commit.
- **Healthy workers suspected.** The count sat at 119 of 120 for ten seconds after a node returned. Gateways were
  moving workers back to it, and each drops out for about 200 ms, with its running seats sealed as silent. That is
  within the promise. The check now learns each worker's node from its log, and is exact about the others.
- **A watcher that sleeps can see starvation.** It saw 0.3 s at most while two unrelated clusters both stalled for
  over a second. The harness now reads each process's wait for a core from `/proc/PID/schedstat`, and times its own syncs.
  A timing finding that those waits can explain is listed as not judged. No other finding is ever excused.
