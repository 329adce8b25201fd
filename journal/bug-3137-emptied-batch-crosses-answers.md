# Bug 3137: a batch handler that emptied its list got past the check of order

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A handler sorted its list and took pieces off it, or popped from its end. Every input got another's result, in `complete` seals.

**Cause.** The order was compared only after the call, and only if the length was unchanged.

**Fix.** The list notes any change but taking from its front, and the call is then split. Splitting at every change would punish the right and common `del tasks[:n]`.
`heapq` changes a list without its methods, so a handler that drains a heap is still unseen.

**A regression, 3180.** The first fix called a list that had grown reordered, so a handler that padded its batch failed every task. A second tester found it. Padding is allowed again, and a call of one task is never out of order.

**Test.** `tests/worker/test_batches.py`.
