# Bug 523: in 2 s rounds, the cluster's own trouble passed for workers' silence

**Found by** independent model testers of seals and of workers, and a model's review of loosened checks.

[Every silence](every-silence.md) has since replaced the rules below for silent relays, only workers and links that fill.

**How it showed.** Killing a relay gave the wrong winner in 6 rounds of 6. A full network gave 25 false `complete` seals in 267. A worker whose connection was
half open lost its seat, though it was back in 0.1 s.

**Cause.** Workers retried a dead relay for up to 1.5 s, and paused up to 0.3 s before a node, against a patience of 0.2 s. The bytes of uploads made a gateway
believe that it could hear. With a short patience, a task that was never acknowledged counted as taken.

**Fix.** After a broken connection a worker dials within 0.1 s. Uploads confirm nobody's silence, and a gateway stays deaf while they are all that it hears. An
unacknowledged task is dealt again if its worker has connected since.

**What failed.** A least wait of 0.5 s at the leader also worked, but changed the patience that the contract states, and was taken out.

**Test.** `tests/seats/test_short_patience.py`, `test_half_open_move.py` and `tests/worker/test_ways_back.py`. That fix left frozen nodes and relays, and a full link beside other workers.

**Cost.** A lost node's or relay's handshakes come within 0.1 s, where they had 0.3 s or 1.8 s. That is not measured at full size. `storm-small.toml` kept its
bounds: every round was complete, and p99 went from 1,056 to 1,093 ms, in one run each on a busy host. Workers of earlier releases keep their slower way back.

**What a tester broke.** An independent model tester found that busy workers with values over 1 KB send no bare beats. Their gateway took itself for deaf, and every round waited to its deadline for a death wave.
Whole frames from most of its workers now show that it can hear: see `tests/seats/test_busy_survivors.py`. Counting parts of frames too let one seal in 795 call a live worker silent on a full link.

## The second fix

**Cause.** The wait after the cluster's own trouble was the patience, though a way back takes up to 3 s. Quicker redials could never cover a freeze.

**Fix.** One rule: a worker is *stranded* if its node, gateway or relay is lost, lags or sends it away, or its node hears none of its workers. Its seats stay unknown
for 3 s whatever the patience, or until it is back. Seats with no worker await such workers by name, so gateways now name workers at every patience. Seats are dealt again as early as before.
A frame that takes over 0.1 s to arrive at any gateway stops a short patience for up to 2 s. A killed relay's workers spread their handshakes over 1.5 s again, and that check is back.

**Weighed and dropped.** Stopping the whole clock after a lost node would also await the dead of other nodes. Counting stranded workers, without names, would leave a job
with too few workers `partial` for 3 s after each rebalancing.

**What no rule can mend.** If a link stops with no warning, nine workers that go quiet for 1.2 s send the same bytes as nine that died. A death wave must not be awaited.
`tests/seats/test_full_links.py` shows it.

**Test.** `tests/seats/test_stranded.py`. Three tests that pinned the old wait after a lost gateway now pin 3 s.

**Cost.** Link protocol 8. A dead machine looks like a frozen relay, so its seats are awaited too, and a round of 2 s that needs them is `partial`.
In one run each of `storm-small.toml` on a busy host, 1 round of 1,200 was not complete, against none, and p99 was 1,420 ms.
With `--relay 50`, and its deaths and partition by whole machines, 97.8% were complete, against all, and p99 went from 1,174 to 2,069 ms. Every promise held.
So `storm-machines.toml` will likely miss its bounds on both, and the other full storms may miss 99.9%. None was run at full size.

## A node's only worker

**Found by** four [seeds of the simulator](bug-811-red-seeds.md).

**Cause.** A node doubted its own hearing only if it missed two workers. A relay that was cut off too still counted as a witness, and an election after the verdict forgot the doubt.

**Fix.** A node that hears nobody strands even one worker, from its last frame. That stops no clock, so it holds up no other verdict. Tests are in `tests/seats/test_stranded.py`.

**Cost.** With one worker on a node, a frozen one is awaited for 3 s, so a round of 2 s that needs it is `partial`. Five tests that timed such a freeze now give the node a second worker, and keep their bounds.

## Dead machines

**Weighed and dropped.** Workers could dial the nodes as soon as their relay is late, and its seats then get only the patience. But a full link behind a relay sends the same nothing as a dead machine,
and its workers' dials would wait in the same queue. That would bring the false `complete` back.

**Fix.** Promise 4 lets an awaited seat go to another worker. Stranded seats now do in a round's last 3 s, once they use over half of its slack. They stay in the base, so the round is `complete` only with a true quorum.

**Cost.** One run each of `storm-small.toml --relay 50`, with its deaths and partition by whole machines, on a busy host. Every promise held.

| | Complete | p99, ms | Tasks a seat | Late results counted |
| --- | --- | --- | --- | --- |
| 0.7.0 | 97.6% | 2,020 | 1.003 | 98.5% |
| With the fix | 100% | 1,243 | 1.007 | 96.7% |

A result that returns to a seat that another has answered is refused. So `storm-machines.toml` may miss its bounds on late results and p99. It was not run at full size. With no spare workers, such rounds are still `partial`.

## Links that fill

**Cause.** A frame that had queued looked like one from a worker that had paused or skipped its beats, which a short round must not wait for.

**Fix.** In worker protocol 3 each beat has its worker's clock, so a gateway measures queues: `liveness/delays.py`. A queue stops a short patience, as a slow upload does.
A worker whose link has held up a beat twice in a minute is stranded when it next goes unheard. Tests are in `tests/seats/test_full_links.py`.

**What a tester broke,** before it landed. At first once was enough. An independent model tester dropped packets for 0.55 s, and a death wave 10 s later was awaited.

**What no rule can mend.** The first two times that a link stops at once. Until it moves again, the cluster has had the same bytes at the same times as if those workers had died, and promise 4 has it seal by then.
A probe would get no answer in either case.

**Cost.** Two bytes a beat, and some work in each of a gateway's steps that hears a direct worker. The dead of a link that keeps stalling are awaited for 3 s.
The workers of drills and of the simulator speak version 1, so neither tries this.

## What stays a limit, and why

Only a periodic job with `late="carry"` still has a default patience under 3 s: see [3017](bug-3017-late-ballots.md). A stall and a death send the same bytes, so there a round can be `complete` without a stalled worker, whose result joins a later round.

Waiting 3 s there too was tried, in a model's review. It ran both storms behind relays, with 3,000 workers and 60 jobs of 400 seats. Every round was complete.

| Patience | Storm: p99 ms, late results counted | Dead machines: the same |
| --- | --- | --- |
| 3 s, one run | 1,218; 93% | 1,213; 92% |
| 0.2 s, one run | 992; 98.6% | 1,018; 98.0% |

That removes the wrong label, and costs about 220 ms of p99 and the storms' bound of 98% on late results. A job that carries late work asks that the dead are not awaited, so it keeps 0.2 s, and may name a `patience`. These runs were not repeated.
