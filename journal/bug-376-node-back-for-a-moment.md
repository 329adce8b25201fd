# Bug 376: a node that was back for a moment left the live count unknown

**Found by** the simulator, in one of 3,000 fresh seeds with `--mix outages`: 4101285.

**How it showed.** Two well nodes of three gave no count for about 2 s. No count was wrong.

**Cause.** The third node came back from an outage for 0.07 s, and froze. A shard's leader heard it in that time, and the catalog's replicas did not.
That is the sign of a split which hides workers (`model/hearsay.py`), and a leader's word stood for 3 s.

**Fix.** A leader's updates already name the nodes that it has lost. For the count, that now takes back its shard's word once this is a second old, and an idle leader says so at once, as it does when it hears the node again.
Other shards' word stands, and the second covers an election in a real split. Seats still wait out the whole 3 s.

**Wrong guess.** At first a leader took back only its own word. Another seed then showed the lost node to have been the leader that gave it.

**Tests.** `tests/liveness/test_word_taken_back.py`. Other changes had moved the seed, which no longer showed the bug.

**Cost.** One more update for each gateway when an idle leader loses or regains a node. No message changes. Not measured.
