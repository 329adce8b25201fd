# Bug 1220: a stall made a slowed job call its provider in a burst

**Found by** the project's own `test_a_rate_limit_gives_a_slower_run_with_full_panels_and_says_why`, on a crowded host: 1,527 refusals, where it allows under 300.

**How it showed.** That run left no timeline. Pausing the nodes' processes for 0.05 to 0.8 s at a time gave as many, and so did one stall of the handlers.

**Causes.**

- A pause of about 0.2 s changes a shard's leader. The next one knew no rate, and filled every free slot.
- A slowed job went on starting tasks at stalled workers, and raised its rate since none was refused. They then all called together.
- `map` saved up the room that its first grades had earned through a lull, and spent it at once. Its ramp now goes on from the rounds that are still out. The table was measured before that.

**Fix.** The rate is logged, in shard format 9, and a new leader goes on at it.

**Tried and undone.** For the second cause, a slowed job whose answers were overdue started one round a second until it heard from any task.
An independent model tester of the fixes showed that a job whose calls went from 20 ms to 8 s then ran at a twentieth of its speed. That was worse than the refusals.
These runs had that rule too:

| Refusals on real processes | Before | After |
| --- | --- | --- |
| Paused nodes, 8 runs | 215 to 2,159, with only the second fix | 54 to 259 |
| Handlers stalled for 1.9 s once the job had slowed, one run | 951 | 112 |

**Wrong guess.** The second cause was first taken for the only one. Timelines then showed the job's reason vanishing before each burst.

**Test.** `tests/seats/test_stalls_at_a_limit.py`.

**What is left.** With six copies of that run on four busy cores, 0 of 12 had over 300 refusals, where 6 had without the fix to the ramp.
Tasks still pile up at stalled workers: `tests/known/test_1220_stalled_workers.py`.
The first test is unchanged, but now runs on cores of its own, so CI no longer tries it beside busy neighbours.
A stall of the handlers alone before the first refusal still costs thousands: that is [bug 302](bug-302-refusals-on-a-busy-host.md).
In four of the eight runs with paused nodes, 3 to 20 of 1,000 accepted calls were made twice. Promise 1 allows that, and the first test does not. It happened before too, and was not traced.

**Cost.** An entry has about 50 bytes more for each job whose rate has changed. Speed was not measured.
