# Bug 1402: a seat awaits the connection that a worker left open

**Found by** a fresh seed of the simulator. **Open.** 0.8.0 has it too.

**How it showed.** After cuts, every worker was back, and a seat with no worker was still `unknown`. That costs time, and can make a round `partial`.

**Cause.** By reading, and from the test: a gateway counts its silent connections in spans of 4.5, 9 and 18 s. One of them was left by a worker that is live at another gateway. The leader uses that count for as long as the gateway has any recent silence.

**Not done.** The leader could cap the count by the names of the missing, which leave that worker out. But counts and names each guard against the other's mistakes, and too low a figure would make a round `complete` without a live worker.
Nor can it subtract the names that are on another gateway's roll, since those that a gateway names as away include some that it does not count as silent. By reading, a worker that died in the same span is overcounted alike.

**Test.** `tests/known/test_1402_old_connection_awaited.py`.
