# Riding out a provider's trouble

## The problem

Under a limit of 50 calls a second, 175 of 500 items got all five judges, after 19,889 refused calls. A 15 s outage left 1,802 of 2,000
items short. Ctrl-C was followed by 5,997 more calls. A retry stayed inside its worker, so the leader never knew, and a failure freed a slot,
which let the next input start and fail.

## The design

A worker sends a RETRYING row at each `Retry`. It is a hint: it has no outcome, is not logged and changes no label. The leader keeps a
throttle for each job in trouble, which decides only when a queued input starts. So no promise about seals rests on it. A periodic round
costs the leader one more test of `every` for each run of results.

## What was tried

`tools/provider.py` has 640 slots, a fan-out of 5 and calls of 0.2 to 2 s. The limit is a bucket of 50, refilled at 50 a second, and the run has 500 items.
Rows marked "model" are from a tick-by-tick model of the same run around the real `Throttle`.

| Step | Full panels | Refused calls | Rate used |
| --- | --- | --- | --- |
| Only spoilt rounds' failures count, with a handler that fails on a 429 | 82% | 58% | 98% |
| First retries count. The first rate doubles each second, and a cut at most halves it. | 100% | 30% | 98% |
| The first rate is corrected as late refusals arrive, grows by a quarter, and is cut to what was accepted (model) | 100% | 5% | 102% |
| The same, with a bucket of 5 (model) | 97% | 21% | 78% |
| Repeated refusals also delay starts, with a bucket of 5 (model) | 97% | 19% | 72% |
| Workers add a random delay to repeated retries, with a bucket of 5 (model) | 100% | 8% | 80% |
| As it stands, with a deadline of 30 s | 100% | 5.0% | 100% |
| As it stands, with a deadline of 10 s | 100% | 4.1% | 101% |

Nearly all of the refusals come from the first moment, before anything has been heard. So `map` now doubles its window at most every 0.1 s. A slow start
in the leader would also cover other drivers, but it would make inputs wait beside free slots in every healthy job, and it was not built.

| A 60 s outage in 2,000 items | Short | Failing calls | Calls in each second after it, from about 575 before |
| --- | --- | --- | --- |
| The handler raises an error | 0 | 669 | 0, 0, 5, 495, 625 |
| It raises `Retry` | 0 | 3,252 | 277, 572, 553 |

Another job on the same workers had every round complete, in 0.13 s at worst.

## Wrong guesses

- **That refusals always mean too much speed.** With 10 to 30% refused at random, cuts took a job from 6,000 starts a minute to between 44 and 156. Five cuts
  without a clean stretch now make that share tolerated, and a first rate is never guessed from fewer than four rounds' worth of refusals. Over 12 seeds that
  leaves 97% of full speed at 10%, 87 to 91% at 20%, and 50 to 89% at 30%. Cutting on a single refused round, to learn sooner, was worse: two seeds fell under 1%.
- **That six spoilt rounds in a row are rare.** In a panel with one seat a tag and 7% failing, a fifth of rounds are spoilt for a moment, and
  the scarcest pool was 46 to 78% busy. The run must now be of one tag.
- **That a broken version is an outage.** Inputs bound to it were probed one by one ahead of the sound version's, and a 60-item run took 103 s.

## Cancelling

Dropping the queue would give its round numbers to later inputs, and a caller who polls a number over HTTP would get another input's grade.
So a withdrawn input keeps its number, loses its data and its key, and seals with no seat offered.

## What is left

In the model, a handler that fails on a 429 instead of raising `Retry` gets 90% full panels, with 23% refused. A limit of 10 a second has 31% refused over 150 items,
a bucket of 500 has 20 to 31%, and a fan-out of 20 has 25%. All are short runs in which the first flood counts for most. Relays do not yet carry RETRYING.
