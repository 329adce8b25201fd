# Panels

## The problem

Grading jobs want one judge from each model. With one fan-out, a round took whichever workers were free, so the fastest pool got most seats.
With one job for each model, the user had to join the seals, and nothing kept the pools in step.

Seats were exact for one need: a seat waits, and so stays in the base, only while some live worker with no seat in the round could take it.
That had to hold for each tag, at no cost to a job with no panel.

## Options

| Option | For | Against |
| --- | --- | --- |
| A round for each tag, joined at the seal | No change to seats | A worker with two tags could count twice, and every receipt names a round |
| Tags in the rules of labels and offers | One pass over a round | Every rule gains a loop, on the path that small rounds pay for |
| **A view of one tag's seats that passes for a round** | The rules are untouched, and hold for each tag because they hold for a round | Each look at a panel copies a few small objects for each tag |

Only the third was built. A gateway reports one more count for each tag: how many of its workers with that tag have had a seat. A gateway to
which workers have brought their seats has never heard of the panel, so the leader sends it the round's terms when it next needs that count.

## Smaller choices

- **The seal's floor rises while a tag is short.** A round of `{a: 4, b: 1}` can have four results and no `b`. A new rule for its status would have
  broken every reader that checks a status against the counts. So the floor is the fresh results plus those that the tags lack, and the old table holds.
- **A panel's tags cannot be changed.** A key's grade belongs to its judges. The other way was to add the tags to every key's record.
- **Overlapping tags are matched greedily,** the scarcest tag first. A full matching would need the leader to know each worker's tags. A worker with two
  counts as a candidate for both, which can only keep a seat in the base.
- **A pool that fails an input is not benched for it** unless another of its workers answered, just as nobody is blamed for a round with no result.

## Figures

3,000 items, with one judge from each of three pools of six worker processes. Calls take 0.1 to 3 s, 7% fail, and a sixth of each pool is ended every
2.5 s, with a warning of 0.5 s or with none. The machine was shared, with a load of 20 to 30 on 32 cores. Each cell is one run.

| `map` | Full panels, warned | Killed | The scarcest pool's slots in use, warned | Killed |
| --- | --- | --- | --- | --- |
| As it was | 2,977 | 2,969 | 92% | 94% |
| Asks again if a failed seat had also lost a worker | 2,996 | 3,000 | 81% | 97% |
| **And once before a silent seat makes its input a suspect** | 2,998 or more | 2,998 or more | 96% | 96% |

I had guessed that three attempts would be enough. About 17% of attempts end badly here, so 1.4% of panels lose all three on some seat, and one lost
seat is a short round. Most such seats read as failed, which `map` takes for the input's fault. The 81% was most likely a suspect: `map` holds back new
inputs until the fleet has drained. That is right for an input that ends workers, but a panel whose other judges answered is seldom one.
