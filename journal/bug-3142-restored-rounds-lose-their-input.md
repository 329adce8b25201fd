# Bug 3142: after a restore, `set_input` let go of the input of reopened rounds

**Found by** an independent model tester, before stored values were released.

**How it showed.** Three restored rounds of a periodic job sealed short, since their stored input had been swept.

**Cause.** A standing input is pinned when it is replaced, to the last round that has opened. A restore puts open rounds back in the queue.

**Fix.** It is pinned to the last round that had opened before the restore too. The tester's script held in its one run.

**Test.** The last of `tests/rounds/test_objects.py`.
