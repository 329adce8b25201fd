# Bug 766: at the default patience, a poison input could leave a sound one partial

**Found by** putting back a check that had been given a shorter patience.

**How it showed.** In a run of 3,000 with a deadline of 5 s, one sound item was `partial`. With longer deadlines, sound items got fewer judges.

**Cause.** The poison's seats and its victims' were offered again at the same moment, so they met on the same workers until their attempts ran out.
`map` asked a partial round again only if it had seen the job lose its floor of workers.

**Fix.** A round whose workers have all hung up, while others lived, is offered up to a grace later: `seating/suspects.py`. `map` also asks again for a partial round that lost workers
beside one that such losses left short.

| Sound rounds that lacked a judge | Before | With the first fix alone |
| --- | --- | --- |
| On the bench, with a deadline of 5 s | 78 of 1,032 | 0 of 1,548 |
| On the bench, with 30 s | 50 of 1,548 | 0 of 1,548 |
| One real run on an overloaded host, with three poison inputs | 164 | 133 |

In both real runs `map` asked again, and nearly every item ended with five judges: 1,894 of 1,897 before, and all after.

**What failed.** Offering the poison's seats one at a time left 22 to 40 of 1,032. Behind a relay, deaths are seen at once, so seats are offered again before any round is a suspect.
For a handler that fails on a rate limit, putting off further attempts by 1 to 12 s raised full panels only from 98.4% to 99.2% in the model, and was dropped.

**A regression, undone.** At a deadline of 5 s the later offer came so near the end that `explain` once did not name the poison. It is now made only if a task and 3 s remain after it,
so the table's first and last rows no longer hold, and such rounds rely on `map`. That also asks again for a round with seats both retried and unknown.

**Still open.** Those two cases, and a round with no worker to spare, which promise 4 closes at its quorum: `tests/known/test_167_failures.py`.
Under about 10 s a sound round can still be partial, and `map` may miss it: `tests/known/test_766_partial_beside_poison.py`.

**Tests.** `tests/seats/test_suspects.py` and `tests/client/test_taken_along.py`.

**Cost.** A sound round that loses all its workers may take 3 s longer. A death wave that leaves one round of a `map` short has the partial ones beside it paid for again.
