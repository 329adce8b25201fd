# Bug 247: the fix for bug 209 read sealed rounds one at a time

**Found by** an independent model tester of the fixes to seats and keys.

**How it showed.** A client 25 ms away gathered 800 reads of every second round. 505 timed out, though all had sealed.

**Cause.** Past eight calls, all shared one poll, whose page ended at the first round that nobody wanted.

**Fix.** If the wanted rounds have gaps, the client asks how many have sealed, and reads those side by side.

**Test.** `tests/client/test_waiters.py`.

**Cost.** One more call for each pass over rounds with gaps.
