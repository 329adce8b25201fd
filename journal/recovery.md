# Recovery is an election that everyone must vote in

docs/recovery.md has the rules and the safety argument. This is how they were reached.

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

## An empty replica could win a forced recovery

On a loaded machine, the forced-recovery test lost its job in about one run in five. The logs showed the empty
replica leading first. Most likely its one trial request was dropped before its link to the good replica was up, so
nobody objected. An empty log now needs four unopposed trials in a row. In 14 loaded runs after that, the good
replica won 13 times, and one run timed out with no winner. A replica with a short log, not an empty one, can still
win the same way.
