# Bug 111: a late copy of a submit or a change undid a later call (the shard's side)

**Found by** independent model testers of drivers, of storage and of the record of calls.

**How it showed.** After a slow path or a frozen node, withdrawn inputs ran, a corrected input reverted, and a `cancel()` dropped inputs that were accepted after it had returned.

**Cause.** A copy was known only by its request id, which a cancel or a replace forgot, or by the serials of the last 32 clients. The copy that was answered often logged nothing, so there was no id to know.

**Fix.** A call carries the count of changes that its caller had seen, and is `Stale` if what it would overwrite has been stamped since (`stamps.py`). Only a caller that still waits makes it afresh
(`wire/caller.py`, for Python, HTTP and the command line). A resent call stamps even if it changes nothing. A request that its key no longer leads to goes to history for an hour, so a resend gets its first round.
A cancel first shuts out earlier submits, and then withdraws only up to the round that this found.

**Weighed and dropped.** One stamp for all settings: a driver that sets its input in a loop would have starved an operator's `pause`. Each setting has its own.

**What is left.** Over HTTP the node is the caller: see [bug-111-http.md](bug-111-http.md).
A `cancel` that timed out may still withdraw an input that was queued before it, even if that was submitted again since.

**Tests.** `tests/client/test_late_copies.py` and `tests/rounds/test_stamps.py`.

**Cost.** Format 4. A change takes one more trip, and a cancel two commits. A submit whose key has changed since its caller last asked takes two more trips. A replace, a retry and a withdrawal each store one more record. Speed was not measured.
