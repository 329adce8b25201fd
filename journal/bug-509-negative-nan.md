# Bug 509: an old key with a negative NaN was not found by its plain twin

**Found in** the journal, by a model reviewer who listed what it admits.

**How it showed.** An input that an early release had stored with a negative NaN gave `Conflict` once it had been through JSON.

**Cause.** Those releases hashed a NaN's sign, and JSON drops it.

**Fix.** An input whose NaNs are all plain is also sent with the hash that it would have if they were all negative, as arithmetic makes them on x86.

**What is left.** An old input that mixed signs, or had a payload, is found only by that very input. The key holds just a hash, and there are too many twins to try.

**Tests.** `tests/client/test_odd_arguments.py`, and `tests/known/test_509_mixed_nans.py` for what is left.

**Cost.** The sender decodes and encodes once more an input that may hold a NaN, and a batch of inputs with NaNs is not logged in columns. Not measured.
