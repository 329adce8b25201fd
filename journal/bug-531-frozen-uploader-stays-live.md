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

**What is left.** A gateway gets the same bytes from a live worker and a frozen one until the buffers are empty, so it cannot mend these without dropping live uploaders:

- A worker of protocol 1, or one whose slow link leads to its relay: `tests/known/test_531_frozen_uploader.py`.
- A link that gives each uploader under about 16 KiB a second, or that slows several times over in the middle of a value. That is worked out, and was not run.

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
