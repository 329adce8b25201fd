# Bug 184: past its capacity the cluster opened rounds that it could not seal on time

**Found by** the project's drills and simulator, and an independent model tester on a saturated host. It is partly fixed.

**How it showed.** With many small rounds, half the seals were late while 2% of starts were skipped. The opposite happened too: starts were
skipped for seconds after frozen gateways had thawed and caught up.

**Cause.** An entry has a bounded time for looks, so a leader that is far behind with its rounds still reads reports and commits promptly.
Those were the only two measures of lag. And a freeze was taken as a measure of capacity, from which the rate then had to climb.

**Fix.**

- The time for which jobs wait for their turn at the leader counts as lag.
- A job whose own looks or seals have waited for half a second starts no round, and says so (`arrears.py`).
- If nothing but the gateways' silence turned shedding on, it turns off when they have caught up.

With five nodes on one core of a busy host, and 200 jobs of five seats every 0.5 s, 392 of 656 seals read were late, by up to 7.5 s.
With the fix it was 5 of 313, by up to 0.3 s, and 68% of starts were skipped, not 65%. Each is one run.

**Tests.** `tests/seats/test_costly_jobs.py` and `tests/seats/test_thaws.py`.

**Cost.** More starts are skipped when a leader is short of CPU. A new leader that takes over half a second to look at one job's rounds may skip
a start of that job. Goodput was not measured.

## A full network

`tools/full_network.py` shows it on one machine, with 20 relays. It was not run again on separate machines.
Narrowing one node to 4, 2 or 1 Mbit/s made no seal late, since its relays and leaders moved. Narrowing all three did.

**Cause.** Queues of 0.2 s outlast the election timeout, so a shard lost its leader before half a second of lag had been measured. Each new leader
began with no lag and started every job, and was lost in turn. In one trace a shard had eight leaders in 20 s, and never shed.

**Fix.** Every replica reads the kernel's round trips to its peers (`replica/crowding.py`). Time in queues counts as lag, sooner than commits show it,
and a leader that is elected on a full network sheds at once. In an earlier form, a shard then skipped nearly all of its starts while just one node was narrow.
So a leader whose network is full also hands over, as a starved one does.

| Every node narrowed to | Late seals before | After | Complete rounds meanwhile, before | After |
| --- | --- | --- | --- | --- |
| 4 Mbit/s | 146, by up to 14 s | 39, by up to 4.2 s | 140 of 600 starts | 184 |
| 2 Mbit/s | 76, by up to 16 s | 15, by up to 1.5 s | 32 | 79 |

Each figure is one run on a busy host. Two earlier forms, which by mistake went by just one peer's round trips, had 8 and 24 late seals at 4 Mbit/s, and 14 and 13 at 2. `tests/replica/test_crowding.py` is the test.

**Cost.** Starts are also shed while other traffic adds over 0.12 s to the way to a majority, or for up to 30 s after that way has got so much longer for good.

## Still open: the onset

Rounds that open before any lag shows are taken on trust, so a sudden overload seals its first rounds late (`tests/known/test_timing.py`).
In that test, eight times the capacity starts for 0.4 s before the first result is due. That is 3.2 s of work, for rounds with 2 s and 1 s more.
Until then the leader sees just what it would in a cluster with room, where promise 3 lets it skip nothing. So no rule of admission keeps both.

No worker is turned away when heartbeats alone fill the network, and a slow front counts as no lag. The full-size drills were not run again.
