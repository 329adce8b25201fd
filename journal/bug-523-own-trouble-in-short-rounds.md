# Bug 523: in 2 s rounds, the cluster's own trouble passed for workers' silence

**Found by** independent model testers of seals and of workers, and a model's review of loosened checks.

**How it showed.** Killing a relay gave the wrong winner in 6 rounds of 6. A full network gave 25 false `complete` seals in 267. A worker whose connection was
half open lost its seat, though it was back in 0.1 s.

**Cause.** Workers retried a dead relay for up to 1.5 s, and paused up to 0.3 s before a node, against a patience of 0.2 s. The bytes of uploads made a gateway
believe that it could hear. With a short patience, a task that was never acknowledged counted as taken.

**Fix.** After a broken connection a worker dials within 0.1 s. Uploads confirm nobody's silence, and a gateway stays deaf while they are all that it hears. An
unacknowledged task is dealt again if its worker has connected since.

**What failed.** A least wait of 0.5 s at the leader also worked, but changed the patience that the contract states, and was taken out.

**Test.** `tests/seats/test_short_patience.py`, `test_half_open_move.py` and `tests/worker/test_ways_back.py`. **Still open:** a frozen node's or relay's
workers take 1.5 s to notice, which is longer than such a round's patience. To the cluster a frozen relay is a dead machine, and waiting for those would make a
death wave's rounds `partial`. `tests/known/test_523_frozen_in_a_short_round.py` shows it.
A full link is also still missed while the same gateway hears other workers that are not behind it.

**Cost.** A lost node's or relay's handshakes come within 0.1 s, where they had 0.3 s or 1.8 s. That is not measured at full size. `storm-small.toml` kept its
bounds: every round was complete, and p99 went from 1,056 to 1,093 ms, in one run each on a busy host. Workers of earlier releases keep their slower way back.

**What a tester broke.** An independent model tester found that busy workers with values over 1 KB send no bare beats. Their gateway took itself for deaf, and every round waited to its deadline for a death wave.
Whole frames from most of its workers now show that it can hear: see `tests/seats/test_busy_survivors.py`. Counting parts of frames too let one seal in 795 call a live worker silent on a full link.
If most workers freeze beside only such busy ones, rounds still wait until those are disconnected.
