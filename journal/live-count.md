# The live count

## The problem

The count may be 2 s old at most, detection included, and must stay so through failover. Gateways take up to
1.1 s to detect a silence, which leaves 0.9 s. A worker that moves is listed by two gateways for a moment, and
may not count twice. A node that is cut off must say `unknown` rather than count its own workers.

## Where it is merged

Each gateway sends a census of its live workers to every catalog replica, five times a second. Merging only
on the leader would send a third as much, but a new leader would know nothing until it had heard every gateway.
That was ruled out on paper, and not built.

A front asks its own node's replica. If that one does not know, or lacks a fresh census from some gateway, the front
asks the others too. A replica can only miss workers, so it takes the highest count. If every replica lacks a gateway
that another hears, it says `unknown`. Each try waits 0.1 s, and the wait is added to the age.

The first rule took the answer that rested on the most gateways. A node that has just rejoined has empty gateways,
which only its own replica hears, so they outvote a full one whose link is still being redialled. That fits the one
low count seen after a heal on separate machines: 2,247 of 3,000, which is three gateways of four.

## A starved gateway's workers were left out

In `starved.toml`, the count was 17,450 of 20,000 for over a second, in two runs of five. A log of censuses at full size showed a starved gateway sending
one every 1.2 to 3.05 s, not every 0.2 s. The census had a timer of its own. A timer takes three turns of the event loop to reach its task,
and the pump takes a whole step in each turn. So steps of 0.75 s put censuses 2.25 s apart. A replica took such a gateway for
frozen and deserted, while it still wrote to its workers in every step and they stayed.

The drill did not give a low count again in three tries. The real pump and count, with 20 workers and steps of 0.8 s, gave it every time:

| Census | Apart | Counts of 20 | Unknown | Counts of 0 |
| --- | --- | --- | --- | --- |
| On a timer | 2.5 s | 12 | 8 | 92 |
| From the pump, after a step | 0.8 s | 38 | 74 | 0 |

The simulator could not show this, since its steps take no time. My first guess was the detector's verdicts after long stalls, but no more workers were suspect than usual.

## When a worker stops counting

The first design aged whole censuses: all of one counted for 0.75 s, and its prompt workers for 1.4 s. Four rules then made the count `unknown`: a silent gateway
on a running node, workers held over from a stale census, a fall from a peak while most gateways starved, and strays beside a slow gateway. Each was added
for one failing seed or drill. Together they made every node say `unknown` from 1.3 to 2.0 s after one gateway froze. A frame was also dated
from when it was read, so one that waited out a stall of 0.65 s could keep its worker counted for 2.4 s.

They are replaced by one rule: **a listed worker counts until its last known frame is 1.9 s old.** A frame is dated from the start of the step before the one that read it.
An answer says how old its oldest frame is, and a front asks again if that and its own wait pass 1.95 s. What remains is what to do about a worker that has run out:

| Its gateway | The count |
| --- | --- |
| Has only fallen silent | Drops it. Its workers leave after 1.5 s of silence, and the cluster has not heard them for as long. |
| Has lately come back from a silence, or says that it is starved, and its node is heard | Is unknown, if that is over 1% of the workers |

So a frozen gateway's workers count for 1.4 to 1.6 s, and those that have not reached another by then drop out until they do, as with a frozen node. Keeping them
for longer could count a worker that died over 2 s ago. A first stall that long cannot be told from a freeze.
In a drill of 1,000 workers with three freezes of a gateway, 4.6% of counts were unknown before, and none after. `storm-machines.toml` at a twentieth of its size had none either.
Each ran once. Neither 1,000 relays nor the whole of `starved.toml` has been run since.

A worker that was sent away counts until every gateway has reported the time by which it should have arrived. Direct and relayed workers have separate rolls,
each with one age. A relay's news is up to 0.3 s older, which would otherwise cut short the time that direct workers count.

A link's closing drops nobody: a dead gateway's workers are alive and reconnecting, and a replica whose links are all reset would report its own workers as the fleet.
A replica that is cut off says `unknown` after 0.7 s, well before the other nodes' workers run out. It also does for 0.5 s after a start, a stall of its own or a time without a majority.

## A million workers

Whole lists cost 8 bytes a worker, five times a second, to each replica.

| Option | Outcome |
| --- | --- |
| Each node sends a number | Ruled out on paper. A frozen gateway's number holds workers that have since moved, and nobody can say which. It would count them twice, or need workers to say where they came from. |
| One process on each node merges its gateways | Ruled out on paper. It saves three messages in four, but adds a hop to the 2 s, and one frozen process would hide a whole node's workers. |
| Send changes; sort every id to count | Built, in `aa8aa29`. |
| Send changes; keep the size of each group of workers that are on the same rolls | Chosen. |

`tools/time_census.py` measures one replica, with four gateways and one call a second for each node. These are single runs on a machine that was several times overloaded, so CPU figures are good to a factor of two.

| Nodes | Workers | Whole lists: kB/s | Changes: kB/s | Whole lists: % of a core | Changes, sorted: % | Changes, grouped: % |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 40,000 | 1,611 | 25 | 0.3 | 0.8 | 0.4 |
| 12 | 40,000 | 1,644 | 63 | 0.6 | 2.1 | 2.0 |
| 48 | 40,000 | 1,770 | 209 | 2.5 | 5.1 | 3.6 |
| 12 | 400,000 | 16,046 | 174 | 3.9 | 13 | 2.9 |
| 24 | 1,000,000 | 40,091 | 410 | 12 | 30 | 13 |
| 48 | 1,000,000 | 40,183 | 514 | 18 | 31 | 9.7 |

The gain is in bytes, by 78 times at a million workers. CPU is about as before, without counting the sockets and TLS that those bytes cost.
Neither is flat in nodes: each adds 4 kB/s and under 0.1% of a core. The rest follows the workers that come, go or miss a beat.

Grouping has a price. At a million workers a replica holds 136 MB, where it held 8, and one that has just started takes 1.5 s of CPU to read every roll.
A table in C would cut both, and was not tried.

## A relay that is behind

A relay that ran for 0.2 s in each second held the count at 0 of 30 for as long as it was starved. After a long stall a
relay must hear each worker again before its verdicts are current, which takes 0.375 s, so they never were. Its gateway stopped
vouching for the workers, and nothing told the catalog that they were missing.

| Option | Outcome |
| --- | --- |
| Date the verdicts from the relay's last look | Ruled out on paper. A stall of 0.8 s makes them 0.8 s old when they leave and 1.6 s old before the next, and a gateway vouches for 1 s. |
| Say `unknown` whenever a link lags | Ruled out on paper. A dead machine looks the same, so the count would be unknown all through a death wave. |
| Say `unknown` while a link lags that has lately delivered late | Chosen. Late bytes prove that the relay still runs. |

The gateway lists those workers in its census as unjudged, and the count is unknown until they are counted somewhere. The check then gave 0 wrong
counts of 71, in each of three runs. A relay's first stall cannot be told from its machine's death, so it still lowers the count until
the relay next speaks. Stalls of 0.65 s had the same fault with current verdicts, which a fix in the detector alone would have missed.

With 1,000 relays, that made the count unknown for 1.4 to 2% of a storm. By reading, one unjudged worker was enough, and a machine that thawed or was let back in looked behind.
It now takes over 1% of the workers, so a count may lack that many. A link that was silent for 1.5 s is not behind for the next 1.5 s, since its workers were gone and have 2 s to return.

## Measured

Three nodes on one busy machine, 300 workers and 250 seals a second, with every node asked ten times a second.
One run, when a census counted for 0.6 s:

| During | Samples | Unknown | Not 300 | Greatest age | Slowest call |
| --- | --- | --- | --- | --- | --- |
| Calm | 87 | 0 | 0 | 0.29 s | 6 ms |
| The catalog's leader killed | 174 | 0 | 0 | 0.39 s | 13 ms |
| The catalog's leader frozen for 3 s | 176 | 0 | 0 | 0.32 s | 103 ms |
| A whole node frozen for 3 s | 150 | 0 | 39, as its workers moved | 0.58 s | 102 ms |

## A limit

Gateways report workers by handler and tags as numbers, not ids. A filtered count therefore subtracts every
worker that is listed twice, whatever its pool. It never counts one twice, and can be low while workers move.

## Two late findings

**Two low counts in `starved.toml`.** A gateway that is stopped for 1.275 s keeps its workers, and they count for about 1.45 s. But its first census came only after the step in which
it caught up, and until then it looked frozen. A model of that loop on the real cores, with a step of 0.17 s, gave a low count for 0.1 s in one phase of 16. With 0.3 s it was ten of 16.
The gateway now sends a census before that step, and none of either was low. A first model showed nothing, since its gateway was never idle when it was stopped.
The drill itself was not repeated at full size.

**An unknown count after a relay had moved.** The link that it had left seemed only behind, for up to 2.25 s, so a worker that then died at the next gateway was in doubt.
A worker that another gateway has listed is no longer doubted for that link.
