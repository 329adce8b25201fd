# Bug 354: `seal.skipped` raised `AttributeError`

**Found by** a fixer, whose load script followed the manual.

**Cause.** The page on overload names it, but only `seal.record` had the field.

**Fix.** A seal has it too.

**Test.** `tests/client/test_skipped_starts.py`.

**Cost.** None.
