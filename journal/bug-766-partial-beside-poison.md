# Bug 766: at the default patience, a poison input can leave a sound one partial

**Found by** putting back a check that had been given a shorter patience. **It is partly fixed.**

**How it shows.** In a run of 3,000 with a deadline of 5 s, one sound item was `partial`. With longer deadlines, sound items get fewer judges. Their seals are true.

**Cause.** The poison's seats and its victims' are offered again at the same moment, so they meet on the same workers until their attempts run out.
`map` asked a partial round again only if it had seen the job lose its floor of workers.

**Fix.** `map` also asks again for a partial round that lost workers beside one that such losses left short, or that has seats both retried and unknown.
`explain` names the poison though one of its last tasks was still running.

**What failed.**

- Offering a round whose workers had all hung up 3 s after the others took sound rounds that lacked a judge from 50 of 1,548 to none on the bench, and from 164 to 133 in one real run on an overloaded host.
  It was undone. An independent model tester showed that one killed host then made a slow, sound input short, which is worse than a thin panel. `tests/seats/test_lost_hosts.py` guards against that.
- Offering the poison's seats one at a time left 22 to 40 of 1,032, against 78.
- For a handler that fails on a rate limit, putting off further attempts by up to 12 s raised full panels only from 98.4% to 99.2% in the model.

**Tests.** `tests/client/test_taken_along.py`. What is left is shown by the two `tests/known/test_766_*.py` and by `test_167_failures.py`.

**Cost.** After a death wave, `map` may pay again for partial rounds.
