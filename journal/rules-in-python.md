# The rules in Python, and the speed in C

## The problem

0.1.0 decided each result's outcome in C, and the Python that it had replaced was deleted. So "counted exactly once" could
be read only as 355 lines of pointers, and nothing but hand-written examples said that they were right.

## What the Python costs

I wrote the plainest Python that I could, to see whether it could simply be run. `tools/time_rules.py` gives both the same
batches: 80 open rounds of 2,000 seats, and 5,333 numbers an entry. These are the medians of three runs on a shared AMD EPYC
machine with a load of about 20.

| Step | Where it runs | C, ns a result | Python | Cores for 500,000 a second: C | Python |
| --- | --- | --- | --- | --- | --- |
| Decide | the leader | 154 | 8,300 | 0.08 | 4.2 |
| Record | three replicas | 39 | 1,750 | 0.06 | 2.6 |
| Gather for the seal | the leader | 9 | 1,840 | 0.005 | 0.9 |

A leader is one thread, and in the storm each of three has 167,000 results a second. In Python that is 2.0 cores of work for
each. The Python could be tuned, and [array code](shard-cost.md) was tried before the C, but then it would no longer be the
plain statement that was wanted. So the C runs, and the Python defines it.

| Definition | C | Held together by |
| --- | --- | --- |
| `rounds/leading/closing/verdict_rules.py` | `_verdicts.c` | `tests/rounds/test_rules.py` |
| `rounds/replicated/run_rules.py` | `_sheet.c` | the same |
| `gateway/ticket_rules.py` | `tickets.h`, `_intake.c` | `tests/gateway/test_ticket_rules.py` |
| `aggregates/encoded_rules.py` | `_encoded.c` | `tests/aggregates/test_encoded.py` |

The definitions are in the package and not under `tests/`, so that they are typed, and are found beside the C.

## Does the comparison catch anything?

It keeps two copies of the same rounds, and compares outcomes, log bytes and recorded state after every batch. Few workers and
tiny rooms make clashes common, and it fails unless each of 21 kinds of outcome came up at least five times.

I planted 12 faults in the C, one at a time: a rule removed, `>` for `>=` at each room's edge, a load not carried between origins,
and so on. It caught 11. The other changed how many errors are sampled from 8 to 7, which `tests/test_native.py` now holds.

The comparison found no fault in the C as released. Nor did ASan and UBSan, which `make sanitize` runs in about a minute.

## A worker counts once, in every round

0.1.0 checked this only in rounds that the log had marked as offered twice. That tied promise 1 to the dealing of seats being
right. The check now always runs. It scans the origin's seats once for each entry that has results from that origin.

| Deciding | ns a result, best of five |
| --- | --- |
| With no such check | 86 |
| Each seat's worker looked up in the batch's hash table (80718a1) | 165 |
| The same, behind a filter of 8,192 bytes | 137 |

Most of the plain scan's cost was branches that went wrong, as the table is up to an eighth full. The 51 ns that are left come
to 0.03 core in the storm. A set of counted workers kept with each round would remove the scan, but would add about half again
to the 12 bytes a seat that stay in memory for late work. I did not build it.
