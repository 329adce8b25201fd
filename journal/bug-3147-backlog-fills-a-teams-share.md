# Bug 3147: a queue on disk filled its team's share, and never ran

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `--team-max-bytes 20M`, 900 inputs of 100 KB were accepted and none sealed. The trim that `blocked` advised freed nothing.

**Cause.** Queued inputs on disk counted as history, and only running frees them. A follower's backlog likewise keeps its source from being trimmed.

**Fix.** A job's queue counts toward neither its team's share nor its own part of a disk that is filling. A follower works off its backlog in a full team; its source is stopped, so that ends.

**Cost.** A team can hold more than its share in queues, within [their own limits](../docs/concepts.md#admission).

**Test.** `test_what_only_running_can_free_stops_no_round` in `tests/replica/test_disk_shares.py`.
