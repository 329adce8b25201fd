# Bug 182: a second power cut shifted a periodic job's schedule

**Found by** an independent model tester of power cuts.

**How it showed.** When power failed again within a second of the shard having a leader, 2.5 s of the schedule were neither run nor reported as skipped. Nodes also logged a false `wall clock has moved`.

**Cause.** A follower saved its calendar as soon as it heard a leader, before it had applied the entry with the outage. The next leader believed that lowest estimate.

**Fix.** The leader's `Clock` notice carries the sum of all outages, and the clock's file keeps it. The calendar no longer depends on how much of the log has been applied.

**Test.** The second outage in `tests/replica/test_anchor.py`.

**Cost.** One more field in the notice and in format 4 of the file.
