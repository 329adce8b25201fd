# Bug 149: the dashboard showed false figures, and `explain` blamed slow workers for a rate limit

Found by independent model testers, one of whom drove the dashboard in Chromium.

| Shown | Cause | Fix |
| --- | --- | --- |
| A p99 14 times too high | Each job gave at most 8 rounds a second, unweighted | Each stands for its share of the job's rounds, and the tile says that it is a sample |
| A flat line through 26 s offline | Only 30 s counted as a gap | Three missed listings break the lines, and the tiles say how long they saw |
| 1% short for 5 of 5 | Withdrawn inputs counted as rounds | A job counts them |
| "2.01 s of 1 s" | The job's current deadline was used | A job keeps its recent rounds' deadlines |
| "blocked" by an old 429 | The throttle outlives the trouble | It is given only with a queue, or trouble in an open round |
| The wrong round's number, or a deleted job's | The box froze on focus, and the choice outlived its job | It freezes only while typed in, and the choice holds the job's id |
| "100%" for 99.6%, `}` as an error, "blocked" for closed | Formatting | Mended |

A task that waits to retry keeps its seat, so its seat was "running", and its error went only to the throttle. The seal now counts
such seats and quotes the error. A new leader knows only the retries that it has heard of. A browser cannot ask for a job named `.` or `..`, and the page now says so.

**Tests:** the last two of `tests/web/test_dashboard.py`, and the last of `tests/client/test_explanations.py` and of `tests/seats/test_throttles.py`.

**Cost:** about 80 bytes for each job, in a shard's state and in a listing. Inputs withdrawn before format 4 still count as rounds.
