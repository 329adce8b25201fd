# Saved state, spend and timeouts

## The problem

A trial in a grading team's role found three things. A 10-minute task that was killed at 400 s began again from nothing, and sealed short after 900 s of work.
Summing a `tokens` field gave 10,996 against a bill of 11,852, and 9,574 against 11,838 with `close="decided"`, because failed, retried and cancelled calls have no result.
And a hung call kept its seat to the deadline.

So a task must tell the cluster things that are not its result, and they must outlive it. A job that uses none of this must pay nothing for each result.

## The way there

None of the rejected options was built, so they have no figures.

| Option | Verdict |
| --- | --- |
| A second connection from the worker to a front, with API calls | It doubles a fleet's connections, bypasses relays, and makes a worker in another language speak two protocols. |
| Amounts beside the result | It misses the calls that have no result, which are the problem. |
| A hint like RETRYING, never confirmed | Spend is lost with any connection. |
| **A row of its own kind, with a ticket, confirmed after the commit** | Chosen. The ticket already proves the job, seat, attempt and worker, and the native parsers pass such rows on with one more kind. |

A relay keeps no note, since a worker resends on every WELCOME, which a relay's change of link also brings. A gateway keeps one until it is answered, so a note that reached it outlives both
its worker and a leader. A relay re-encodes each HELLO, so one of an earlier release drops the `notes` flag, the WELCOME does not echo it, and the worker never sends what that relay would refuse.

Each step is bounded: 256 KiB of saves on their way from a worker, 256 KiB from a gateway to a leader, 512 KiB in an entry, and 4 MiB of states dealt with an entry. At each step a later save replaces a waiting one.

## Counting once

| Option | Verdict |
| --- | --- |
| Totals for each task, of which the shard keeps the largest | The shard must remember every recent task: millions at full rate. |
| Increments with serials, one in flight | The second increment waits a commit for the first, and dies with a killed worker. |
| Totals for each worker and job | They can never be forgotten, or a worker that returns is counted again. |
| **Totals in an account, which the worker closes once it is confirmed** | Chosen. Totals go at once and may repeat. The shard keeps one small record for each recent worker of a job. |

The shard forgets an account after an hour, and a worker gives up on one after half an hour without a confirmation. So the total errs only low.

A budget acts as a pause does, through `Job.is_halted`. Refusing submits would have lost a driver's place, and standing aside in admission would have kept an idle shard awake and counted the queue as demand for workers.

## Where a state lives

It is kept with its round's input. So snapshots read it off the loop, a backup has it, and the seal drops it, with no code of their own. History was the other choice: it would write every save to SQLite
and read one back before each second attempt. The price is a limit of 48 MiB for a job, so that a backup's page fits a frame. Only the leader counts that room, as a refusal is never logged.

A state is attached to a deal after its entry is applied. Attaching it while composing the entry would miss a save that came with the failure that caused the deal.
A draining worker gives a seat up only once its save is confirmed.

## The timeout is the worker's

The worker's heartbeat thread has the timer. It sends an ordinary error, so attempts, benching and second tries need no new rule, and the leader keeps no time for any seat. A worker that is frozen as a whole is patience's business.
The price is that a worker of an earlier release ignores the setting.

## Figures

One run each, on three nodes that shared three cores of a busy machine:

| Case | Result |
| --- | --- |
| A task of 60 steps, through five drains and a kill | 61 steps ran |
| 1,000 inputs, a tenth failing once, a budget of 30,000 tokens, and a restart of every node | 30,200 billed and 30,200 counted |
| A call that hangs, with `task_timeout=2` | Sealed `complete` after 2.0 s |

`tools/time_notes.py` runs 10,000 tasks that each save 4 KiB and spend every 10 s, and times another job's rounds of 10 instant seats on the same shard. Nodes, workers and the driver
shared those three cores. Spend was exact in both runs: 30,092 and 30,126.

| The other job, in ms, for 10 s each | p50 | p99 |
| --- | --- | --- |
| Deadline of 2 s, tasks idle | 37, 36, 38 | 75, 77, 77 |
| Deadline of 2 s, tasks saving | 52, 52, 53 | 82, 78, 97 |
| Deadline of an hour, idle, at twice the load | 62, 198, 40 | 201, 218, 76 |
| Deadline of an hour, saving, likewise | 190, 53, 52 | 213, 198, 100 |

So the saves were not free for others: they added about 15 ms, which is less than one tick. The spell at 200 ms is the shard's stretch on full cores: it went once that was held at 1.

Two guesses at the 15 ms were built, and neither was kept. Each ran once, on two cores of a busy host, with the stretch held at 1.

| p50 in ms, for 4 s each | Idle | Saving |
| --- | --- | --- |
| As it is | 43, 38, 47 | 53, 54, 63 |
| An entry of notes alone does not put off the next entry | 51, 50, 57 | 72, 72, 60 |
| Also, a gateway that has only notes gathers for 3 ms, not 14 | 36, 36, 47 | 53, 53, 58 |

## The 15 ms, traced

A shard chose its pace by its oldest round and its count of rounds. So a thousand long rounds made it log 24 ms apart, and its gateways step 14 ms apart.
With idle tasks those waits had usually run out when a quick round came. Notes kept starting them afresh, so each hop of that round waited for half of one. Both guesses above had left that pace in place.

While a job whose last round took under 0.2 s has a round, the pace now follows only the shard's rate of results. Keeping that pace for some seconds after each quick round was rejected on paper:
a shard with 1,300 other results a second would log every 3 ms.

| p50 in ms, two cores of a busy host, 5 s each | Idle | Saving |
| --- | --- | --- |
| Before | 49, 49 | 73, 53 |
| A quick job's own pace, and a gateway's pause that an update can end | 28, 29 | 58, 47 |
| Also, a stream of notes goes every 50 ms, and free slots alone are reported less often | 29, 30 | 43, 37 |

A lone round on an idle cluster took 25 ms there. What is left on two cores is their sharing, as the saves take 0.4 core. Three runs on 32 cores, with two spells of 4 s in each:

| ms | Idle | Saving |
| --- | --- | --- |
| p50 | 21.7, 22.2, 20.5, 20.4, 19.9, 20.5 | 22.3, 22.4, 22.5, 22.6, 20.4, 23.5 |
| p99 | 43, 32, 32, 30, 38, 31 | 34, 37, 31, 33, 33, 33 |

**It costs CPU.** On the two cores the nodes went from 0.8 to 1.3 while saving, since the gateway steps for every note while a quick round is open.

The quicker pace also showed an older bug. A panel's seats reach a gateway in one order for each tag, and the second order had all of them reported as waiting before any was tried.
Their slots then looked free, and in a test, rounds started too soon and sealed `short`. A tick's wait had usually let the next report correct it.
