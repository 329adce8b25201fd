# Handlers that take batches

**The problem.** A reward model ran at under a third of its speed singly. With a batcher of the user's own, ten bad rows in 1,000 failed their whole batches, which the job took for an outage: 13 rows were short.

| Option | Verdict |
| --- | --- |
| A runner of its own on the hub's thread | It would repeat the cancelling, timeouts and draining of coroutines. |
| Batches in the protocol | The cluster would need to know of them, and gains nothing: a worker already gets a burst of tasks in one frame. |
| **Each task is a coroutine that waits for its place in a call** | Chosen. The cost is that a plain handler needs the worker's loop to be free, and cannot be isolated. |

After an error, calling each task singly costs 32 more calls for one bad row in 32, and halving costs 10. Halving costs 62 when all are bad, but a `Retry` is never split.
A plain handler has one call at a time, since a fast tokenizer raises when two threads use it.

all-MiniLM-L6-v2 on texts of eight words: two workers of one thread each, on three cores that the nodes shared, in turn.

| Inputs a second | Runs | Short |
| --- | --- | --- |
| Singly | 100; 98; 115 | 0 |
| `batch=32` | 373; 398; 361 | 0 |
| The same, with ten bad rows in 1,000 and `map`'s usual retries | 288; 306; 255 | Those ten |
