# Bug 530: an outage among a run's last inputs left sound rows short

**Found by** moving the outage of bug 300 by a few tenths of a second.

**Cause.** `map` knew an outage only by a slowed job. Where quicker rows between the failed ones were already graded, no six rounds in a row fail, and with no inputs left the job never slows.

**A wrong guess.** It was first thought that nothing tells such rounds from bad rows, as their results and times are the same. Their errors differ.

**Fix.** A round whose handlers raised an error that names a connection, a request's timeout, a rate limit or a server's status is set aside, as in a slowed job. The job's own `task_timeout` does not count.
The shard does not space these probes out, so `map` rests for 3 s before each. Otherwise all would be used up in the outage's first moment.

**What failed.** At first any timeout counted, and every such row was a probe. An independent model tester's 15 graded programs that looped made a run take 39 s and not 1.4. Only a request's timeout now counts, and two failed probes end it.

**Weighed and dropped.** Counting failures in the order of time would hold every bad row's answer until a later round had ended.

**What is left.** A handler that turns the outage into another error, such as `KeyError`, gives exactly a bad row's seal, and `map` promises to give that without a second ask: `tests/known/test_300_unexplained_outage.py`.

**Tests.** `tests/client/test_last_rows.py`.

**Cost.** A bad row with such an error is asked up to twice more, and such rows add up to 6 s to the end of a run.
