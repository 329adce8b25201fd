# Judges' weights

**Problem.** `Vote` and `Stats` refused `Weighted`. A weighted vote took one-hot vectors in a `VectorMean`, and so had no `Lead` and no `decided`.

## What a missing seat may weigh

A vote is decided when its missing seats could not change the winner. With weights, that needs a bound.

| Option | Fault |
| --- | --- |
| **Weights of at most 1, unless the job sets a bound** | `Weighted("pass", 3)` fails its seat in a plain `Vote`, and the round may be `complete` without that judge. The seal's errors and the worker's log say so, and the error names `max_weight`. |
| The heaviest weight seen so far | A guess, and it depends on who answered first. |
| Never decide early | Changes every unweighted job, and the `decided` of stored seals. |
| Any weight; no early decision once a round holds one, unless `max_weight` bounds them | A round of only plain strings cannot know that a missing judge is heavy. |
| The bound of 1 only for jobs that close early | A round that closes at its deadline reports `decided` too, and an `update` can change how a job closes. |

The first was chosen, since the bound that decides is then the one that is enforced. A vote with no weights is combined and encoded as before, and `max_weight` is left out of an aggregate's digest unless it is set.

**Wrong guess.** We first chose the fourth, to spare users a setting. Three plain ballots then closed a round as `decided`, where the fourth judge's weight of 5 would have turned it (bug 2140).
The winner depended on who answered first, and nothing said so.

## Sums

Float sums depend on order, and a vote is counted as its ballots come. So its weights are added as fractions. They are read as their decimal digits, as `trim` is:
the exact values of 0.1 and 0.2 add up to more than that of 0.3, which would name a winner where a reader sees a tie. The limit of 10⁹ keeps one plain vote visible in a rounded total.

`Stats` sorts by number and weight, rounds each product, and adds them with the exact sum that it already had. Fractions for each of 65,535 values would not fit one turn of a leader.

## Quantiles

Interpolating between the weights' midpoints reduces to the usual quantile for equal weights, but gives 4.33 as the median of 1, 2 and 9 with weights 1, 1 and 5. The inverted distribution gives 9,
and NumPy can check it. Its cost is a jump: with equal weights the result is the interpolated one, as with none.
