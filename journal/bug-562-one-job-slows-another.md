# Bug 562: one job's large values make another's seals late, or skip its starts

**Found in** the project's own records.

**How it showed.** A job had 90 inputs, each for 64 vectors of 480 KB, and slots for them all. Another on the same shard had a round every 0.5 s, with a deadline of 1 s. These are single runs on real processes, on four cores of a busy host.

| | The large job | The small job |
| --- | --- | --- |
| Before, each with its own workers | 128 s, 77 rounds `partial` | 82 starts skipped, 12 not `complete`, a seal 5.5 s after its start |
| Before, on the same workers | 128 s, 82 `partial` | 110 skipped, 120 not `complete`, 4.9 s |
| After, either way | 37 s at most, all `complete` | None skipped, all `complete`, 0.4 s |

**Cause.** Only free slots bounded the starts. A job was held back once its values had piled up at a gateway, by when its rounds were open. By reading, gateways past their limit then sent workers away, which sent everything again.

**Fix.** `ValuesDue` in `starting/arrears.py` charges each start for the bytes that it will bring, by the job's latest values or else its vectors' length. A job may be 64 MiB ahead. Each seal pays one start back, and time pays 32 MiB a second.
A plain bound on open rounds would have left a fleet of slow tasks idle.

**What is left.** The size of a `Collect` or `TopK` value is unknown until the first comes, and rounds that open with no workers are charged nothing. To assume the worst would slow every such job's start.
A periodic job is paced only by its schedule, and if its entries slow every commit, the shard sheds all jobs alike.

**Tests.** `tests/seats/test_values_due.py`. What is left is in `tests/known/test_562_large_values.py` and `test_timing.py`.

**Cost.** Slow tasks with large values fill their slots gradually: 2,000 slots take about a minute with values of 1 MiB.
