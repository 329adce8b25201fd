# Bug 806: a key was graded twice if its round opened during a lookup

**Found by** CI, in one run of three of the upgrade of a spoilt cluster. It showed again in 2 of about 170 repeats.

**How it showed.** A job was resumed, and a queued key was at once submitted again with `version="v2"`. Its round sealed under v2, and so did a second, which started 10 ms later.

**Cause,** by reading. The lookup found the input queued, with no version. By the time that this was judged the round had opened, and an open round of unknown version will not do for a call that names one.

**Fix.** The judgement goes by the version that the round now has.

**Test.** `tests/replica/test_opened_in_a_lookup.py` checks that judgement. No test forces the race itself.

**Cost.** None.
