# Bug 111: an HTTP request that lay unread in a frozen node undid a later one

**Found by** the fixer of the rest of this bug, by reading.

**How it showed.** A sender gave up on a frozen node, left its connection open, and went on through another node. On the thaw a corrected input reverted.
A change, a cancel, a create and a delete did the like.

**Cause.** Over HTTP the front is the caller. It made a stale call afresh for as long as the connection was open.

**Fix.** The front knows when it has stood still (`web/stalls.py`): a SIGCONT, or half a second without a tick. A request that was in hand or unread then gets 503
before any step that could undo another. A submit without `replace` goes on if its count of changes is older than the request, since the shard then refuses it only if it is stale.
The first fix let a `replace` through too, and an independent tester found that it undid a key's first input, which leaves no stamp.

**What no node can do.** A request that the network held, or the kernel of a frozen machine never took, arrives as a new one does. Its sender must close the connection.

**Tests.** `tests/web/test_late_requests.py`.

**Cost.** After a stall, changes that were on their way get 503 though their senders may still want them. The front ticks 20 times a second. Not measured.
