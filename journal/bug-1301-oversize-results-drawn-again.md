# Bug 1301: a result over 1 MiB was drawn again

**Found by** an independent model tester.

**How it showed.** Three rollouts in ten had a log of 2 MB. Fifty rounds of 50 were `complete`, with a mean of 20 steps where the calls' was 72.

**Cause.** The worker sent a handler error in place of such a value. An error is tried again on another worker, so only the shard's own refusals for size were final.

**Fix.** The shard reads an error that begins with one of `OVERSIZE_TEXTS` as `too_large`, and the seal quotes it.

| Option | Why not |
| --- | --- |
| A new kind of row | Released relays refuse it, and released workers would stay wrong. |
| Send the first 1 MiB and a byte | It needs no change to nodes, but uploads what is sure to be refused, and leaves released workers wrong too. |

The text mends workers of 0.8.0 with no upgrade, as real processes showed with results of 2 MB and 9 MB.

**The rest of its kind.**

- A command's line of over 8 MiB, a value nested too deep, a huge integer and a `MemoryError` while encoding are all refused so.
- `too_large` earned a strike. A worker whose results were all large was benched, and later rounds were `complete` without it. It now earns none, so such a worker keeps its rounds `partial` until it is mended.
- `map` asked such a round again if it had also met a fault or a slow provider. It no longer does.

**Left as it is.** A value that is invalid, such as NaN or one that cannot be encoded, is still tried again, as promise 4 has it. The seal shows that in `retried` and quotes the value, and `attempts=1` forbids it.
If two workers already had the seat, the other's result still counts. And a command that itself reports a `MemoryError` has only failed.

**Tests.** `tests/seats/test_oversize.py`.
