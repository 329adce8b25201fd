# Bug 281: leaving an async `map` ended its generator, and the other inputs vanished

**Found by** an independent model tester of the clients. It came with the fix of bug 176, and was never released.

**How it showed.** A driver caught a `Conflict`, or left the loop, and went on with the same generator. That was exhausted: 5 seals of 200 rows, and no error.

**Cause.** `map` reads on a task of its own, and cancelled that as it closed. The task was nearly always inside the generator, which the cancel ended.

**Fix.** A seal waits up to 0.25 s for a read, so a quick source is left between two reads, as it used to be. The read of a slow one goes on, and the next `map` of that generator
takes up its input or its error. Only a cancel of the caller ends the generator, as it always did.

The first fix kept that read even when the program had dropped the generator, so it took the next input of a queue that a new generator was reading.
Another independent tester found that. The read now ends once nothing else refers to the generator, which only its count of references shows.

**Weighed and dropped.** Waiting for the read while closing would hang on a source that waits for a grade.

**Limit.** After a slow generator's `map` has been left, only another `map` gets the input that was being read. A warning says so when it comes.
Until then, closing or reading that generator raises Python's `RuntimeError`, as an independent tester found: `tests/known/test_281_generator_in_a_read.py`.
A seal for an idle source must be given in the middle of a read, and only a cancel, which ends the generator, can stop one.

**Tried for that limit.** With a wait of 2 s, a source of 0.3 s an input could be closed and read again. But an idle source's seals came 2 s late, which is past a short deadline
and its second, and a slower source would still raise. So it was dropped. Nor can `map` mend it as it closes: after a plain `break`, Python closes `map` only later.

**No fix keeps both.** As `map` closes, a program that will close its generator looks like one that will read on. Cancelling the read suits the first, and silently ends the second's inputs, which is this bug.
Waiting for the read hangs on an idle source, and gives a direct reader one input too few. The error is the only outcome that loses nothing.

**Tests.** `tests/client/test_left_sources.py`.

**Cost.** One seal of a run may come 0.25 s later.
