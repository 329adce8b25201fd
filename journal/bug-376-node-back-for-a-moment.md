# Bug 376: a node that was back for a moment left the live count unknown (open)

**Found by** the simulator, in one of 3,000 fresh seeds with `--mix outages`: 4101285.

**How it showed.** Two well nodes of three gave no count for about 2 s. No count was wrong.

**Cause.** The third node came back from an outage for 0.07 s, and froze. A shard's leader heard it in that time, and the catalog's replicas did not.
That is the sign of a split which hides workers (`model/hearsay.py`), and a leader's word stands for 3 s.

**Why it was left.** In a real split the word is repeated, but an idle leader repeats it too seldom to tell the two apart within the 2 s in which a count is owed.
To count without the repeat would give a low count in a split, which is worse than none. Leaders could speak more often, or take their word back. Neither was tried.

**Test.** `tests/known/test_376_node_back_for_a_moment.py`, an expected failure.
