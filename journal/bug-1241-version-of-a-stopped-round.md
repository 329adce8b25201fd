# Bug 1241: `(as round N)` took any version if that round got none

**Found by** a model developer, from a lead that had not been tried.

**How it showed.** Round N was stopped with `running`, or reached its deadline, before any worker came. A request that named it got 200 and any version, so a file could be split over two. So did one that named a round which did not exist.

**Cause.** [Bug 526's fix](bug-526-one-chooser.md) refused only a withdrawn round.

**Fix.** Every round that can no longer get a version gives 409.

**Test.** The last in `tests/client/test_undecided_batches.py`.

**Cost.** An empty round of workers that state no version looks the same, so its caller must name `(none)`.
