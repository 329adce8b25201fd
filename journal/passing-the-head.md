# Letting an input pass the head of its line

## The problem

Jobs that need the same workers stand in one line on their shard, and only its head could start. Of ten workers with one slot each, two
were held for 25 s. An input of fan-out 10 rightly waited for them, and one of fan-out 2 then waited 23 s behind it beside eight idle workers.

Letting anything pass has a price. On a full fleet, slots come free one at a time. A narrow job takes each before a wide one has enough,
whatever their priorities. So the head saves free slots for a while, and is passed after that.

## How long to save

On the pure cores: 12 workers, tasks of 1 to 1.3 s, a backlog of fan-out 1 at priority 0, and a wide backlog at priority 1. Each figure is
the wide job's share of the tasks. A deadline of 10 s gives it time to spare, and one of 2.5 s does not.

| Fan-out, slots a worker, deadline | Never passed | Saves for 1 s | **0.75 s** | 0.5 s | 0.25 s |
| --- | --- | --- | --- | --- | --- |
| 4, 1, 10 s | 100% | 100% | 99% | 95% | 81% |
| 4, 1, 2.5 s | 100% | 100% | 100% | 53% | 47% |
| 4, 4, 10 s | 100% | 100% | 100% | 99% | 98% |
| 10, 2, 10 s | 100% | 100% | 93% | 74% | 64% |
| 10, 2, 2.5 s | 100% | 100% | 49% | 48% | 50% |

I first chose 0.25 s, on the guess that a wide round gathers its slots quickly. It does so only where the fleet has many more slots than
it needs. 0.75 s is as long as it can be while an input whose slots are free still starts within a second.

With tasks of 4 s, the first, third and fourth rows fall to 72%, 91% and 61%. That is the cost: on a small fleet with long tasks, a higher
priority no longer keeps slots idle for seconds while it gathers a round. It never could against a job on another shard.

Saving for as long as the head's own rounds take would keep its share. It was not built, since one slow call in a wide round would again
hold up a narrow job beside idle workers. It has since been built for lower priorities only: see [claims](claims.md).

## A second wrong guess

The first version let jobs pass only once a head had waited out its time. A backlog on one version's workers has a new head every few
tenths of a second, so a job for another version's idle workers never passed. Now only the slots that the head could use are saved.

## What remains

A head starts anyway once others have taken as many slots as it needs, which keeps narrow jobs from starving it. Jobs that pass count among those
others, as jobs of other shards always have. If the slots that it lacks are held for longer than its deadline, its round is then partial.
To tell the two apart, gateways would have to say how many of their workers are turning over, and not only how many tasks they have given.
