# Bug 3013: a node that heard nothing lost its workers' seats

**Found by** an independent model tester, in a recorded run. **Fixed.**

**How it showed.** Nothing reached one follower node, while what it sent arrived. With `quorum=1` and a patience of 0.2 s, 4 or 5 of 282 rounds were `complete` with sums as low as 69 of 90.

**Cause.** The leader has two signs that a gateway is deaf: its updates go unread, and it reports that it hears no worker. Only the second stranded the workers, and only if it was the later sign.
When the first came first, their seats got the bare patience.

**Options.** A default patience of 3 s ([3018](bug-3017-late-ballots.md)) hides it from the tester's job, but not from one with `late="carry"`. Reordering the two signs would leave a gateway that gives only the first.

**Fix.** Either sign strands the gateway's workers: one line in `Session.hear`.

**Cost.** For 3 s after a gateway has missed its updates for 0.3 s, workers that die there are awaited for 3 s.

**Tests.** `tests/seats/test_deaf_gateway.py`, of which two timings in four failed before. The simulator had no fault that cut a node's whole way in, and now has `deaf_node`.
With the bug planted again, as `a_gateway_that_misses_updates_strands_nobody`, its checker finds it. That fault is in no random mix, since adding one would change the story of every seed.

The tester's script held once (0 of 283 rounds), and so did a copy with `late="carry"` (0 of 285). That copy was not run before the fix.
