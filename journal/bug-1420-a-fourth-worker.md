# Bug 1420: a seat goes to one worker more than its attempts

**Found by** `storm.toml --tls --relay 400`, at full size: one seat of 30 million, in one or two runs of nine. **Two causes are mended, and a narrower one is open.**

**How it showed.** During the pause, a seat went to a paused worker, a dead one, a muted one and a fourth, within a second. All had long been on one node. The job allows three.

**A cause, which is not shown to be that run's.** A gateway's new session named every worker that has ever reconnected, and `Returners.hear` dated them all now.
A silent one then passed for a worker that has come back without its task, so its attempt was excused. The seat was also marked as moved, so each later worker that did not acknowledge was replaced at once.
That would explain why the seat was dealt again at all: with a patience of 0.2 s, silent seats are not. A relay that lagged by 0.3 s would also give a free attempt, and the audit would not know of it.

**Fix.** A session's first report has the time of each return, and those from before the round are passed over. `tools/storm/counted.py`, with pauses and mutes added and no new session, dealt 21,650 seats again and charged every one.

**Test.** `tests/seats/test_old_returners.py`.

## A second cause: a task on the new connection

The symptom came back in one full storm of three, just after the fix of bug 2200. That run's witnesses were not kept, so this cause is not shown to be its cause either.

**Ruled out, by reading.** That fix changes which seats are awaited, and never which attempts are charged. `RollCall.forsaken` acts only on a seat that no candidate could fill, and the storm has thousands to spare.

**Cause.** An unacknowledged task was excused if its worker had reconnected up to 1.5 s before it was missed, since the task may have gone down a half-open connection.
That also excused a worker that came back first, was sent the task on its new connection, and then died or was muted. In the storm, a partition heals and a node's relays switch while workers are dying and muted.

**Fix.** A gateway keeps one connection of a worker. So if the session that calls it silent is the one that it last came to, and it came before that report, the task went down its latest connection. That attempt counts.
Which seats are dealt again is otherwise unchanged, and so are the formats.

| Seats with too many workers | Before | After |
| --- | --- | --- |
| The seats' bench: 30 seeds of deaths, pauses, mutes, cuts and relay switches, with 2 attempts | 130 | 0 |
| The same, with elections | 148 | 0 |
| A drill of 3,000 workers behind 30 relays, four runs each | 5; 12; 2; 12 | 0; 0; 0; 0 |

That drill mutes half of the workers, kills 40% over 20 s, and cuts half off for 2.5 s in every 5. Its 12 jobs have 300 seats, a quorum of 1, a floor of 0.98 and tasks of 0.9 s.
With a quorum of 0.98, a floor of 0.5 and tasks of 0.6 s, one run showed nothing before the fix.

Both storms then ran at full size with TLS, in turn with 0.8.0 on one machine of 32 cores. The violation had come once in about fifteen runs, so three clean ones prove little.

| | Violations | p99, ms | Failover, ms | Cores | CPU-seconds withheld |
| --- | --- | --- | --- | --- | --- |
| `storm`, 0.8.0 | 170; 0; 0 | skipped; 957; 990 | 756; 190; 213 | 6.4; 4.3; 4.5 | 709; 1; 1 |
| `storm`, d7f460dd | 0; 0; 0 | 1,021; 966; 966 | 268; 346; 193 | 5.4; 4.4; 4.4 | 3; 1; 1 |
| `storm-machines`, 0.8.0 | 594; 111; 360 | skipped; 2,100; skipped | 516; 156; 229 | 6.5; 5.2; 5.5 | 302; 0; 1 |
| `storm-machines`, d7f460dd | 0; 0; 0 | 1,150; 1,150; 1,135 | 201; 236; 173 | 5.4; 5.5; 5.4 | 0; 70; 1 |

**What is left.**

- Bug 2340: a worker that comes back, takes a task and hangs up is still excused. Its closed connection may have been the earlier one, and reports do not say.
- So is a silent one, if its gateway's session is replaced between its return and its silence. One report that tells of both [no longer does that](dead-returners.md).
- A relay that lags, or a gateway that is cut off, rightly costs no attempt. The audit knows only of the faults that the drill made, so it would count one that a stalled host caused.

**Tests.** `tests/seats/test_recent_returners.py` and `tests/known/test_2340_returner_that_hangs_up.py`.
