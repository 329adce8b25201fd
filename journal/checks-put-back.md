# Putting back the checks that were loosened

An independent model's review of 0.5.0 listed checks that had been eased until they passed. These are the ones in the simulator and the drill's audit.

| Check | Now |
| --- | --- |
| Unknown seats | One for each awaited worker, and none for one that has answered |
| The end of a patience | A fault pauses it, and an election does for 1 s. Neither starts it again. |
| A busy worker | An open round has one of its slots. To wait for one is not enough. |
| Blackouts after an outage | Each excuses 0.7 s of an input's wait |
| A round with nothing to wait for | Workers that have answered, or have another version, excuse nothing |
| An only attempt that is unacknowledged | It is not written off |
| A seat that one worker failed and another holds | It is owed |
| A seat with an abstention and a dead holder | It keeps the round open only while that one is awaited |
| Resets | They strike dead workers' connections again, and the checker is told |
| The drill's patience | It stands still only while every process of the fleet stalls, and the report counts those seals |
| A good run that is told `handler_error` | The worker's failure must have been sent first |

None of them failed any of 595 recorded seeds, so the excuses had outlived their causes.

## The judges' workload

No workload had `Retry`, waves, or drains that finish their tasks, so the simulator could not find bugs 520 to 522. The `judges` workload and the `roll-outs` mix add them.
It missed bug 523 because its checker let a short patience run out for a stranded worker, who now gets 3 s.
These are among its first 150 seeds of each mix, run on the source of 0.5.0:

| Bug | Seeds of `--workload judges` | The finding is about |
| --- | --- | --- |
| 520 | 16 and 149, with `--mix roll-outs` | The seats that wait for a worker, after a recall |
| 521 | 34, and 112 with `--mix roll-outs` | The same, beside spare workers that were not counted |
| 522 | 71, with `--mix roll-outs` | The seats of the living, after a stand-in abstained |
| 523 | 11, with `--mix roll-outs` | The same, with a patience of 0.4 s and a relay that was lost |

The checkers allow for two documented things there. A seat that moves after two retries uses no attempt, and a job is throttled once four inputs have had retries.

## Seed 920228 of the `hearing` mix

On 0.5.0 it found vacant seats unknown at 6.79 s, and the checker is at fault. One node was down until 1.6 s, and another's gateway starved from 1.62 s, before the leader had heard that most were open.
That is an outage, which gives workers 3 s of hearing. The starved gateway stopped that clock until 4.1 s, so it ran to 7.1 s, as promise 4 says. The checker counts those 3 s by the wall.
It was left as strict as it was. The seed passes today, because other fixes have moved its timing.
