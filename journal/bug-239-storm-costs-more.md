# Bug 239: the fixes since 0.2.0 cost enough CPU that the relayed storm breaks promise 3

**Open. Found by** timing `scenarios/storm.toml --tls --relay 400` against a7829e1, with the fleet on the same 32-core virtual machine.

**How it showed.** Each row is one run, in the order given. The host was shared, and the fleet's own cores show how slow it was.

| Machine | Commit | The nodes' cores | The fleet's | p99 | Violations |
| --- | --- | --- | --- | --- | --- |
| First | a7829e1 | 6.6 | | 1,383 ms | 0 |
| First | 55d8215 | 8.6 | | 2.6% skipped | 135 |
| First | a7829e1 | 6.3 | | 1,320 ms | 10 |
| Second | 55d8215 | 8.2 | 10.1 | 7.8% skipped | 1,474 |
| Second | a7829e1 | 4.6 | 7.6 | 988 ms | 0 |
| Second, beside other tests and a profiler | 55d8215 | 7.2 | 8.5 | 22% skipped | 3,118 |
| The same | a30c4bb | 7.0 | 9.5 | 3,073 ms | 1,023 |
| The same | a7829e1 | 5.5 | 8.6 | 1,186 ms | 8 |

In five more runs the host took a quarter or more of the machine's CPU, or seemed to, and most starts were skipped. One was of a7829e1, and four of later commits.
In the worst, 837,360 results still had no outcome at the end, as in bug 173, and one late result was counted past its window. That was not traced.

**Cause, in part.** Gateways do about a third more work than at a7829e1, and leaders hear about twice as much from them. Most of that was there at a30c4bb, and no one function accounts for it.
At 55d8215 the hash of contributors' names took a further 13% of the leaders' time. In the death wave the nodes fall behind, relays lag, and `Assignment._read_leases`
then goes through each seat of their workers in Python, which puts them further behind.

**Tried.** Names are now hashed only for rounds of up to 256 contributors, and `Assignment._finished` no longer calls `np.isin`.

**Not tried.** To find why there are more reports, to bisect between a7829e1 and a30c4bb, and to move `_read_leases` for lagging workers into C.

**Test.** None in CI, since it needs the whole machine. The drill shows it.
