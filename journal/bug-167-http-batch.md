# Bug 167: an HTTP batch was short when it was the first to use a broken version

**Found by** an independent model tester of drivers. The earlier lists had it under b35.

**How it showed.** With two versions served and no grade from either, a whole batch went to one, and was short if that one was broken.

**Cause.** Only rounds show whether a version works. `map` tries another, and a batch had no later step in which to do so.

**Fix.** Such a batch sends its first three rounds ahead and waits for them, for 5 s at most. If all are short it gives them to the next version, and keeps that one unless they are short there too.

A batch without keys was at first left out, since further rounds shift its numbers. But the reply gives each number, and any other submitter shifts them too, so it is now probed as well.
A tester found that this ran an input twice under `attempts=1`, so such a job is left out again.

**No fix for `after`.** It fixes each round's number, and a round has one version. So the rounds that show a version to be broken are the batch's own, and the rest must share their version:
`tests/known/test_167_batch_with_after.py`.

**Limits.** A version that takes over 5 s to fail is kept, as is the first choice in a paused job or behind a backlog. The next batch avoids it once it has failed.

**Tests.** The two on HTTP batches in `tests/client/test_paid_once.py`.

**Cost.** That one batch's reply, and the start of its other rounds, come up to 5 s later. If its first three rounds are short, the job has three more rounds for each further version that is tried.
