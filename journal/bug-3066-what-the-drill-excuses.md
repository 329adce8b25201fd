# Bug 3066: the drill's audit excuses too much near a node's fault

**Found by** a model's audit, from reading. **Open.**

**What it is.** The audit finds no breach in a start that is skipped within 5 s of any fault of a node, though an election must skip none. Seats that are unknown for too long pass for 10 s after one.
A scenario's bounds still count such a start as a round that was not complete.

**Why it is open.** A lost node can overload the rest, and shedding is then right. The audit knows only of the starving that the scenario asks for, so it cannot tell the two apart.
With two cores on a busy host, `storm-small.toml` skipped 15 starts of 1,200 in one run. An honest rule needs each skip's stated reason, and the nodes' measured load. That was not built.

**The simulator's seed.** Seed 7200096, with `--workload judges --mix roll-outs`, failed on 0.8.0. It passes now, but any change of timing changes a seed's story, so that shows nothing. Its cause was not traced.

**Test.** `tests/known/test_3066_skips_at_a_failover.py`.
