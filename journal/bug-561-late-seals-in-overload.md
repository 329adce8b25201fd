# Bug 561: accepted rounds sealed late under overload

**Found by** the project's own drills. Two causes are fixed, and **the rest is open.**

**A new leader forgot the overload.** With every node starved, an election took over 3.2 s, which was taken for a rest. In a trace, six new leaders each opened 76 to 102 rounds in their first entry, up to a second late, and were soon lost.
Their steps took seconds and each counted as only 0.3 s of lag, so more rounds opened at a lag of 3 s.
A starved process now keeps its shard's window, and one long step with lag is enough for it to shed. With 400 jobs on one core, 0.6.0 had 2,089 late seals in one run, and this build 177, 314 and 485.

**A round that waited for a look had no timer.** If its deadline passed there, it still waited for all of its job's other rounds. And only rounds with a quorum could go ahead of other jobs' turns.
Any overdue round now goes first in both ways. That was found by reading, after `many-slow-rounds.toml --tls` sealed a round 5.3 s past its deadline.

**Tests.** `tests/rounds/test_starved_leaders.py` and `tests/seats/test_overdue_looks.py`.

**Cost.** Shedding that outlasts an election takes about 3 s to lift, where it ended at once.

## Still open

`tests/known/test_561_late_seals.py` shows each on a made-up clock.

| What | Why shedding does not mend it |
| --- | --- |
| Rounds that are open when every node loses most of its CPU | They were accepted while there was room. |
| One node is lost, and the other follower keeps stopping | No seal commits without it. |
| Thousands of slow rounds fall due together | They cost nothing until then, so no lag warns of it. A fixed bound on open rounds would refuse ordinary use. |
| Starts are skipped at a failover beside thousands of open rounds | The takeover is real lag. To put such starts off for seconds, and not skip them, is another schedule. It was not built. |

No quiet host was to be had. `many-slow-rounds.toml --tls` ran once with the fixes, on seven cores at a load of 100. It skipped 92% of its starts and had 443 late seals, with its fleet lagging by 0.6 s, which voids it.
`starved.toml --tls` ran only on 0.6.0, and its fleet lagged by 1.8 s.
At `--scale 0.3`, side by side with 0.6.0, the first skipped 6% on both builds, and had no late seal on either.
