# Bug 531: a frozen worker stays live while its upload arrives

**Found by** an independent model tester of seals.

**How it showed.** A worker that froze with 1 MB on a link of 1 Mbit/s was counted for 8 s more.

**Cause.** Any bytes are a sign of life, dated when they arrive. Buffers held the rest of the value.

**Fix.** None yet. Until the value ends, the gateway gets the same bytes from a live worker and a frozen one, so dating a frame by its first byte would drop
live uploaders from the count. Telling them apart needs a worker protocol in which values go in acknowledged parts.

**Test.** `tests/known/test_531_frozen_uploader.py`, an expected failure.

**Cost.** None.
