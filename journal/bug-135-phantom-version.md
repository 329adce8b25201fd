# Bug 135: a round sealed short beside idle workers, bound to a version that none had, or to none

**Found by** an independent model tester of seats and statuses.

**How it showed.** A job named no version. Its round opened with no matching worker, and ten joined a second later. It sealed `short` with all
seats unoffered, under the version of a worker that lacked the job's tag or had died. In 15 of 99 aimed tries, a round whose first worker came
while its opening was being logged was never dealt.

**Cause.** Gateways list every version on their rosters, even with no able worker, and `Fleet.free_choices` picked from that list.
In the second case, the new round noted the workers that had just come as those that it already knew, and waited for more.

**Fix.** With no able worker of any version, a round opens undecided. An undecided round is looked at once more after it opens.
Reading found a third way: an open round took the version to which the next *queued* input was bound. It now chooses freely.

**Tests.** `tests/seats/test_versions.py`.

**Cost.** One more look for each undecided round.
