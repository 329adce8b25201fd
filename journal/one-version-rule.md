# One rule for versions

**The problem.** Five places chose a version: `map`'s canaries, the probes of `enqueue` and HTTP, the shard's ranking by sampled keys, its trial of unchosen queues, and its trial of open rounds.
A review traced 25 bug files to them, 10 of them recent. Bugs 142, 167, 526 and 1061 could not be fixed, since two generators with the same first keys look alike, and a slow failure looks like success.
The ranking also cost HTTP batches 30% of their rate: it looked up every key, and read 32 old seals in turn.

**The rule.** A call that names no version takes the only one served, or the only served one that has graded the job. Otherwise it gets a `Conflict`.
It is `candidates` in `rounds/leading/starting/versions.py`. A job logs the versions that have graded it, so a choice reads no history, which a test counts. HTTP's rate was not timed again.

| Option | Why not, or what it showed |
| --- | --- |
| Go on patching cases | Eleven more such bugs followed the last time that this was chosen. |
| One logged version for each job, which only `update` changes | Every roll-out would need an update, and two drivers could not compare versions in one job. |
| The rule, on top of the old ranking | A trial patch did this. `map`, `enqueue` and batches obeyed it on real processes, and 18 of 28 tests of guessing failed. It left queues that began with no worker untried. |
| Look up only 16 keys, and no old seals | A trial had 7,259, 7,427 and 7,235 rounds a second over HTTP, against 5,909, 5,440 and 5,774. It still guesses. |
| Choose inside the call that submits | It saves a round trip, but a resent batch could get another answer than its first copy. |

## What the rule left open

- **No version is served.** Nothing can be paid then, so `map` reads the stored grades of the version with most of its keys, and starts no round until the rule has answered.
  `enqueue` and batches queue their inputs with no version. The first to open gives its own to the rest, on every replica.
- **A run's version leaves.** Its inputs used to seal short, which cleared the queue. [Now they wait](backlogs-wait.md), and would hold the job for ever after a roll-out.
  So the next run that names no version moves them to its own, in one logged `Rebind`. Inputs that named theirs never move.
  - Moving them as soon as their version is gone would split a file over two versions whenever its workers restart.
  - Moving each key as the next run comes to it deadlocks: that run's first keys queue behind the waiting ones, and its window never reaches them.
  - Moving them all paid twice after a roll-back, for the keys that the returning version had graded (bug 1564). Those are now withdrawn first: see below.
  - Letting a named run move them would hand a whole backlog to a smoke test.
- **A fault hides a version.** A run waits, for 3 s at most, only if the hidden version would change the answer, or has a backlog that the run would move.
  Without the second, a run that began just after a roll-back moved nothing, and waited behind that backlog for ever (bug 1566). That is all that is left of the old waits.
- **A job from before format 10** knows only its last grader. While several versions are served, a sample of the run's keys adds to that. Refusing outright would have broken every later roll-out of such a job.
  A generator whose first keys are new takes the last grader, and is stopped at the first key that a rival has graded.
- **A single submit that opened with no workers** cannot wait for a name, since its deadline runs. If two versions then come together, it takes either.
- **A queue from before format 10** does not say which inputs named their version. All count as named, so none moves, and `blocked` gives the cure. Taking them as unnamed would move inputs that did.

## When no version is served

With none served, any stored round answers a call. But a new leader sees no workers either, until they are back. Only runs waited for that.
A submit waited only if the key's own grader might return, so after a restart it gave r1's grade while r2's workers were dialling (bug 2281). It showed once in CI, and in both runs whose restart was slowed at the nodes.

**The rule.** While none is served, a stored round answers a call that names no version only once every gateway has counted the job's workers, all have had a grace to come back, and no split may hide any.
It is `may_hide_rival`, and submits, batches, lookups, followers and runs all ask it. The grace starts when most nodes take workers, and again under each new leader, so slow nodes do not use it up.

`tests/replica/test_hidden_versions.py` has the other ways that it closed: a follower never waited, one straggler of the old version ended the wait, an old version's short round counted as no grade to wait about,
and just after a change of `needs` no gateway had counted anyone. A lookup waits only if its key has another answer to give.

The wait for a split was too wide at first (bug 2350). Two dead nodes of four look like one for good, and a job with no versions could then neither read its graded keys again nor `enqueue` new ones without workers.
It now holds up only stored rounds, and only of a job that has had versions. The price is that a job's first version, if a split hides it before it has graded anything, does not keep the older grades from being given.

| Option | Why not |
| --- | --- |
| Log the served versions, and wait for those | A crash can come before that entry. And workers that never return still need a time limit. |
| Refuse while none is served | A graded file could not be read again without workers. |
| Wait for two graces, or for the job's patience | Any limit is passed by a worker that is later still, and every read of a job with no workers would pay for it after each election. Workers' pauses are sized to one grace: see `timers.py`. |

## Inputs that change their judges

A submit is compared with its key's rounds once, under the judges that it asks for. An `update` or a move then changed those, and a key was paid for twice (bug 1565): 60 keys that were queued for two versions took 6 calls each, for 3.
The first mend covered only a move, of inputs in memory, to a version with a sealed grade.

**The rule.** Whatever changes a queued input's judges compares it again, in `replica/history/repeats.py`. A run withdraws the repeats that it finds, and an update is refused.

| Option | Why not |
| --- | --- |
| Compare each input as it opens | It would close every gap, but puts a read of history before each start of a file that is graded again. Not built. |
| An update withdraws them too | A caller may be waiting on such a round. And an update that then failed would have withdrawn inputs for nothing. |
| A move is refused too | Its inputs are stranded, and their driver is running them again. Every roll-back would need a cancel by hand. |
| Refuse any change while inputs are on disk | A large job could not leave a broken version. |

Only keys with an earlier round are looked up, and none for a version that the job has never asked. A cancel's `spares` now holds in memory too, so that one of a key's two queued rounds can go.
Old logs replay as they did, since they spare only other keys' rounds. A submit that came between the comparison and its commit was paid for twice (bug 2006), so a job's submits now wait for that. Refusing the commit instead would never end under a steady stream.

**Wrong guesses.** We first dropped the old fallback by which a version with too few workers counts as present. `map` then gave the old version's grades while the new one's workers were arriving.
And two new fields of a queued input changed the bytes of spooled blocks, which a digest covers, so old entries write blocks without them.

**Cost.** Users lose the automatic escape from a broken release beside a sound one, and must name the sound one. A smoke test of a second version makes every unnamed call conflict while both are served.
