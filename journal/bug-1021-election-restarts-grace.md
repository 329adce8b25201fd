# Bug 1021: an election started a round's `grace` again

**Found by** an independent model tester of the core.

**How it showed.** With `grace=6`, a round had its quorum at once, lost its leader after 5 s, and closed after 11.2 s.

**Cause.** Only the leader's memory had the end of the grace.

**Fix.** It is logged with the round's seats. A grace of 0.75 s or less is not, as with a patience that brief.

**Test.** The last in `tests/seats/test_succession.py`.

**Cost.** Shard format 9, and one more record of seats for each round with such a grace. Not measured.
