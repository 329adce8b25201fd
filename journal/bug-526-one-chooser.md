# Bug 526: graded keys were paid for again, or a run went to the wrong version

**Found by** an independent model tester of the clients. Two known issues were of the same kind, and a review found that the test of one had been turned round.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `enqueue`, `--detach`, a file of over 2 MiB and an HTTP batch regraded a file that had new records on top. | Each chose from its own few first keys. | All take one sample, in `client/versions.py`: the first 16 keys and 1,008 spread over the rest. If none of a partial sample is graded, the job's other grades decide. `enqueue` reads an iterator ahead until it meets a graded key. |
| `enqueue` and an HTTP batch gave everything to a broken version beside a sound one. | They ran no trial. | They share one: eight probes, and 5 s. |
| One `enqueue` into a paused job with no workers was split over two versions. | Its inputs were queued as single submits are. | They are queued as unchosen. The leader tries a version on eight at a time, and the first opening under one that has graded binds the rest, on every replica. A trial that the driver cannot finish ends the same way. |
| A whole HTTP batch was short in a paused or busy job, with `after`, or under a version that was slow to fail. | Its reply had to name a version, so it guessed. | It is queued as unchosen too. The reply names its version by its last round, and later requests may send that name. A null would have let a file's later batches drift to another version, as an independent model tester's did once that round was withdrawn. That is now refused. |
| By reading: a run took a version as proven because it had rounds open. | Unsealed rounds counted as grades. | Only settled grades prove one. |

**What failed.** An independent model tester resumed a job just before its workers connected. Its rounds opened with no version, and each drew its own. They now take one together.
A broken version could then spoil them all, so eight now go first: `rounds/leading/presence/late_trials.py`. The rest wait for 5 s at most, or a fifth of their time, since their deadlines run.
A version that fails more slowly looks sound until then, and waiting longer would make sound runs short: `tests/known/test_526_opened_before_its_workers.py`.

**Weighed and dropped.** Binding a paused job's new keys to the version of its stored grades would seal them all short if only a newer version came back. They only favour it.
Marking a run's inputs by their owner would not outlast a backup.

**What no fix can do.**

- Two generators, of files that two versions graded, can start with the same N new keys. `map(window=N)` may read no more before it gives a grade, and must then keep to that version.
  It cannot tell them apart, so one takes the wrong version. That call now stops at the graded file, where it paid for it again in silence: `client/guesses.py`, tested in `tests/client/test_guessed_versions.py`.
  That costs a lookup for each batch of such a call, in link protocol 8. With no `window`, reading further than 256 would run that many more inputs of a driver that stops early. See `tests/known/test_142_new_keys_first.py`.
- A batch's reply names its rounds' numbers, and a round has one version: a result does not say which attempt it is of, so a round that changed version could mix two.
  If no round can end before the reply, those that show a version to be broken stay short.
  With `after`, or with no keys and `attempts=1`, no round may be asked twice. See `tests/known/test_167_batch_with_after.py`.

**Tests.** `tests/client/test_one_chooser.py` and `test_undecided_batches.py`, `tests/seats/test_unchosen.py` and `test_late_trials.py`, and the batch's test in `tests/client/test_paid_once.py`, as it was before it was turned round.

**Cost.** Shard format 7 and link protocol 7. A choice looks up 1,024 keys and not 64. While several versions are served and none has graded the job, `enqueue` and a batch
take up to 5 s longer, and an unchosen queue runs eight rounds at a time until its first grade. Speed was not measured.
