# Standing lag

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

On busy hosts the storms skipped starts with no node starved or lost. A trace of `storm-votes.toml` on 16 cores had 81 skips: one leader's commits took up to 0.28 s for half a second,
while gateways lagged by 0.02 s and every round was complete. Once on, [the window](window.md) also stayed on. With each node process stopped at random for 40% of the time,
mean lag sat at the target whatever the load, and a light load fell from 20 rounds a second to 8.

Figures are single runs on a busy 32-core virtual machine.

## The rule

A shard with time to spare catches up between stalls. So, as in CoDel, only the least lag of the last 0.75 s is evidence.

| Trace | Median lag | Median standing lag |
| --- | --- | --- |
| Stalls, with a light load | 0.17, 0.11 | 0.03, 0.01 |
| Far past capacity | 0.23 | 0.13 |

Pressure now also says how far starts are put off. The window opens when it is full and lag stands, or sooner after a surge, a late seal or an earlier window.

| Run | Before | After |
| --- | --- | --- |
| Skips of the light load under stalls | 83 | 84 with starts put off alone, and 0 with standing lag |
| Skips in the first 28 s of `storm-votes.toml` | 81 | 0, with its nodes also stopped for a quarter of the time |
| Skips in a model, at 75% of the needed capacity for 3 s, and 90% for 6 s | 52, 36 | 0, 0 |
| Late seals in `starved.toml`, with cheaper gateways too | 140 | 23 |

The first two rows are from before a surge got its window sooner.

## What failed

| Tried | Result |
| --- | --- |
| The same patience for a load never carried | 347 late seals from a cold start at 600 jobs. With the earlier window, and followers on a full machine declining the lead, there were none. |
| Counting calm by mean lag | After a true overload, a stalling host stayed at a quarter of its load. By standing lag it was mostly back in about 10 s. |
| Climbing by standing lag alone | It sees an overshoot late: 0.8 s of lag in the model, against 0.3 s once mean lag gates the climb. |
| Slow commits counted once, not twice | Fewer skips under stalls, but six elections from a cold start at 1,400 jobs, against one or two. |
| Gateways at a lower priority | No late seal on one core, but half the goodput, since replicas spent the time on more entries. |

A collapse 15 s into runs on one core looked like the fault of held results. It was the drill's own fleet, whose one core was full.

## Late results

Woken results went to the head of one queue, and a report took only whole batches, so a small one kept the rest waiting. They now have a queue of their own,
and one report in flight may always carry late work. Five audited runs of `tools/goodput.py` kept promise 1.

## Still missed

[Goodput](../docs/contributing/overload.md#limits) is not within a tenth of its peak, and seals are late. Side by side at 1,200 jobs, 0.5.0 gave 122,000 results a second with 822 late seals, and this 201,000 with 705.
Another run of this gave 284,000 with none. Most such seals are on time at the leader. A job's calls all go through one front, whose searches for garbage take 0.3 s, and the client may then move them all.

## Constants

Seven of the throttle's went, after each rule was switched off in the model of providers. On its tests' grid, use of the limit went from 94.7 to 95.3%, and refusals from 4.2 to 3.7%.
A driver with no ramp uses 90% where it used 93%, and a limit that falls to a fifth costs 13% refusals where it cost 10%. Without the count of accepted calls, random refusals took some runs to 1% of full speed, so that stays.
The pace's three special cases became one cap. The aim of half was missed.
