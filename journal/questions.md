# A key belongs to one question

## The problem

Four ways to get a wrong grade that was called complete were reproduced with default settings.

| Input | Seen |
| --- | --- |
| A driver names version r1 after somebody updated the job to r2 | r2's grades, since the job's first definition always attached |
| A job with no version meets a roll-out | One file under two rubrics, or all the old grades again |
| Half of a roll-out raises at once | 50 of 60 inputs went to it, since failing at once frees slots soonest |
| 30 judges vote 16 to 14, and three of the 16 take 0.3 s | The loser won, with 19 s of the deadline left |

The first two have one cause. A key remembered the job's `version` setting, which is neither what the caller asked for nor what
graded it. It also remembered only its latest round, so a roll-back paid for every grade again.

## Remembering a key's rounds

These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| A record for each key and question, beside the key's own | A fifth history row for every keyed round, though most keys are asked once. Stored keys would still need another path. |
| Move the old record aside when a key is asked again | The old round may still be open, and the state machine does not know when a sealed one expires. |
| The key's record lists its earlier rounds by number and input hash, and their seals say the rest | Chosen. A key that is asked once costs a few bytes more. An expired seal drops out by itself, and an older record is a list of one. |

Earlier seals are read only when the latest round is not the grade that is wanted. A seal now has its `needs` for this. Older seals do not,
so a job notes the needs that it had before its first change in format 3. The list stops at 32 rounds, since it travels in the log.

## Holding a call to one version

Each submit of a `map` names the version, and the queued input carries it. If the job's own version changes while an input is queued, the
job's setting still wins, as it always did: that is how a mistyped version is mended without losing a queue. The caller checks each
seal instead. `map` submits a mismatch again, and the shard then answers with a `Conflict` or a new round, so the rule is in one place.

A batch over HTTP is one call too, so the front chooses its version as `map` does and returns it. It cannot hold seals back for a trial,
so its first use of a broken version is short. With no worker and no stored grade it is refused, where `map` would wait.

## Finding the version that works

Nothing but a round shows that a version is broken.

The first idea was to judge versions by their seals. That is too late, because a job's rounds seal in order: while one sound round takes
0.2 s, every later round can fail on the broken version unseen. So the leader counts a round against its version when its failed seats put the floor out
of reach. That is enough for single submits and periodic jobs, where the test allows 6 short rounds of 60 and 2 of 30.

It is not enough for `map`, which may use only one version and so must know before it gives its first grade. It tries a version on its
first 16 inputs, and only while another version is served. The 60 inputs above are now all complete, and so they are when the broken
version fails only every second input. The price is up to 16 extra rounds when a file begins with inputs that no version can grade.

A version that has graded the file's first keys is preferred to one with a better recent record, unless it has failed seven rounds in a
row. Otherwise one bad input at the end of a run would send the next run, and the whole file, to the other version.

## What "served" means

With no worker live, stored grades are given out, so that a finished file can be read again. That opens two gaps, in which old grades would
pass for the new version's. After a restart the leader has yet to hear of any worker, so it answers `Unavailable` until they have had their grace.
And while a new fleet is starting it is under the floor, so a version with any live worker counts when none has the floor.

## Votes

`close="decided"` could not become the default, since it closes under the quorum and counts dead workers' seats as able to vote. `"auto"`
only ever closes later than `"quorum"`, and counts only the owed seats. It is a new value, so that a stored job keeps its rule.
