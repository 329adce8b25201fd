# Large values: getting them in, keeping them, and reading them back

## The problems

- A `Collect` of 256 items of 25 KB sealed `complete` with 167. A round could hold 64 MiB, but its result only 4 MiB, and a
  seat refused for room left the quorum's base like any failure.
- 600 late values of 1 MiB, arriving together, made other jobs short or late. Gateways kept late *rows* behind fresh ones, but
  each could have 24 reports of 2 to 4 MiB in flight, and the leader reads all reports in one queue.

The figures are from three nodes with one shard, on a shared 32-core machine with a load of 15 to 25. A *bystander* is another job
that asks 20 workers one question after another. Its time is from submitting to having the seal, which is 15 to 30 ms when calm.

## Where a result of 64 MiB lives

| Option | Verdict |
| --- | --- |
| In the seal, with a higher limit | One entry and one record of 64 MiB, hashed, copied and synced in single steps, against an election timeout of 130 ms. Not built. |
| Logged in pieces ahead of the seal | The log would carry every value twice, and the second time after the round has closed. Not built. |
| Cut into pages by each replica at the seal | Two rounds sealing together would pass the 128 MiB that may wait for the history's disk. Not built. |
| **Cut into pages by each replica as they arrive** | The log paces the disk, and the seal stays small. |

The pages are the round's accepted runs as they lie in memory, so replicas still only record. The reader combines them with the code
that the leader used, and checks the hash in the seal. The digest treats a result past 4 MiB as its hash, so it holds for the stored
seal and the whole one alike, and `verify`, exports and backups needed almost no change. No seal of 0.1.0 was that large.

`keep_values` had the same fault unnoticed, with all of a round's values in one record. Past 8 MiB it now reads the same pages.

HTTP renders such a seal in a child process, an item at a time. Its JSON is 89 MB for bytes and can be 400 MB.

| One round of 64 values of 1 MiB | Seconds | Bystander's longest, ms |
| --- | --- | --- |
| From submitting to the seal | 0.85 to 1.25 | 240 to 400 |
| Then fetching the pages, one at a time; four at a time | 0.3 to 0.7; 0.15 to 0.25 | |
| Combining them | 0.3 | |
| Reading it over HTTP | 1.7 to 2.1 | 54 |

## The status of a round that refused a result

The case asks that it not be `complete`, and the promise says that `complete` means at least the quorum.

| Option | Verdict |
| --- | --- |
| Count refused seats as owed | They are not, and with a quorum of 0.9 a round could still refuse a tenth and be complete. |
| Lower the status, and leave the quorum | A seal would then contradict its own counts. |
| **Raise the quorum to the fresh results plus the refused ones** | The table of statuses stays true, and `verify` checks the rule from the seal's `failures`. |

`too_large` counts as well as `round_full`, since a `TopK` that drops its longest answers is as biased. The price is that one worker
with an oversize value can make a round `partial`.

That made another fault matter. Late work could take half of a round's bytes, so a flood would have made the next round `partial`.
Late work now has 32 MiB of its own.

## Getting them to the leader

A window of bytes for each gateway is not enough, since a value is up to 1 MiB and a cluster may have 160 gateways. So a report
carries 512 KiB, and the rest waits at the gateway until the leader grants room. Only the bulkiest jobs' values are held back.

| 600 late values of 1 MiB, into rounds of 2 s | Bystander's median, ms | Longest | All have outcomes after |
| --- | --- | --- | --- |
| Without grants (the parent of 03e1a27) | 32 | 1,732 | 2.6 s |
| With grants | 38 | 191 | 5.3 s |
| With grants, and no round open for them | 32 | 150 | |

The flooded job's own rounds all had their 600 fresh results, and sealed within 0.08 s of their deadlines.

| Room granted at a time | Five rounds of 64 MiB at once are sealed after | Bystander's 90th percentile, ms | Longest |
| --- | --- | --- | --- |
| 2 MiB | 7.9, 9.3 s | 146, 265 | 504, 1,237 |
| **4 MiB** | 4.8, 5.8 s | 250, 281 | 679, 1,455 |

I expected the smaller room to halve the bystander's wait. It took two thirds longer and hardly helped.

A gateway reading 16 MiB from its sockets in one step stopped for up to 160 ms, so it now reads 4 MiB.

## What is left

- With five full rounds at once, the leader changed in 6 runs of 9. Replicas stopped for 100 to 200 ms, mostly while a snapshot
  of the 320 MiB of open values was being written. I did not find which call holds the interpreter. No round was spoilt.
- Late values that wait for a round cross to the leader again at each try, as grants allow. A row without its value could ask first.
- Hashing, fetching and combining add up to about 0.8 s, so a full round that closes at its deadline uses nearly all of its second.
