# Bug 354: `seal.skipped` raised `AttributeError`

**Found by** a fixer, whose load script followed the manual.

**Cause.** The page on overload names it, but only `seal.record` had the field.

**Fix.** A seal has it too.

So it has `closed_by`, which an independent model tester found to be missing in the same way.

**Test.** `tests/client/test_seal_members.py`.

**Cost.** None.
