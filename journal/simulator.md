# Simulating the whole cluster

## The problem

The consensus harness checks that committed entries never change. The promises are about more than that:
receipts, seals and counts, as they pass through gateways, links and history. Real processes reach a given
interleaving rarely, and never twice.

## Real shells on a fake event loop

One option was to drive the pure cores from a second, simulated set of shells. That copies the glue
(sessions, leader tracking, reads, recall), and then tests the copy. It was not built. Instead each
simulated process is a small `asyncio` loop on the fake clock, and the real servers run on it. Only the
host's threads, the gateway's sockets and the history's thread have stand-ins.

A seed costs 0.57 s of CPU. The profile is flat: about 30% in consensus steps, 15% in gateway steps and
2% in SQLite, so the real history stayed in.

The price is that shells are not deterministic by design. Three things broke replay:

| Cause | Cure |
| --- | --- |
| Sets of links, futures and timeouts are walked by address | The simulator hashes them by a serial number |
| The mesh dialled a set of names, in the order of the process's string hashes | It sorts them |
| The process-wide list of ungreeted links outlived a run, and moved those serial numbers | Each run gets its own |

A test replays one seed in a second process, after another seed in the first.

## Bugs found

Seeds 0 to 3,605 at commit 581967f failed five times. Two were the product's:

| Seed | Bug | Fix |
| --- | --- | --- |
| 1795 | A result was queued in a gateway, and its worker left. The gateway still sent the result, but no longer had the name. The contributor list showed a bare id. | A gateway sends no result whose worker has left; the worker resends it. |
| 1956 | TCP held censuses during a partition and delivered them at its end. They were taken for new, so a worker dead for over 2 s was counted again. | A census carries its gateway's clock, and is dated by it. |

Both seeds stay in the test suite, but any change of timing or of the list of faults moves what a seed
does. What guards each fix is a direct test, in `tests/gateway/` and `tests/liveness/`.

The other three were the simulator's own: a client that did not expect `JobClosed` (twice), and a fake
connection that was reset before it had a protocol and never said so.

With the fixes, seeds 0 to 19,999 at commit 1d62987 broke no promise, nor did 20,000 to 20,405 at 0d884f5.

## Checkers that were wrong

Each of these failed on a correct cluster, and was narrowed to what the promise says:

- A follower may give fewer seals than exist, so a short page is not a missing round. An empty one is.
- Under a partial cut, a well node may not reach the leader. A client leaves such a node, so the first
  reader anywhere stands in for it.

Four others were loosened too far, and are now exact instead:

| The false alarm | The loose cure | Now |
| --- | --- | --- |
| A frozen worker reckons a deadline late, so a start looked shifted | No check while any worker was frozen or cut off | The fake network tells when each task left its gateway. No worker's fault excuses anything |
| For the same reason, a refusal as too old looked early | The same | The same |
| A frame that a cut held back is a sign of life when it arrives | Any worker whose path had been cut might count, dead or not | Only a worker whose bytes arrived in the last 2 s may count. This also checks, for the first time, that a cut-off worker leaves |
| A repeated submit was told `JobClosed` | The error was ignored | It is allowed only if the close dropped that input from the queue (seed 7020) |

## Planted bugs

Seeds, of 40, on which each bug failed the run, with the faults narrowed to those that suit it. The
numbers move by a few with any change of timing. `python -m tests.sim.system.planted` measures them.

| Bug | Caught | By promise |
| --- | --- | --- |
| A receipt before the sync | 9 | 1 |
| A seal by a deposed leader | 36 | 1 or 2 on 17; on the rest the run raised or did not settle |
| A forgotten refusal | 37 | 1 |
| A snapshot without outcomes | 11 | 1 |
| An old resend is not looked up | 37 | 1 |
| A worker counts twice | 19 | 1 |
| An old disk is trusted | 21 | 1 on 5; on the rest the run raised or did not settle |
| A slow takeover | 6 | 3 |
| Deaths lower the floor | 27 | 4 |
| Late work joins another question | 6 | 5 |
| Silent workers stay live | 7 | 6 |

The guess that random faults would expose a trusted old disk was wrong. Old disks, isolation and strikes
mid-seal together caught it on 0 of 40 seeds. It takes an entry on a bare majority, the death of all of
those, and the return of just the one with the old disk. That sequence is now a fault of its own.

## After the speed work

Seeds 0 to 19,999 at `e9d0d1c` had ten failures, and none was a wrong answer.

- Six were seals up to 1.18 s past the deadline. A new leader had been taught to wait for slow gateways, and held
  overdue rounds meanwhile. It no longer does, and 9497 and 16574 are kept as tests.
- 1791, 11642 and 15496 did not settle. In 1791 and 15496 every replica was healthy, but followers now apply in
  batches every 80 ms, and the check wanted all five fully applied at one instant. Each must now have been fully applied
  within the last 100 ms, and at the end of a run all must have applied the same last entry.
- In 8879 a node had no live count. It had stopped hearing a dead node, and needed another replica to confirm that. The
  only other one had regained its majority 0.4 s before, and said nothing while its own count was unknown. It now says
  how many gateways it hears, which is enough.

## After the move to ticks and relays

About 14,000 seeds at `0c97703` had four failures, where 1,200 and 2,000 had shown none. Each is kept as a test.

| Seeds | What happened | Change |
| --- | --- | --- |
| 5266, 5862, 13806 | As a cut healed, each replica lacked a gateway that another heard. No count could be trusted, so a node with a majority said unknown. | The front asks again after the next census, up to four times. Taking the highest count anyway could be wrong. |
| 10737 | A new leader waited 0.5 s past a deadline for claims, and lost power as it sealed. The next one's seal was read 23 ms too late. | The wait is 0.35 s, which leaves room for one more failover. |

The full 20,000 at `67be93e` then had one failure. In seed 18698 the leader's node rebooted, and its successor was elected in
0.19 s but opened no round for a second, so three starts were skipped. That node had two of the four gateways. It was soon heard
again, so they were not given up, but their old links stayed dead. A new leader opened nothing until it had heard most gateways.
A start now waits for them only as long as a seal does, 0.35 s, by the same function. My first version hurried submitted rounds
too, which have no start to miss. A review showed one sealing `short` with no gateway heard, and using up its key.

## Seats' labels

Three wrong labels in a row were found [by hand](silent-or-unoffered.md), and none by 20,000 seeds: no checker compared a seal with
the tasks that had gone out, and few seeds run out of slots. A model that had not seen the fix added both.

| Product | Crowded seeds that failed | Ordinary ones |
| --- | --- | --- |
| Before `5380785` | 52 of 300 | |
| `8739cf2` | 47 of 300 | |
| `7961fae` | 107 of 800 | 5 of 2,000 |
| `3e14df4` | None of 1,000 | None of 2,000 |

It found two more kinds: a living worker's seat unoffered after two failovers, and a lost one's with no failover at all.
Seals give counts and not seats, so two opposite errors in one round would cancel.

## A leader that could not commit, and stayed

Seeds 0 to 19,999 at `ee29562` had one failure, an old bug that the changed timings brought into reach. In 14112 the leader was
cut from one follower, and then its disk filled. It heard a majority, so it stayed. It needed its own disk for a majority, so
nothing committed, and a hand-over waits for the last entry to commit. Two well replicas stood idle for as long as the disk was full.

Handing over without that wait would be about 0.15 s quicker, but not before a term's first commit. Instead a leader counts itself
toward its majority only while its disk keeps up with its followers'. With every disk slow it still counts.
