# Bug 2002: rounds that are open as the store fails seal short

**Partly fixed.** [The store's journal](object-store.md) has how it was found, and the hold on queued inputs.

**Now.** `map` and `tallyhouse submit` ask again for a round whose seal names the outage, up to four rounds in all. The shard holds the new one until its alarm ends.

**Still open** for inputs that no driver waits for: those of `enqueue`, a single submit or a following job. Their keys are not used up, so asking again grades them.

| Option | Why not |
| --- | --- |
| Stop the round's clock | Promise 3 has it seal by its deadline. |
| The shard queues the input again | Whoever waits for the round's number still gets the short seal, a follower passes that on, and a round runs that nobody asked for. Not built. |

**Tests.** `tests/client/test_retries.py`, and `tests/known/test_2002_rounds_open_at_an_outage.py` for what is left.
