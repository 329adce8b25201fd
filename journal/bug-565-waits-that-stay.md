# Bug 565: work waits beside idle workers (open in six cases)

**Found by** independent model testers and the project's drills, each as its own entry says.

Two of the group were taken up: [a missing count](bug-376-node-back-for-a-moment.md) is fixed, and [a task run twice](bug-311-second-seats-behind-relays.md) mostly so.
The rest lose only time or calls. What follows is reasoning from the code and the earlier entries. No new fix was built for them.

## Where each way out does more harm

**An input waits behind its job's inputs for another version.** Rounds are numbered at their submits and seal in order (promise 2), each within a second of a deadline that counts from its start (promise 3).
If the later one starts now, all the earlier ones must seal within one deadline, so they seal short beside working workers, or it seals late. Test: the first of `tests/known/test_168_waits.py`.

**Each of a long run of bad inputs takes 3 s.** Take two jobs whose first *n* rounds fail with the same errors, one for an outage and one for bad inputs. Their leaders have seen the same, so they must start inputs
at the same rate. [The manual](../docs/providers.md) promises the first a probe every few seconds, so that an outage does not seal its whole queue short. Only a call for an input that is known to be good tells them apart.
That pays for a graded key again, and a job may have none. Test: the first of `tests/known/test_167_failures.py`.

**Inputs start one for each deadline behind a stuck task.** Again two histories are the same so far: in one the task ends in a moment, and in the other it runs for minutes. Every input that starts before its end seals short with no value.
Promise 3, read strictly, wants them all started. That was bug 245, in which a backlog lost every answer. The wait is the lesser harm, and ends with the task's own deadline. Test: `tests/known/test_322_stuck_below_the_floor.py`.

**A node passes its budget of packets.** With a tenth of 555 relays down, 2,200 workers dial it. At 7 packets a second each they alone are over the 15,000. Fewer beats would break promise 6, and refusing them promise 4.
With a tenth of 333 down, the longest spacing would just keep to the budget. But that added 75 ms to every round, to meet a figure that is a third of what the network carries. Test: `tests/known/test_565_packets_of_direct_workers.py`, on the node's own estimate.

## Where a fix is possible, but not small

**A periodic job with a `late_window` of over 100,000 periods skips starts.** Promise 5 has each such round take late work, and promise 8 bounds the rounds in memory. Skipping starts, with the reason, is what promise 3 gives a cluster past its capacity.
To skip none, late work must be judged from history on disk, which changes how entries apply: see [bug 271](bug-271-periodic-rounds-in-memory.md). Test: `tests/known/test_271_long_late_window.py`.

**A rate limit refuses more calls when refusals are heard late.** Until its first refusal or grade, a driver cannot tell a slow refusal from a slow success. A ramp that waited for either would double once for each task's length,
so a job of 60 s tasks would take five minutes to fill 600 slots. Workers would have to report their own lag: see [bug 302](bug-302-refusals-on-a-busy-host.md). Test: `tests/known/test_302_refusals_heard_late.py`.

**Cost.** None.
