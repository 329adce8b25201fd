# Bug 3104: a source's round that a cancel closed as `complete` left its follower's key short for good

**Found by** an independent model tester of the core.

**How it showed.** The follower's round was short, and said to ask the source again. The source held a complete grade, so no call would.

**Cause.** A follower is given no round that a cancel closed, but the source counted it as the key's grade.

**Fix.** In a job that is followed, every such round is [cut](bug-3030-cut-and-thin-rounds.md), and any other grade of the input comes before it. To pass the round on would break the promise that a cancelled round is never an answer.

**Cost.** Such a round is paid for again under `retry`. **Test.** `tests/client/test_fullest_round.py`.
