# Bug 765: a submit that raised `Overloaded` was graded anyway

**Found by** an independent model tester who checked a record of clients' calls.

**How it showed.** After every disk was full for 2 s, 126 of 477 refused submits had rounds.

**Cause.** A full disk fails the waiting calls, but their commands stay on their way to the log. A resend was looked up before its first copy applied, and refused. Its stamp came behind that copy, too late to shut it out.

**Fix.** Once the stamp has committed, a refused resend is looked up again, and gets its first copy's round if there is one.

**Test.** `tests/replica/test_refused_resends.py`.

**Cost.** One more lookup for a batch with refused resends. Not measured.
