# Bug 154: after a reboot, a leader's first seals had a `sealed_at` in the future

**Found by** an independent model tester of power cuts.

**How it showed.** Seals were read 3 to 8 s before their `sealed_at`, in 5 of 21 outages.

**Cause.** The time came from the shard's clock less an offset that was measured every 0.1 s, and that clock jumps when a rebooted replica hears its peers.

**Fix.** The leader reads the wall clock as it seals.

**Test.** `tests/seats/test_sealed_at.py`.

**Cost.** None.
