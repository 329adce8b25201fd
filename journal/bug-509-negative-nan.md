# Bug 509: an old key with a negative NaN was not found by its plain twin

**Found in** the journal, by a model reviewer who listed what it admits.

**How it showed.** An input that an early release had stored with a negative NaN gave `Conflict` once it had been through JSON.

**Cause.** Those releases hashed a NaN's sign, and JSON drops it.

**Fix.** An input whose NaNs are all plain is also sent with the hash that it would have if they were all negative, as arithmetic makes them on x86.

That left an input with NaNs of both signs. If a key has a seal from before format 4 and no round with the call's hash, the leader now tries up to 8,192 mixes of signs, on a thread.
Those with the fewest changes of sign are first, so it finds any mix of 13, one odd NaN among 90, and two long columns.

**Weighed and dropped.** Giving the call the stored hash. A retry would then be sealed with a hash that its driver does not know, and `map` would submit it for ever. The old round takes the call's hash instead.

**What is left.** The key holds just a hash, and each NaN doubles the mixes, so no search can cover them all. An input that was sealed only after the upgrade is not searched for,
since its reader checks that seal against its own two hashes. Both get a clear `Conflict`, and the very input still finds its round.

**Tests.** `tests/client/test_odd_arguments.py` and `test_old_nans.py`, and `tests/known/test_509_scattered_nans.py` for what is left.

**Cost.** The sender decodes and encodes once more an input that may hold a NaN, and a batch of inputs with NaNs is not logged in columns. A changed input with a NaN reads its key's seals,
and for an old key hashes up to 64 MiB. Not measured.
