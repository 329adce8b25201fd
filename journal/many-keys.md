# A key's cost in a large history

**Problem.** One job's rate fell by 28% over its first million random keys, and held with keys that count up. Resuming 100,000 graded keys took 10.8 s, and exporting them 12.5.

The history alone, fed with a small round's three records, showed the cause. Each replica pays this, in µs of CPU for a round, on a busy host:

| | Searching for the new keys | Inserting them | Committing | All | Bytes written |
| --- | --- | --- | --- | --- | --- |
| An empty file | 5 | 7 | 5 | 21 | 1,900 |
| A million rounds | 22 | 21 | 32 | 80 | 19,500 |
| and a cache of 128 MiB | 15 | 22 | 31 | 75 | 19,500 |
| and commits six times as large | 23 | 23 | 18 | 71 | 4,900 |
| and both | 13 | 19 | 15 | 53 | 4,900 |

A random key reads a page in each of two trees, and then rewrites both. The roofline is the round's own 500 bytes, written twice.

## Options

| Option | Verdict |
| --- | --- |
| A larger cache and larger commits | No. They recover under half, and a commit then holds up reads for 0.9 s. |
| Sorted runs with a filter each, in a process of their own | Not built. Drops, trims and scans need keys in order, so each would have to merge the runs. |
| A small tree on disk in front of the large one | Not built. All of its pages would be rewritten at each commit, which leaves a gain of 2.5 times by calculation. |
| A dict of waiting keys | No. Sorting it would keep the interpreter from the loop for about 100 ms. |
| **Waiting keys in an SQLite table in memory, and a Bloom filter** | Chosen. A cursor moves the keys on in order, so about eight share a page. The filter removes the searches. |

Both begin only once a file has packed 50,000 keys, so a shard of periodic jobs has neither. They take about 20 MiB. The packs hold the waiting keys, so the file only lists those packs, which made it format 5.

With both, while the host was less busy, a round cost 16 µs at first and 26 after a million, and wrote 1,300 and 2,300 bytes. The filter's own gain is the search: 13 µs for an absent key, against 0.7.
**The cost still grows:** by calculation, near ten million keys, a page is again rewritten for each. The filter lets 2% through at five million rounds.

A whole cluster on six cores, in one run each, went from 6,159 to 3,590 rounds a second over a million keys before, and from 6,315 to 5,685 after. Its first rate did not change: the workers and gateways take half of its 760 µs a round.

## Reading

The leader took 70 to 80 µs for each key, and now takes about 40 on a slower host. These were measured only together:

- A run of keys that repeat complete rounds by the same judges is decided once, by the usual rule.
- One key in 16 is searched for, and its pack gives its neighbours. A lookup of keys in order makes a sixteenth of the searches.
- Drop orders are looked for only if a reply has any. Each key used to try all of its prefixes.
- An export reads its next batch while it prints, and lists a few contributors without NumPy.

For 100,000 keys, resuming went from 10.9, 12.1 and 12.7 s to 6.3, 6.4 and 6.7, and exporting from 12.3, 14.2 and 15.4 s to 8.0, 8.5 and 8.8. The aim of 3 s was missed.
The driver is now the limit, at about 50 µs a key with no part over a seventh. Sending whole packs, or exporting from followers, would not help that, so neither was built.
