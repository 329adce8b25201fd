# The baseline

Commit `d292592`, tagged `baseline`, is the first whole system, before any speed work. It is `9142f77` with four
small fixes that its checks needed, and joins main's history by a merge. In a fresh clone `make test` (622 tests),
`make demo` and `storm-small.toml` pass.

| Run, on a 32-core virtual machine | p50 ms | p99 ms | Cores | Violations |
| --- | --- | --- | --- | --- |
| `calm.toml`, first ever, with other load on the machine | 1,187 | 2,866 | 8.0 | 180 |
| `calm.toml` cut to 20 s, at `9142f77`, nothing else running, three runs | 1,306 / 1,216 / 1,134 | 1,752 / 1,603 / 1,520 | 9.0 / 8.8 / 8.6 | 26 / 0 / 0 |
| `storm.toml` in full, nothing else running, three runs | 1,805 / 1,399 / 1,379 | 2,220 / 1,734 / 1,698 | 8.9 / 9.2 / 9.1 | 3 / 0 / 1 |

The full storm carried 488,000 to 492,000 results a second, with failovers of 251 to 290 ms. The whole load kept every
promise in one storm of three and two calm runs of three. The largest load known to keep them in every run is
`storm-small.toml`; shares between the two were not tried at this commit.

No violation was a wrong answer. They were late seals, skipped starts, stale counts, seats misjudged as silent or owed,
and one result that had no outcome when its run ended.
