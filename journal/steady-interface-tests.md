# Steady tests of the interfaces, and the margins of the timed ones

**Problem.** A test that fails one run in a hundred does not show in a few runs, but CI has hundreds that could.

**Method.** Stalls were made common, and each failure was traced. Each row is one run on four cores, beside other tests.

| Upset | Tests | Failed |
| --- | --- | --- |
| Every process frozen for 0.5 to 1.5 s, about every 4 s | 777, of the web, commands, tasks, teams, front, wire, settings and storage | 2 |
| A random quarter of the processes frozen so, about every 2 s | 100, of the web | 0 |
| Every sync held for up to 1.4 s of each 7.3 | 275, twice | 2, and 1 once those were mended |
| Each click 1.2 s after its target was measured | 20, of the dashboard | 0 |

The first four were no fault of the product. Two read a figure once, which is rightly unknown while a leader is slow to answer. One expected three answers within 0.3 s.
One timed a redraw by the clock: 185 ms on crowded cores, against the usual 20. Three more, found by reading, gave each of hundreds of rounds an incidental 2 s.

## Races of order

Reading found eleven tests that read once what catches up a little later: a count, a leader, or the status and listing that a node shares for a second. They now wait for the same values.
Two more upsets were then tried, on about 300 tests of the web, commands, front, teams and store.

| Upset | Failed |
| --- | --- |
| Each connection delayed by up to 0.25 s, and random processes paused for 30 to 90 ms | The dashboard's one click. A leader changed during its 200 rounds, and with `attempts=1` the eight in flight sealed short. It now has the default attempts. |
| Every shard handed over about every 1.5 s | One, which waits for a leader that is no longer new. It is unchanged. |

## The timed tests

| Bound | Measured, on four cores of their own |
| --- | --- |
| The scarcest pool is 85% busy | 88.8 to 93.1% in five runs. Beside other tests, 82.6 to 85.4%. |
| A shard at its limits has no election | None in two runs. Beside other tests, two runs of three had one. |
| A full collection takes under 0.36 s | 0.10 s |
| An honest round beside abuse takes under 2 s | 0.12 s at most |
| A round in a rolling upgrade takes under 2 s | 0.22 s |
| A higher priority starts within 0.5 s | 0.06 s |
| Weights hold within 10% | 1% |
| A rate limit refuses under 300 calls | 58 |

**The scarcest pool** dipped at each preemption, when the test loaded three spare Pythons for 1.3 s of CPU. Judges are now forked from one process.
The pool was then 95% busy in four runs, and 90.6 to 93.1% in five with two copies of the test at once. About 3 points go to `map`'s first second.

**The shard's leader** is rightly replaced if it gets no core for 130 ms. So the test now asks the promises' witness of stalls about its first election.
A planted 0.5 s of work in each snapshot still fails it. A real-time process on the leader's core caused an election, and did not.

**An expected failure could pass.** `test_178_no_shard_beside_the_catalog` must split its cluster before the catalog moves the shard, which began 0.3 s later. With the split 1.5 s late, it passed. It is no longer strict.

**Wrong guess.** The widest dict of `Stats` seemed to take 0.64 s of its 1. That was the cost of printing a passed assertion's arguments. It takes 0.07 s.

**Left.** On crowded cores, the queues' trial once took its backup in the 0.5 s between two piles, 12 s late, and so had no input to ask again.
Two tests of `test_large_rounds.py` also missed their bounds in that run. They passed in every other.

With held syncs, `test_prometheus.py` once counted three seals of four. That shard changed its leader at about the time of the fourth, and a replica counts only the seals that it applies as leader.
It is in the known issues. The test needs an election within one commit to fail so.
