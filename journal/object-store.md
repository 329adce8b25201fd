# Large values go to an object store, and the log says which are needed

## The problem

Values stopped at 1 MiB, and every byte crossed the leader's loop and three logs. Two thousand workers with 10 MB each would fill any three nodes' networks.
So the bytes must go elsewhere. The hard part is then deleting them: nothing that a receipt names may go, and nothing else may stay.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Where the bytes go | A blob process on each node, with a majority's sync | It needs its own healing and rebalancing, and the nodes still carry every byte. |
| | **An existing store, by signed URLs** | A signature took 19 µs in a trial. A folder, which nodes serve, is for one machine or a shared disk. |
| How a worker asks for a URL | In the worker protocol | Released relays pass on no new kind of row, and threads and isolated processes have no connection. |
| | **HTTP, to a process of its own** | One way for drivers, workers and any language. It is niced, and shares no loop with heartbeats. With a store it idles at under 0.01 cores and 11 to 14 MB; without one it makes no links. |
| How nodes find references | A list beside each input, result, save and seal | Five messages, two C parsers and the relays would change. |
| | Parse the value | Runs of results, and seals inside a follower's input, would each need a walker. |
| | **Search for a mark of 8 bytes** | No message changes, and numbers cost nothing. A value is parsed only before it would be refused, so a user's bytes that hold the mark stay data. |
| What proves that an object is whole | A MAC in the reference | It cannot be taken back, so a sweep would have to wait out every proof. |
| | **The shard's state** | It costs two commits for each upload. A result's check is then one lookup in memory. |
| What is kept | Mark and sweep, over all of history | Each pass reads every seal. |
| | Every object in memory | A job with no `keep` grows for ever. |
| | **In memory while in use, and then a record in history** | Expiry, trims, deletes, healing, followers and backups then treat it as they do a seal. |
| What finds garbage | A logged list of things to delete | It misses an upload that ends after its lease, and must itself be retried. |
| | **Listing the store** | One rule finds every kind. It looks at 500 kept objects of a job a second, so a job with a million is swept every half hour. |
| Writing once to a bucket | Sign `If-None-Match` | obstore signs no headers. |
| | **Upload a draft, and copy it into place** | It works on any store. Large uploads to SeaweedFS are seven times slower than downloads, and the copy is the likely cause. |

A name is logged before its URL exists. So whatever is in the store and not in the shard is garbage for good, and no clock decides that.
The one race is between a sweep and a value that names an old object again. Both rest on a look at history, so each names a counter from before its look, and only the first applies.

## Figures

Three nodes, the caller and the store shared three cores of a busy machine, whose disk synced 1.7 GB a second. Each figure is one run, of bare objects with no rounds.

| Objects a second | Folder: up | Down | SeaweedFS: up | Down |
| --- | --- | --- | --- | --- |
| 1 kB, one at a time | 43 | 395 | 26 | 170 |
| 1 MB, one at a time | 37 | 160 | 18 | 125 |
| 1 MB, 16 at a time | 122 | 388 | 79 | 324 |
| 100 MB, 4 at a time | 5.9 | 8.4 | 1.3 | 9.3 |

An upload is three requests, two commits and three syncs, so small objects are slow, and belong in the log. Large ones are bound by CPU: a node spends 1.9 ms on each MB that it writes to a folder.
A deleted job's 912 objects were gone in 2 s.

## Wrong guesses

- Searching for the mark was taken to be free. Python's `in` took 0.54 ms for each MB, several times for each input. Comparing aligned words first, in NumPy, takes 0.11 ms.
- A replaced save was first kept for 10 minutes whatever became of its round. The simulator's check for leftovers found that.
- An object's expiry first went by the job's `keep` and the changes that it had seen. A round that had opened before a shorter `keep`, and got its result after, then outlived its object. One seed in 50 showed it.
- A follower's objects were to be pinned from their references alone. That would have overwritten the longer pin of one that an earlier result of its own had named, so the leader looks them up first.
- Whatever held the mark was refused at first, which a pickled seal does. A mark at the end of one result also hid the reference in the next from its pin.
- A result was hashed on its way to the spool. With another thread changing its array, three receipts of three named a damaged object. The file is now hashed.
- An outage was left to the throttle, whose probes are real inputs: 40 s of it sealed 18 short, with a deadline of 5 s. The leader now waits on its node's alarm.
  It does so for five minutes at a time, since that node alone may have lost its mount.
- At first only a job whose task had missed the store waited (bug 2002). One that began during an outage then sealed 32 of 150 inputs short, one for each slot. Any backlog whose job has objects in memory now waits, and had none.
  A job that was running had 33 before and 38 after: its open rounds. They must seal on time. Queueing their inputs again was not built, since it would add rounds that no caller or follower expects.
- A periodic job with a large input was made paused, and stayed so if its driver died. A job with no input starts nothing anyway, so it is now made as asked, and any driver may give an unused job its first input.
- Nodes were to make a missing folder. One that had been moved away would then have passed for an empty store, and its objects for lost.

## Left open

`du` and teams' shares do not count stored objects. A backup copies them one at a time. Only S3 and folders have been run.
