# Bug 3007: closing a paused job dropped its confirmed inputs

**Found by** an independent model audit of the promises.

**How it showed.** An operator paused a job. Its driver submitted five inputs and closed it, as usual. None had a seal, and nothing counted them.

**Cause.** A pause and a close were the manual's way to abandon a backlog, though two people may give them.

**Fix.** Such a close raises `Conflict`, which names the two cures. `cancel()` is the call that abandons inputs, and they seal as cancelled and count as `withdrawn`. A paused job whose queue is all cancelled closes, and those rounds still seal.

| Not chosen | Why |
| --- | --- |
| Close, and keep the queue until a resume | Kinder to the driver. But a program that pauses and closes to give up would then wait for ever, with no error. |
| Drop only if the same client paused it | Two commands are two clients, and the rule could not be explained. |
| `close(abandon=True)` | A second way to cancel. |

**Cost.** A program that pauses and closes must add a cancel, as the drill did. Entries from before shard format 10 replay as they were.

**Tests.** `tests/replica/test_closing.py`, and `tests/client/test_drivers.py` on real nodes. The audit's script held in its one run.
