# Bug 508: a backlog filled the followers' disks, and could not be deleted

**Found by** an independent model tester of storage, after a model's reading of this journal.

**How it showed.** The leader had 2,500 MiB of disk, and the followers 600. One job's queue filled both, with no `Overloaded`. Every job of the shard stopped, and a delete could not be logged.

**Cause.** Only the leader's disk was asked for room. The reserve that stops new rounds had the same fault.

**Fix.** Each replica tells the others its room whenever that changes by 2%: see `replica/history/disks.py`. The queue on disk goes by the fullest replica in reach. No round opens unless a majority has the reserve.

**Test.** `test_the_followers_disks_bound_a_backlog_and_new_rounds`, in `tests/faults/test_full_disks.py`.

**Cost.** Link protocol 7 adds a notice. While one replica's disk is nearly full, inputs that do not fit in memory are refused, with that node's name.
