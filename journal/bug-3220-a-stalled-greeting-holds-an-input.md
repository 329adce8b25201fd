# Bug 3220: one stalled greeting held an input for 1.8 s

**Found by** the simulator's seed 306, whose story other fixes had moved. **Fixed.**

**How it showed.** An input could have started at 4.9 s, and opened at 6.0 s.

**Cause.** An input whose floor needs a worker that a gateway sent away waits 0.75 s for it. That was counted in greeted time, which stands still while any worker is being greeted.
Another worker reached a gateway and was then cut off, and its inventory was awaited for 1.8 s. That care suits a seat's leaving the base. A start decides nothing about any worker.

**Options.** Plain time would start inputs while a real crowd is being greeted, and spend their deadlines. Excusing it in the checker would leave the wait.

**Fix.** Greetings lengthen that wait by another 0.75 s at most.

**Cost.** After a slower greeting than that, a round starts without the worker, whose seat is unknown meanwhile.

**Test.** `test_a_greeting_that_stalls_holds_no_input_for_long` in `tests/seats/test_stranded.py`, which failed before. It was not shown on real processes.
