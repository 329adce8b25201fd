# Bug 501: a result that is spoilt in the leader's memory is sealed

**Open,** and not tried. No trigger on real processes is known.

Only the leader combines a round's values, and every replica applies its seal alike, so [their digests](bug-501-spoilt-leader.md) show nothing. A follower that checks the result must do so before it acknowledges the entry, and a later election can still commit the leader's copy. So the check has to come before the seal is logged, which is a second round trip for each seal, and the combining again on a follower.

`tests/known/test_501_leader_that_differs.py` shows it.
