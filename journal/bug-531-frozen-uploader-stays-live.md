# Bug 531: a frozen worker stayed live while its upload arrived

**Found by** an independent model tester of seals.

**How it showed.** A worker that froze with 1 MB on a link of 1 Mbit/s was counted for 8 s more.

**Cause.** Any bytes are a sign of life, dated when they arrive. Buffers held the rest of the value.

**Fix.** The bytes now wait in the worker's process, and so freeze with it. In worker protocol 2 a gateway reports how much it has read, and when. The worker keeps
about 0.3 s of bytes queued on the link (`worker/pacer.py`). The same worker now leaves the count in about a second. Each end falls back to protocol 1, so they may be upgraded in either order.

A live worker must not suffer when reports are late. So it sends 16 bytes at each beat though its window is full, only the delay on the way up shrinks the window, and a download that holds up the reports widens it.

| Weighed | Why not |
| --- | --- |
| Date a frame by its first byte | A live uploader would leave the count. |
| Limit the kernel's unsent bytes | A proxy or load balancer takes seconds of them at once. |

## Workers that do not pace

A gateway gets the same bytes from a live one and a frozen one until the buffers are empty, so it must refuse something.

| Weighed | What it does |
| --- | --- |
| Refuse a value of over 64 KiB at its frame's header | A model's review proposed it. A header gives only the frame's size, and released workers put all their waiting results in one frame. So 40 answers of 2 KB, resent after a failover, would end a sound worker on any link. A final refusal also ends just the workers that have large values, and a round could then be `complete` on the small ones. It was not built. |
| Count no bytes of an unfinished frame | A live uploader would be silent, and a round could be `complete` without it. |
| **Send a worker away once a frame of over 64 KiB has taken 0.75 s** | Built. The refusal names the cure, and is one that workers retry, so a live worker keeps its seat in the base. Nothing changes on a link of 12 Mbit/s or more. |

With 1 MB at 0.25 to 4 Mbit/s, a frozen worker is now silent within 1.1 s. Each gap between two reads counts for 0.25 s at most, so one stall of the link or the gateway sends nobody away.
A live worker on such a link tries again and again, and its round is `partial` or `short`. The simulator's workers cannot pace, since they add frames of their own, so it runs with this limit off.

**What is left.** Only the first was run:

- Whole frames are signs of life, so a backlog of small ones keeps a frozen worker live until they have all arrived (bug 2007). No rule is known. A live worker's bytes are the same, and the answer to any question waits behind them.
  One that is sent away resends them in one large frame, which would then never arrive.
- A relay does not pace, and is meant to be on its workers' machine.
- A link may give each uploader under about 16 KiB a second, or slow several times over in the middle of a value.

**Tests.** `tests/liveness/test_uploads.py`.

**Cost.** A value of 1 MB takes up to three more round trips on a fast link, and one of 64 KiB one more. A direct worker gets a frame of 24 bytes for each 4 KiB or each read, whichever is more.
The drills' and the simulator's workers stay on protocol 1, so the cost to a storm is not measured. One run each, on real processes and a busy host:

| Load | Before | After |
| --- | --- | --- |
| 1 MB at 1 Mbit/s | 8.2 s | 8.2 s |
| Eight workers' 200 kB, on one link of 2 Mbit/s | 6.5 s | 6.5 s |
| Eight inputs and results of 200 kB, at 2 Mbit/s each way | 7.5 s | 7.9 s |
| Four workers' 1 MB on loopback: one round | 0.11 s | 0.18 s |
| And 20 rounds | 2.3 s | 2.1 s |
