# Aggregates that cannot stop a shard

## The problem

A `VectorMean` of 100 plain lists of 200,000 integers stopped a shard for 8 s. Timing other legal rounds on 0.1.0 showed that
this was a mild case. The leader decoded each value twice, and 1 MiB can hold a million items, each of which became an object.

All times are on one core of a shared AMD EPYC machine with a load of about 20, and vary by half from run to run.
`tools/time_aggregates.py` has the rounds. For 0.1.0, rounds of 64 values were timed with 4 and multiplied.

| Round | 0.1.0: check one, ms | Combine, in one step | Now: check one | Combine | Longest piece |
| --- | --- | --- | --- | --- | --- |
| `VectorMean`, 100 lists of 200,000 | 15 | 1,174 | 1.2 | 82 | 1 |
| `Collect`, 64 of a million items | 622 | 9 | 4.0 | 4 | 1 |
| The same, 31 dicts deep | 875 | 11,700 | 5.8 | 138 | 3 |
| `TopK`, 64 tied, of a million items | 779 | 107,000 | 9.7 | 786 | 13 |
| `TopK`, 64 tied, of 145,000 keys | 160 | 26,600 | 2.7 | 2,130 | 48 |
| `TopK`, 65,000 tied | 0.002 | 101 | 0.004 | 271 | 12 |
| `VectorMean`, 65,000 weighted | 0.005 | 448 | 0.012 | 367 | 9 |
| 64 `Stats`, 65,000 seats | 0.065 | 3,718 | 0.080 | 2,361 | 9 |

There are two separate faults here. One value could take most of a second, which no cutting into pieces would mend. And many
cheap values add up, which no speed would mend.

## Making one value cheap

| Option | Verdict |
| --- | --- |
| A thread | Decoding is one call that holds the interpreter. Not built. |
| A child process | The loop is safe, but by the table the tied `TopK` would be 107 s late, and other jobs' values would queue behind it. Not built. |
| A limit on items in a value | It would refuse values that 0.1.0 took. Not built. |
| msgspec's typed decoders, with raw parts | Each level of a nested dict scans its contents again. Nested structs would scan once, but cannot have every key that users may. |
| **A small scanner in C** | 2 to 4 ns a byte, with no objects. It needs a Python definition and a comparison, which it has. |

The scanner answers four questions: whether bytes are a value, what a dict's members are, what a list's numbers are, and what a
value's normal form is. The last is only for `TopK`'s ties, which have always gone by the item encoded afresh with sorted keys.

`tests/aggregates/test_pieces.py` holds refusals and results to digests that 0.1.0 made, on values in every form of MessagePack.
One difference is deliberate. A dict that repeats a key is now malformed if the replaced member is, where decoding hid it.

## Bounding the sum

An aggregate yields its result in pieces, and the leader stops taking them when the step has had 20 ms.

- **By a stopwatch, not by an estimate.** I began with a cost for each byte and field. But the step is what must be bounded, and on
  a starved machine it takes several times the estimate. The stopwatch is handed in, so tests make it tick as they like.
- **Shared among jobs.** Results are decided in order of job id, so a plain budget would always starve the same job. Once the
  20 ms are spent, the nth job may still have 20 / n. That is at least an equal share, and the total grows only with log n.
- **A check that does not fit is answered "again".** That outcome already existed, and logs nothing.
- **A round takes no results while its seal is worked out.** Its counts are fixed when it closes, so the seal is still an exact cut.
  Combining as values arrive would have avoided the wait. But `VectorMean` adds in order of seat, and must keep its last bits.
- **`close="decided"` keeps a running count.** It used to take every value apart again for every entry.

## What is left

The last rows' own seals can miss the promised second. Four million fields at 0.6 µs each are spread over a dozen places in the
profile, so only combining whole dicts in C would change that. Checking that round takes the leader 5 s in any case.
