# Bug 760: one driver's Ctrl-C or timeout withdrew inputs that another had submitted too

**Found by** an independent model tester of the clients.

**How it showed.** A second run of a half-graded file got 45 grades of 60, and then `Cancelled`, when the first was interrupted.

**Cause.** While a run replays stored grades, its submits past its slow start only look for a round. One that found an unsettled round was given it without becoming an owner, or binding its version.

**Fix.** Such a submit shares its round as any other does.

**Test.** `tests/replica/test_shared_rounds.py`.

**Cost.** That sharing is logged. Not measured.
