# Following jobs

**The problem.** A second stage needed a driver. In a trial, draft-then-merge stopped at 20 of 100 when its driver died, beside 64 idle slots.

## Who starts the second round

| Option | Why not |
| --- | --- |
| A handler that submits and waits | It holds a slot, so it can deadlock, and a handler may run twice. |
| A driver inside a node, which reads seals and submits by key | Exactly once only for keyed inputs, and only while keys are kept. It needs the inputs too. |
| The seal's entry queues the follower's input | A queue can be full, and a seal must not be refused. The input may be on the shelf, and apply reads no disk. |
| **The leader reads seals back, and logs them at a cursor** | Chosen. Both jobs share a shard, so the cursor and the seals are in one log, and one forced recovery or backup cuts both. |

These options were reasoned about, and only the last was built.

- **The seal travels inside the input,** and only the gateway parts them. So queues, shelves, bundles, backups and every count of bytes needed no change.
- **A source stores each input as its round opens,** and only while it is followed. By the seal the input may have left memory.
- **The backlog stays in the source's history.** A follower queues about 3,000 inputs. Cancels of the rest are kept beside the cursor, and applied as they are fed.
- **Rounds are not numbered alike.** A follower's short round must be asked again without paying for its source, so it can have more rounds. Its seal names the source's.
- **A key is resolved through the source.** The follower's own latest round would be stale after a `replace` that goes back to an earlier input, which starts no round.
- **Closing a source does not close its followers,** or their short rounds could not be asked again. Their readers are told of the end all the same.
- **A backup reads a source and its followers in one page.** It reads inputs earlier, and so rewinds a cursor past those that it lacks. Fed records therefore stay on disk for ten minutes.

## Speed

`tools/time_chain.py`: three nodes, two worker processes and the driver on three cores of a busy machine. One seat a round, and 20,000 or 30,000 inputs.

| | One job, rounds/s | Two stages | Three stages | Seal to start, p50 and p99 in ms |
| --- | --- | --- | --- | --- |
| As first built | 6,017 to 8,312 | 3,208 to 3,351 | 2,953; 3,053 | 12.3 and 23.3; 13.4 and 28.8 |
| Rival lines open in bulk | 8,213 | 4,777 | | |
| And a lone input opens in the entry that feeds it | 5,121 to 8,059 | 4,065 to 5,249 | 3,648 to 4,345 | 8.4 and 20.8; 9.8 and 16.8 |

A chain's rounds are those of all its stages, so three stages finish 1,200 to 1,400 inputs a second.

**A wrong guess:** that feeding would be the cost. It was 4.5% of the leader's samples. Admission was 19%: a follower has another need than its source, and lines that share workers opened every round singly.
They now open in bulk, as far as single openings would have gone. That helps any two jobs of one team with different handlers. Now the largest part is history's thread, at a quarter, since each read by the feeder makes it index the pending records in a small batch.
Keeping recent handovers in memory was not tried. What is left of the delay is the commit of the source's seal, and one read.

**Another:** a new field in the worker's hello. A relay of 0.8.0 decodes a hello and encodes it again, so a new worker behind one got no task. The negotiated protocol passes through.

## Limits

- A result of over 4 MiB is stored as pages, which only a reader combines. Its follower's round is `short`. Putting it in an entry would stop the shard.
- A trim during a backup, or a backup that takes over ten minutes from its inputs to its last history, may lose a fed round's source. The backup then says that it is not whole.

## Missed rounds (bug 2000)

Once a source had forgotten a key, its follower answered with its own latest round. That is outdated if it missed a newer one, by a cancel or a close. A test also showed that the stage after such a follower
was outdated at once, with nothing forgotten. **The rule:** a source forgets no key whose last round a follower may have missed, and no later stage then assumes its own latest.

| Option, all reasoned and only the last built | Why not |
| --- | --- |
| A followed job forgets no key | A chain with a `keep` would grow without end. |
| It keeps keys for its followers' `keep` more | A follower may seal a week after its source, and would then lose its keys at once. |
| A follower that has missed anything answers no forgotten key | One cancel would hide every earlier key. |
| A withdrawn round takes its key's record | A closed follower is fed nothing, so it needs a second rule. |
| **The source lists spans of missed rounds, and keeps those keys** | Chosen. It takes one hook, where a cancel or a close applies. Past 16 spans the closest two merge, which only keeps more. |

The cost is that a closed follower makes its source keep the small record of each later key, until that follower is deleted.

## Found by an independent test

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key was given inputs A, B and A. Once the source's `keep` had passed, its follower answered for B. | With no source to ask, it took its own latest round. | A followed job keeps the small record of such a key's order. Keeping the key's whole record would have kept every regraded key for ever. A later stage has other numbers for its rounds, so if its own source has lost the round too, it gives none. |
| With the ten minutes cut to 5 s, a periodic source with `keep=1` grew by 4 MiB every 10 s without end. | A mark covers every round up to its own. When the oldest was dropped, the next covered its rounds, so nothing went while feeding went on. | The last mark that has passed stays. |
| After a trim during a backup, the restored follower skipped all 50 of its rounds. The backup had said that it was whole. | Its check allowed for any trimmed or expired seal. | It requires each seal that a follower has yet to be fed. At first that was only those which a cursor was rewound past, which missed one that was fed and trimmed just after the jobs were read (bug 2001). Refusing trims for the ten minutes would hinder every operator, for the sake of a rare race. |
| After an outage, a `meta` expired at 69 s and its seal at 605 s (bug 2003). | It is stored as its round opens, with a guess at the seal's time. | A followed job notes a late seal, as one that keeps inputs does. |
