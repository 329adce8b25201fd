# Bug 3052: a lost node's tasks ran twice

**Found by** CI, where `storm-small.toml` missed its bound of 0.95 on `late_counted_share`, and traced by a model's review. On 0.8.0 it gave 0.940 to 0.972 in 50 runs, and missed in five. **Mostly fixed:** the bound now has a margin on a calm host, and was still missed in two runs of 24 on a starved one.

## Cause

When a node froze, its workers' seats went to others after 0.2 s. Those workers came back 1.5 s later with their results, which were refused as `seat_taken`: 600 to 1,300 of some 24,000 late results, where the bound allows 1,200.
About 150 more are always lost with workers that die while they are cut off.

A trace of each deal showed three parts, at some 65 seats a round:

| Rounds | Seats | Why they were dealt again |
| --- | --- | --- |
| Those that began up to 0.7 s before the freeze | About 500 | Their quorum needs them. For the older ones, the workers are back too late. |
| Those whose tasks were sent ahead, by up to 0.4 s | 0 to 500 | The log had them as sent and not yet acknowledged, so they were vacant after 0.2 s. |
| Those whose tasks were sent in a gateway's last moments | 0, or up to 500 | No leader had heard that they were sent, and such seats were dealt again at once. The same happened at a kill. |

## The rule

**A lost gateway's task is not dealt again while its worker is due back before the deadline.** `Sessions._way_back` says when that is, and `SeatTable._due_back` holds the seats.

- After a link that closed, they are due in 0.75 s. For the first 0.3 s that also holds seats that may never have been sent.
- After a node fell silent, they are due 1.8 s from its last word. A worker now leaves a silent node with a pause of up to 0.1 s, as after a break, where it had 0.3 s. That brings four more rounds within reach.
- A seat that cannot wait so long goes to another worker as soon as the node is given up, unless relays may bring its worker sooner. It had waited 0.2 s more for workers that could not be back by then.

This changes only who is offered a seat, and only with a patience under 3 s. The seats stay in the base as before.

## What was tried

Each figure is one run of the unchanged scenario, on five cores or three of a shared virtual machine. Its host withheld up to a fifth of the CPU, which the fleet's own lag shows.
Every round was complete, but for three in the run that is marked.

| Each adds to the last, but for the third | Late results counted | p99, ms | The fleet's lag, p99 ms |
| --- | --- | --- | --- |
| Before | 0.956; 0.955; 0.970 | 1,152; 1,145; 1,115 | 20; 14; 15 |
| Wait only for acknowledged tasks, if due in 2 s | 0.959; 0.950; 0.966 | 1,173; 1,275; 1,212 | 20; 49; 20 |
| With that, deal only what the quorum needs (dropped) | 0.956; 0.956; 0.970 | 1,330; 1,375; 1,323 | 47; 19; 58 |
| Wait for every task that was sent | 0.962; 0.970; 0.971 | 1,116; 1,168; 1,341 | 15; 18; 50 |
| The shorter pause, so due in 1.8 s | 0.979; 0.960; 0.961; 0.969 | 1,318; 1,319; 1,351; 1,416 | 42; 22; 52; 59 |
| Hold unreported seats after a kill, and deal hopeless ones sooner | 0.973; 0.968*; 0.939; 0.951 | 1,341; 1,777; 1,766; 1,334 | 63; 191; 158; 80 |

The last row ran on three cores, at the host's worst. On two cores at such a time, the code before the fix gave 0.923, 0.905 and 0.907.

**Wrong guesses.** I first changed only `Offers.second_tries`, where the review had put the cause. That gained nothing, since most of these seats were never known to be acknowledged, and went by the rule for vacant ones.
I also expected dealing fewer seats to be nearly free. A quorum then needs the slowest of the stand-ins too.

**Weighed and not built.**

- Cancelling stand-ins that still run at the seal would save about 13 seats a round. But a task is cancelled only if its result would be refused, and the first worker may be dead.
- Noticing a frozen node sooner needs more beats for every worker, and a node that stalled for 0.6 s would lose them all.
- A worker cannot pass over a task that a silent node dealt ahead: it starts within 0.4 s, which is a usual gap between frames.
- Sending tasks less far ahead costs frames, which limit the storm.

## Cost, and what is left

- Up to ten rounds that begin near a freeze take 1.5 to 1.9 s, where they took about 1.1 s. If the node's workers died with it, those rounds are `partial`, where spare workers would have completed them.
- A frozen node's handshakes come within 0.1 s of its workers' leaving, as a killed one's do.
- Tasks that a gateway sent just before it froze, and had yet to report, still run twice. Waiting for them too would leave the rounds `partial` whenever they had not been sent. It cost some 500 results in the runs where it was traced, and a host that withholds CPU makes it likelier.
- The full storms were not run for this entry.

## Every run of the finished fix

One at a time on five cores. A run of the whole CI, with the machine to itself, also gave 0.9829 and a p99 of 1,110 ms.

| Run | Late results counted | Complete | p99, ms | The fleet's lag, p99 ms | Every bound and promise |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.9675 | 1.0000 | 1,283 | 95 | held |
| 2 | 0.9728 | 1.0000 | 1,223 | 19 | held |
| 3 | 0.9794 | 1.0000 | 1,191 | 31 | held |
| 4 | 0.9818 | 1.0000 | 1,132 | 11 | held |

Two at a time on five cores, beside other work, which is harsher than CI and makes the p99 say little. 22 of 24 held, and the figures ran from 0.930 to 0.980. In both misses the fleet itself lagged by over 250 ms. These lack only [bug 3220](bug-3220-a-stalled-greeting-holds-an-input.md)'s fix, of the changes to seats.

| Run | Late results counted | Complete | p99, ms | The fleet's lag, p99 ms | Every bound and promise |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.9740 | 1.0000 | 1,470 | 34 | held |
| 2 | 0.9770 | 1.0000 | 1,633 | 68 | held |
| 3 | 0.9554 | 1.0000 | 1,588 | 156 | held |
| 4 | 0.9665 | 1.0000 | 1,805 | 156 | held |
| 5 | 0.9740 | 0.9967 | 1,788 | 142 | held |
| 6 | 0.9559 | 0.9992 | 1,818 | 91 | held |
| 7 | 0.9574 | 1.0000 | 1,702 | 96 | held |
| 8 | 0.9657 | 0.9992 | 1,443 | 84 | held |
| 9 | 0.9609 | 1.0000 | 1,460 | 81 | held |
| 10 | 0.9538 | 1.0000 | 1,781 | 104 | held |
| 11 | 0.9776 | 1.0000 | 1,423 | 41 | held |
| 12 | 0.9654 | 1.0000 | 1,344 | 43 | held |
| 13 | 0.9716 | 1.0000 | 1,243 | 62 | held |
| 14 | 0.9712 | 1.0000 | 1,772 | 64 | held |
| 15 | 0.9714 | 1.0000 | 1,237 | 31 | held |
| 16 | 0.9653 | 1.0000 | 1,256 | 40 | held |
| 17 | 0.9355 | 0.9983 | 2,066 | 262 | missed |
| 18 | 0.9635 | 0.9958 | 2,132 | 415 | held |
| 19 | 0.9637 | 0.9975 | 1,887 | 127 | held |
| 20 | 0.9304 | 1.0000 | 1,604 | 306 | missed |
| 21 | 0.9781 | 1.0000 | 1,419 | 44 | held |
| 22 | 0.9796 | 1.0000 | 1,381 | 69 | held |
| 23 | 0.9635 | 1.0000 | 1,271 | 39 | held |
| 24 | 0.9617 | 1.0000 | 1,272 | 33 | held |

**Tests.** `tests/seats/test_stranded.py`: the three cases of a worker that is due back failed before.

**A seed that moved.** After these changes the simulator's seed 12252 found a third worker on a seat with two attempts. Both direct workers of a gateway were silent, so it rightly charged no attempt for an unacknowledged task.
The checker has that rule too, but had not counted one of the two, which died while it was cut off. It now counts such a worker for the 0.6 s in which its gateway cannot know.

**On db1e62c5,** `storm-small.toml` held every bound in 24 runs of 24, with 0.970 to 0.984 of its late work counted. They ran six at a time, on five cores each, and the host withheld 567 CPU-seconds.
