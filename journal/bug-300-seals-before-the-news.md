# Bug 300: `map` gave sound rows as short when an outage failed the last of its rounds

**Found by** an independent model tester of seats and pacing. It is older than this round's fixes.

**How it showed.** The provider went down while all 60 rows of a file were running. In about half of the runs, `map` ended after 2 s with some 30 rows short, and asked none again.

**Cause.** `map` asks a failed round again if its job was slowed. It heard of that only from its batches, which are up to a second apart while it waits, and the seals came first.
Nor would a later batch have helped: a job with no work left was said not to be slowed.

**Fix.** Before it judges a page with a failed round, `map` asks for the job's pace. The reply tells of a slowdown even if the job is idle.

Moving the outage by a few tenths of a second showed [a second cause](bug-530-outage-among-the-last-inputs.md).

**Tests.** `tests/client/test_late_news.py`.

**Cost.** One more call for each page of seals that has a short or partial round with failed seats. Not measured.
