# The baseline

Commit `d292592`, tagged `baseline`, is the first whole system, before any speed work. It is `9142f77` with four
small fixes that its checks needed, and joins main's history by a merge. In a fresh clone `make test` (622 tests),
`make demo` and `storm-small.toml` pass.

| Run, on a 32-core virtual machine | p50 ms | p99 ms | Cores | Violations |
| --- | --- | --- | --- | --- |
| `calm.toml`, first ever, with other load on the machine | 1,187 | 2,866 | 8.0 | 180 |
| `calm.toml` cut to 20 s, at `9142f77`, nothing else running, three runs | 1,306 / 1,216 / 1,134 | 1,752 / 1,603 / 1,520 | 9.0 / 8.8 / 8.6 | 26 / 0 / 0 |

No violation was a wrong answer. They were late seals, skipped starts, and live workers' seats sealed as silent.
