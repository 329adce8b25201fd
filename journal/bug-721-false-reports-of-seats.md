# Bug 721: a seal misreported its seats and its time

**Found by** an independent model tester of seals, and a model's review of the tests that fail by chance. It is part of bug 532.

**How it showed.** A seat that a worker had run was `unoffered`. `seats()` gave one worker another's error, and too few attempts. `sealed_at` was off from
`elapsed` by the length of a stall.

**Cause.** A seat that was handed back, or drained and dealt again, kept no trace of its worker. The first failure with a text was put beside the first worker
to fail. Attempts were counted by their numbers, which a lost offer does not raise. The two clocks were read at different moments.

**Fix.** The log keeps which seats were started, and how often each was offered. Such a seat is `silent`. Only a seat's first answer is quoted. `sealed_at` is
the wall clock less the age of the entry's own reading.

**Test.** `test_unoffered.py`, `test_trails.py` and `test_sealed_at.py`, in `tests/seats`.

**Cost.** Shard format 7 logs both. An offer that was lost with its gateway counts in `attempts`, though no worker may have had it.
