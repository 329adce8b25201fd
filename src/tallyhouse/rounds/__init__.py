"""A shard: its replicated state machine and the leader that drives it. No I/O.

No job's values may stop a shard, so each step on their way is bounded.

- From a gateway to the leader: A report carries 512 KiB of values. More waits at the gateway until the leader
  grants room, which it does for one entry at a time. Jobs take turns, and late work goes last.
  `gateway/backlog.py`, `rounds/leading/grants.py`.
- Checking: About 20 ms of each step, shared among jobs. The rest are sent again.
  `rounds/leading/closing/allowance.py`.
- Combining: The same. A seal that takes longer goes on in later steps, and its round takes no more results.
  `rounds/leading/closing/combining.py`.
- Logging: Replicas derive a large result that is cheap to combine, and check its checksum.
  `rounds/abridging.py`.
- Queueing: Inputs that memory cannot hold wait in history, and are logged again in their turn.
  `rounds/replicated/spooling/`.
- Storing and reading: A seal holds a result of up to 4 MiB, or else its hash. Replicas store the round's
  values in pages of 1 MiB as they arrive, and the reader combines them. `rounds/replicated/pages.py`,
  `web/large.py`.
"""
