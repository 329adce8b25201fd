# Recovery is an election that everyone must vote in

`consensus/__init__.py` has the rules and the safety argument. This is how they were reached.

## Problem

A disk cannot tell that it is an old copy. The starting design had three rules: a mark in shared memory, replacement under a new
identity, and a separate protocol for when too few replicas are proven. In that protocol each replica durably stops under a numbered attempt and then
reports its log.

## Options

These were weighed by looking for counterexamples on paper. Only the chosen ones were built.

| Question | Option | Outcome |
| --- | --- | --- |
| Replacing an identity | Remove it, then add the new one | Five replicas with two rebooting shrink to three, and two bad disks then lose a commit |
| | Swap it in one entry | {a, old b} and {new b, c} are both quorums |
| | Vacate the seat, then fill it | Chosen. The quorum never shrinks |
| Too few are proven | A stop-and-report protocol | A second state machine with its own durable state, and a stopped replica blocks a majority that comes back |
| | An election that needs every name | A vote already is a durable promise and a comparison of logs. But alone it is unsafe: a replica that has voted can still commit in a later term with an identity that is about to die |
| | That, with a first commit that also needs every name | Chosen. It adds one flag to the membership and one more way to win |
| Founding | A fixed first identity, so that a majority can start | Restoring a founding folder on a new host revives that identity with an empty log |
| | Vacant seats | Chosen. The price is that every founder must be up once |
| The mark | A count of writes | Two copies of a disk can reach the same count by different writes |
| | The count and the write's checksum | Chosen |

## What the simulator found

- A new replica that rebooted between catching up and storing its seat still counted as an empty disk. With one more wiped disk, a
  group of four stopped for no reason (seed 5856, 1 of 6,000). A replica now stops being lost when it has caught up, before it is seated.
- We let only seated candidates take precedence in a tie. After a power cut nobody is seated, and a trial from a short log made
  two better candidates stand at the same instant, term after term (seed 129 and others; 12 of 20,000 seeds failed in that run, one of
  them from a fault in the fake disk). Precedence is now a total order, and that wake-up is staggered by rank.

No seed has changed an applied entry. After these fixes, seeds 0 to 19,999 pass.

## Do the tests have teeth?

Each bug was planted in turn.

| Planted bug | Random seeds failing, of 600 | Scripted tests failing |
| --- | --- | --- |
| A majority of names is enough to recover | 84 | 18 |
| No new identity | 12 | 11 |
| Every disk counts as proven | 8 | 11 |
| Acknowledge before the sync | 3 | 1 |
| Vote before the sync | 0 | 1 |
| No fence | 0 | 1 |
| Swap an identity in one entry | 0 | 1 |
| Commit an earlier term's entry by counting copies | 0 | 1 |

The last four need interleavings that random faults rarely reach. Their scripted tests pin the rule and do not show the loss,
so those rules rest on the argument and on model checking.

## A worse log could win a forced recovery

On a loaded machine, the forced-recovery test lost its job in about one run in five. The logs showed the empty
replica leading first. A forced candidate asked once, and took half a second of silence for consent.

| Rule | Outcome |
| --- | --- |
| An empty log needs four unopposed trials | The good replica won 13 of 14 loaded runs, and one had no winner. A short log could still win |
| Trials go on every 60 to 90 ms, and a replica is gone only when it has ignored 25 in a row | Chosen. 20 of 20 runs passed on two cores beside four busy loops |

Under the first rule, 8 of the 12 simulated cases in `tests/consensus/test_recovery.py` failed: 30% of messages lost, a link
that comes up after 1.4 s, and a better log whose votes are lost and whose requests are not. All pass under the second. We did not
find out why that one run had no winner. The consent was passed on in a single message and lasted 5 s; it is now repeated with
each trial and lasts 10.

## Returning the lead to an overloaded node

A node that is short of CPU keeps up as a follower, takes its shard back after 5 s, and loses it again. Only its record as a
leader shows that, so the wait doubles each time that it leads for under a minute. Each replica keeps the record for itself, which
needs no message and no stored state.
