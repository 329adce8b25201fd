# Bug 3300: a full audit log stalled its shard

**Found** while [pushing one busy job among idle ones](limits.md), with `scenarios/one-busy-job.toml`, in both of two runs on three nodes of 8 cores.

**How it showed.** The drill resumes its 6,000 idle jobs within a second. Their two shards then took steps of 330 to 480 ms for about five seconds, on every replica.
The small jobs on those shards skipped 53 and 63 starts, and their seals came up to 2.8 s past their deadlines, which breaks promises 3 and 8. Closing the jobs did the same.

**Cause.** The meter put 2.0 of the replicas' 3.4 cores in `Machine.apply`. Each resume is written to the shard's audit log. Once that holds its 2,048 events, each new one
pushes out the oldest of the commonest deed, and `_make_room` found it by going through the events in order. With the jobs' creation in the older half, that was 1,000 events for each command.

**Wrong guess:** that a change to one job went through the other 3,000. None does.

**Fix.** The log keeps each deed's events in order, and compares only their first ones. Which event goes is part of the replicated state, and is unchanged:
500 random histories gave the same bytes from both versions after every event, with and without totals.

| Microseconds for each event, on a full log | Resumes after creates | Pauses after those |
| --- | --- | --- |
| Before | 559 | 752 |
| After | 12 | 13 |

**Test.** `test_a_full_log_makes_room_without_going_through_its_events` counts the events that it looks at, and fails without the fix.
