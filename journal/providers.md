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
| On real processes, with a deadline of 30 s | 100% | 5.0% | 100% |
| On real processes, with a deadline of 10 s | 100% | 4.1% | 101% |

Nearly all of the refusals come from the first moment, before anything has been heard. So `map` begins in steps. A slow start
in the leader would also cover other drivers, but it would make inputs wait beside free slots in every healthy job, and it was not built.

| A 60 s outage in 2,000 items | Short | Failing calls | Calls in each second after it, from about 575 before |
| --- | --- | --- | --- |
| The handler raises an error | 0 | 669 | 0, 0, 5, 495, 625 |
| It raises `Retry` | 0 | 3,252 | 277, 572, 553 |

Another job on the same workers had every round complete, in 0.13 s at worst.

## Other limits than the one it was tuned to

That throttle met its bounds only against its own mock. Real providers also count calls in a sliding or a fixed window, so the mock gained both.
Each row is one run on real processes, of about 50 s. The cells are the share of the allowed rate used, and the share of calls refused.

| Run | Before | After |
| --- | --- | --- |
| A bucket of 50 | 101%, 4.3% | 102%, 4.3% |
| A sliding window | 78%, 6.8% | 89%, 5.8% |
| A fixed window, relayed | 93%, 9.6% | 96%, 6.1% |
| A `window` as large as the file | 91%, 43.7% | 100%, 5.4% |
| 120 a second and a fan-out of 3, relayed | 100%, 13.7% | 101%, 3.0% |
| A fan-out of 20 | 85%, 26.3% | 101%, 10.2% |
| 20 a second and a fan-out of 7 | 100%, 21.8% | 102%, 13.6% |
| The handler fails on a 429 | 96%, 20.9% | 100%, 8.2% |

`tests/seats/provider_model.py` found the causes. Its grid had five limiters and eight mixes of limit, fan-out and wait, with four seeds each.
The last column counts the runs, of 160, with 99% full panels, 85% used and under 10% refused.

| Step | Why | Runs |
| --- | --- | --- |
| `map` begins with 32 tasks and doubles, whatever its window | The first flood was counted in rounds, so it grew with the fan-out | 78 |
| A cut is to the calls accepted between two refusals | Starts less refusals ignore retries, and cut a limit of 50 to 9 or 14 | 88 |
| A rate that was cut too far doubles back to nine tenths of its ceiling | It took 10 s to climb | 94 |
| A step with one refused round is held open | The rate grew through refusals, to twice the limit | 103 |
| The ramp doubles in 0.15 s, not 0.1 s, and tolerance takes seven cuts and can be lost | A flood's aftermath passed for refusals at random, which were then tolerated for good | 111 |

We also tried telling the leader each task's true wait. For the measure it gained nothing: 87 runs against 88. With starts paced around each
return it reached 95, and the same pacing on assumed waits fell to 76. That did not pay for a new field in three protocols.

The model missed one fault. A driver that paused for 2 s, to ask an input again, looked like a job that no longer needed its limit. The job went
free, and 1,733 calls were refused in a second. A job now goes free only at three times its ceiling.

A relay passes RETRYING on and does not keep it. Its link's protocol had changed since the last release anyway, so nothing is negotiated.

## Wrong guesses

- **That refusals always mean too much speed.** With 10 to 30% refused at random, cuts took a job from 6,000 starts a minute to between 44 and 156. Seven cuts
  without a clean stretch now make that share tolerated, and a first rate is never guessed from fewer than four rounds' worth of refusals. Over 24 seeds that
  leaves 94% of full speed at 10%, 84 to 88% at 20%, and 82 to 86% at 30%. Cutting on a single refused round, to learn sooner, was worse: two seeds fell under 1%.
- **That six spoilt rounds in a row are rare.** In a panel with one seat a tag and 7% failing, a fifth of rounds are spoilt for a moment, and
  the scarcest pool was 46 to 78% busy. The run must now be of one tag.
- **That a broken version is an outage.** Inputs bound to it were probed one by one ahead of the sound version's, and a 60-item run took 103 s.

## Cancelling

Dropping the queue would give its round numbers to later inputs, and a caller who polls a number over HTTP would get another input's grade.
So a withdrawn input keeps its number, loses its data and its key, and seals with no seat offered.

## What is left

A handler that fails on a 429 instead of raising `Retry` gets 98 to 99% full panels. In the model, a bucket of 250 has up to 22% refused,
and a limit of 20 a second with a fan-out of 5 has 13 to 15% in a window. A bucket that is smaller than one round's seats refuses a third of
the calls at two thirds of the rate, since a round's tasks start together.

Late news costs refusals, since the ramp goes on doubling. With 80 calls a second in a sliding window, the model refuses 4% when a refusal takes
20 ms, and about 21% when it takes 0.3 s. Real runs of that limit, on a machine with five times more work than cores, refused 4, 18 and 57% and used 82 to 84%.
The ramp then still grew through stalls. Once it did not, a run on a calmer machine refused 4.4% and used 90%.
