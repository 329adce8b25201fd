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

**Still open.** Rounds that open before any lag shows are taken on trust, so a sudden overload seals its first rounds late (`tests/known/test_timing.py`).
Starting slowly would mend that, but would skip starts in a cluster that has room. No worker is turned away when heartbeats alone fill the network,
and a slow front counts as no lag. The full-size drills were not run again.

**Tests.** `tests/seats/test_costly_jobs.py` and `tests/seats/test_thaws.py`.

**Cost.** More starts are skipped when a leader is short of CPU. A new leader that takes over half a second to look at one job's rounds may skip
a start of that job. Goodput was not measured.
