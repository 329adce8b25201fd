# Bug 228: when too few disks took writes, calls timed out with no cause

**Found by** CI, where `test_when_all_disks_fill_nothing_is_confirmed_until_there_is_room` failed now and then. It cost a landing.

**How it showed.** With every disk full, `client.job(name)` raised "the cluster did not answer within 2 s", and said nothing of disks.

**Cause.** To open a job takes a commit. A small entry often still fits in the last page of the log's file, so the test mostly passed, and got its error from
the `submit` that follows. When the entry did not fit, the leader went on leading, as its followers still answered, and the call waited for a commit that could not come.

**Wrong guess.** The failure was first put down to a busy host. Opening the job five times in a row shows it on an idle one.

**Fix.** A follower tells its leader that its last write failed. When the rest make no quorum, the leader refuses the calls that need the log as `Unavailable`, and names the
nodes. The client retries, and its timeout gives that cause. A replica that cannot be elected for its disk tells the fronts, which add that to "reaches no leader".
A disk that is only slow refuses nothing, or calls would be sent again for ever while their entries were being written.

**Test.** `test_calls_name_the_cause_when_too_few_disks_take_writes` in `tests/faults/test_full_disks.py`. The test that failed is unchanged.

**Cost.** One more field in two messages between nodes. The time was not measured.
