# Bug 183: one job's load cost its shard the leader

**Found by** an independent model reader of this journal, as four open items. Each was run again on three nodes that shared four cores of a busy host,
beside a job with a period and a deadline of 0.5 s and workers of its own.

## Five rounds of 64 MiB at once

**How it showed.** The leader changed 1, 3 and 2 times in three runs, and the other job lost 3 or 4 starts in each. With snapshots turned off it never changed.

**Cause.** The call that held the interpreter was `free`. A snapshot was one `bytes`, which the disk's thread handed back to the loop. To free 320 MiB took 80 ms of CPU.

**Fix.** A shard's snapshot is built in an anonymous mapping, which Python frees without the interpreter, and the disk's thread lets go of it. Three runs then had no election and no skipped start.

**Wrong guesses.** The checksum holds the interpreter for 6 ms at most, and the writes for 9.

**Test.** `tests/storage/test_large_snapshots.py`.

**Cost and limit.** A few more bytes in a snapshot, whose format is the same. One that is sent to a follower is still freed on the loop.

## Thousands of open rounds: still open

With 2,600 open rounds there was no election. With 16,000 there were two while they opened. After the leader was then killed, the other job had a gap of 2.1 s and lost two starts.
On a bench, a new leader takes 0.39 s to inherit so many, and a full collection 0.55 s. An election's timeout is 0.13 s.

A profile showed no one call to remove: the largest that could go is a sixth of the inheriting. That would have to be done in steps, while reports arrive for rounds that the
leader does not know yet, and Python 3.11 cannot collect in steps. Neither was built. [Quiet rounds](quiet-rounds.md) later did away with both.

## A flood of submits, and a slowed leader

| Load, three runs each | Elections | The other job's longest gap | Its skipped starts |
| --- | --- | --- | --- |
| 2,000 callers of single submits, 3,000 to 4,000 a second, of which two thirds were refused | 0, 3, 2 | 1.3 s | 0 |
| 15,000 small rounds, with the leader stopped for 4 ms in every 6 | 2, 5, 1 | 1.1 s | 0 |

The leader still changes. Whether it was deposed, or handed over as a starved leader now does, was not traced. No gap was long enough to show a seal past its deadline plus 1 s,
so nothing was changed and there is no expected failure. In two of the slowed runs, one round of the other job was not `complete`, and its seats were not examined.
