# Bug 275: with one link cut, a node answered for none of the jobs that the other end led

**Found by** an independent model tester of the core.

**How it showed.** HTTP gave 503, and `node=` timed out, for as long as the cut lasted, though rounds went on. Since the fix for bug 113, that included seals that the node held.

**Cause.** A front, and a follower that confirms a read, used only their own links to the leader. Such a cut causes no election.

**Fix.** A front that has had no leader of a group at two looks, a second apart, finds a follower that has one and sends its calls through that (`front/detours.py`).
It asks the leader through the follower ten times a second, and gives up its calls when that fails or the term ends. Ordinary failovers are over before any of this begins.

**Wrong guess.** It first took the follower's word that it had a leader. An independent model tester of the fix held a reader for 4 s with a follower that the leader no longer heard.

**Test.** `tests/faults/test_one_cut_link.py` and `tests/front/test_detours.py`.

**Cost.** The node still fails such calls for the first 1 to 2 s of a cut, and is not ready while its own replica is behind. While a group has no leader, each front asks its replicas ten times a second.
