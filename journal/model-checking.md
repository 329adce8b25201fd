# Model-checking the recovery rule

## The problem

The rule for old and empty disks had a written argument and 20,000 passing simulator seeds. Neither is good at
faults that must come in one exact order, with one message held for the whole time. So the rule was modelled from
the code, and the code was read against the model.

## What was found

Each has one bad disk at a time, and is a test in `tests/consensus/test_late_messages.py` that failed before its fix.

| Counterexample | Found by | Fix |
| --- | --- | --- |
| b stands and is rolled back. Its new identity stands in the same term, and wins with a short log on the votes sent to the old one | Reading; the model confirms it (`NO_ADDRESSEE`) | A vote names the identity that asked |
| c stands and b votes. b loses its disk, and the old leader a seats it again and commits with it. Then a loses its disk and grants c's delayed request. c has every name and lacks the commit | Reading; the model confirms it (`NO_ROLL`) | Votes must come from the identities that granted the trial |
| A replica moves host and stores a new identity. Later it returns to the first host on an image from that moment. The mark left there matches the last write but one, and proves an identity that has written much more | Reading; marks are outside the model | The last write but one counts only under the same identity |

The written argument for the second said that a good disk acknowledged each entry before it voted. It did not say
good *when*. Two fixes were weighed and not built. An expiry on ballots would make safety depend on clocks. A second
round of votes after the win would cost a round trip. The trial is already a first round, so the roll costs no message.

The tests on real processes, in `tests/faults`, found two more:

- A leader with under 256 MiB free refused every new round, though both peers had room. Its log still synced,
  so nothing made it hand over. Replicas now report a nearly full disk, and such a leader yields to one with room.
- A node that returned after a forced recovery took the new log but kept its history, and served the lost seals
  under round numbers that had been used again. It now erases its history as it installs the snapshot.

## Making the search fit

Logs are paths in one shared tree, messages are implied by what was once sent, and replicas are sorted after every
step. That alone was not enough. Most states lay in runs that had used their last entry, where votes and restarts can
no longer cause a loss. Cutting those off gave, in states:

| Replicas, elections, entries, faults | Before | After |
| --- | --- | --- |
| 5, 1, 2, 2 | 15,182,631 | 1,873,917 |
| 5, 1, 3, 1 | 22,554,413 | 5,581,279 |

Five replicas with (1 election, 3 entries, 2 faults) or (2, 2, 2) did not finish in 280 s, and are not claimed.

## A wrong guess

The unanimous first entry looked like the fence, so taking it out should have lost an entry. With the roll in place
it does not, at three replicas, 2 elections, 3 entries and 1 fault. Without the roll it does. The fence that matters
is that a vote raises the voter's term on disk. Unanimity stays, since those bounds are too small to retire it.
