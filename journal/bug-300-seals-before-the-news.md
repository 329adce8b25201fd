# Bug 300: `map` gave sound rows as short when an outage failed the last of its rounds

**Found by** an independent model tester of seats and pacing. It is older than this round's fixes.

**How it showed.** The provider went down while all 60 rows of a file were running. In about half of the runs, `map` ended after 2 s with some 30 rows short, and asked none again.

**Cause.** `map` asks a failed round again if its job was slowed. It heard of that only from its batches, which are up to a second apart while it waits, and the seals came first.
Nor would a later batch have helped: a job with no work left was said not to be slowed.

**Fix.** Before it judges a page with a failed round, `map` asks for the job's pace. The reply tells of a slowdown even if the job is idle.

**Still open.** Moving the outage by a few tenths of a second showed a second cause. Where quicker rows between the failed ones were already graded, no six rounds in a row fail,
and with no inputs left the job never slows. `map` then takes them for bad rows: `tests/known/test_300_scattered_outage.py`. Running the file again grades them.
Counting failures in the order of time was weighed, and not tried. Bad rows that fail at once, or only after a long call, come in such runs too, and would each cost a probe's 3 s.
No rule can tell these rounds from bad rows that fail after a long call: the results and their times are the same. Only another ask can, and `map` promises to give a bad row's short seal without one.
By reading, a seal can also still be judged in the moment before the sixth round has failed.

**Tests.** `tests/client/test_late_news.py`.

**Cost.** One more call for each page of seals that has a short or partial round with failed seats. Not measured.
