# Bug 1060: one run was graded by two sound versions

**Found by** an independent model tester of the clients, with no fault.

| How it showed | Cause |
| --- | --- |
| An `enqueue` had its 8 probes graded by one version and 16 inputs by another, and `map` paid for 8 again. | The probes were slow, and nothing tied the rest to them. |
| A batch that named `(as round 16)` got another version than round 16. | That round had no seal yet, so the batch was queued as a new run. |
| A batch's reply named one version, and 250 of its 300 seals another. | The front took the choice for the job's own version, by a definition that it had cached, and left the inputs unchosen. |

In each, unchosen inputs took the version of the job's last grade, which another driver had given.

**Fix.** One rule, in `rounds/replicated/versions/unchosen.py`: a run's first grade binds the rest as it settles. The job remembers that, for inputs that come later and name a round of the run.
Inputs behind slow probes try their version until it fails or leaves. The shard says whether a version is the job's own. `enqueue` no longer looks its version up for each batch.

**Weighed and dropped.** Letting any probe's grade bind all unchosen inputs would mix two runs whose probes have different versions. An id for each run would use up the few kinds of terms that a queue on disk may have.

**Two holes in the first fix,** which an independent model tester of the fixes found. A pause of the probes' workers let the rest open under another version: a run now waits for its own open rounds, live or not.
And a batch that named a queued round got any version's stored grades: such a key is now refused as `Overloaded` until the run has its version.

**Limits, by reading.** Until then `enqueue` passes over a key that any served version has graded, which the collecting `map` asks if need be. A caller that names a version for one queued key still takes that input out of its run. A job remembers its last 32 such runs.

**Tests.** `tests/seats/test_runs_beside_others.py`, and the last four of `tests/client/test_undecided_batches.py`.

**Cost.** Shard format 9 and link protocol 9. A request that names a round takes one commit more. A run whose workers are replaced after its first grade now seals short, as any bound run does. Speed was not measured.
