# Every silence gets the patience

## The problem

A dead machine and a stalled link send the same bytes: none. A probe would share the link. Four rules tried to tell them apart in rounds of 2 s, whose patience was 0.2 s:

- a silent relay's workers got 3 s;
- a clogged link stopped the clock for up to 2 s;
- a link that had stalled twice in a minute got 3 s;
- a node's only worker got 3 s.

They erred both ways. A link that stopped for the first time still made a round `complete` without live workers ([523](bug-523-own-trouble-in-short-rounds.md)).
And dead machines stayed in the base for 3 s, so `storm-machines.toml` broke promise 4 in every run ([1123](bug-1123-dead-machines-awaited.md)).

## The rule

The job decides which error it can bear, and every silence then gets the same wait. By default that is at least 3 s wherever a round is its input's only chance.
A periodic round whose late work joins the next keeps the brief patience, since a stalled worker's result is still counted. A lost node or gateway and a closed relay link are events and not silences, so they still get 3 s.

## What was tried

A model's review ran the first three, with 3,000 workers and 60 jobs of 400 seats behind relays. Every round was complete.

| | Storm: p99 ms, late results counted | Machines: the same |
| --- | --- | --- |
| 0.8.0, two runs | 994 to 1,009; 99.4% | 1,183 to 1,192; 93% |
| 3 s for every job, one run | 1,218; 93% | 1,213; 92% |
| 0.2 s for every silence, one run | 992; 98.6% | 1,018; 98.0% |

So one default cannot serve both kinds of job. A trial patch then gave 3 s only to jobs with no period. At full size, alternating on one 32-core machine, `storm-machines.toml --tls --relay 40` had
308 and 766 violations without it, and 0 and 343 with it alone. What remained was the leader's cost of hearing about the dead, which is another problem.

That patch left out a periodic job that refuses late work, or whose inputs are submitted under `"auto"`. The patience is therefore a round's, not a job's: one job can have rounds on its standing input and on submitted ones.
It is derived from the definition that the round opened with, so an update changes only later rounds. Only the leader uses it, so no stored format changes and old logs replay as before.

## A wrong guess

The patch had two numbers: one for staying in the base, and the old one for everything else. One number seemed enough, but then a round of 2 s kept a lost worker's seat from others for 3 s.
A task that went down a half-open connection was never dealt again, and the round was `partial` beside its idle worker. So a seat is offered to others once more waiting would leave under 2 s of the deadline,
and no sooner than a tenth of it. For default jobs those are the times of 0.8.0. Spare workers take such seats once they use over half of the round's slack, as they did a lost node's.

## What went

The last three rules, the measure of queues from the clock in each beat, and the detector's watch on unfinished frames. Nodes ignore the clock that workers of protocol 3 send.

## Checks

`tests/seats/test_full_links.py` and `test_silent_relays.py` time each kind of silence. `tests/drill/test_dead_machines.py` kills two machines of six beside rounds of 2 s.
On four shared cores, every round was complete in seven runs of eight, and the slowest took 0.43 s in the six that were timed. The eighth had three other clusters on those cores, and 92% were complete.
Eight more, four at a time on two cores, were past their capacity: they skipped starts or sealed late, and broke only promise 3.

## Cost and limits

- A round under 5 s that is its input's only chance is `partial` after deaths, unless it has spare workers or a `patience` of its own.
- A periodic round that carries late work can be `complete` without workers that stall past its patience. That now includes a frozen relay's.
- At first a `late_share` or `late_window` of 0 did not lengthen the default, though no late work could then join (bug 1600). Beside freezes of 2.5 s, 25 of 110 real rounds with `late_share=0` were `complete` without live workers.
  A test for 0 would have left a window of 0.2 s just as wrong. So the brief patience now needs a share, and a window of 3 s: a stall of up to 3 s is then either awaited, or joins a later round.
