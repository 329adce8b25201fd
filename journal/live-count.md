# The live count

## The problem

The count may be 2 s old at most, detection included, and must stay so through failover. Gateways take up to
1.1 s to detect a silence, which leaves 0.9 s. A worker that moves is listed by two gateways for a moment, and
may not count twice. A node that is cut off must say `unknown` rather than count its own workers.

## Where it is merged

Each gateway sends the ids of its live workers to every catalog replica, five times a second. Merging only
on the leader would send a third as much, but a new leader would know nothing until it had heard every gateway.
That was ruled out on paper, and not built.

A front asks its own node's replica. If that one does not know, or lacks a fresh census from some gateway, the front
asks the others too. A replica can only miss workers, so it takes the highest count. If every replica lacks a gateway
that another hears, it says `unknown`. Each try waits 0.1 s, and the wait is added to the age.

The first rule took the answer that rested on the most gateways. A node that has just rejoined has empty gateways,
which only its own replica hears, so they outvote a full one whose link is still being redialled. That fits the one
low count seen after a heal on separate machines: 2,247 of 3,000, which is three gateways of four.

## How it is merged

Best of 15 runs on random ids, one core of an AMD EPYC, NumPy 2.4:

| Method | 40,000 ids, 6 gateways | 400,000 ids, 60 gateways |
| --- | --- | --- |
| Join, default sort, count equal neighbours (chosen) | 0.16 ms | 2.5 ms |
| The same with a stable sort, which could use runs that gateways had sorted | 0.45 ms | 10 ms |
| A Python set | 2.9 ms | 65 ms |
| `numpy.unique` | 5.2 ms | 160 ms |

The merge is done when someone asks, and is reused for 0.2 s unless a census in it expires. That is cheap enough
that sending differences, with their resynchronisation, was not tried. The price is traffic: 8 bytes a worker,
five times a second, to each replica. The catalog's CPU is mostly heartbeats: in a profile at full load, no function
of the count was among the twelve costliest on any replica.

## When a census stops counting

No worker is counted more than 1.75 s after its last frame. A census may list a worker that has been silent for 1 s, so
all of it counts for 0.75 s. It lists first the workers heard in the last 0.35 s, and those count for 1.4 s. Before
that split, a gateway that stalled for 0.6 s took its workers out of the count: on separate machines, 9,000 of 10,000.

Age is the only rule. Dropping a census when its link closes was ruled out on paper: a dead gateway's workers are
alive and reconnecting, and a replica whose links are all reset would report its own workers as the fleet. A replica
that is cut off says `unknown` after 0.7 s, well before the other nodes' censuses run out.

After a start, a stall of its own or a time without a majority, a replica says `unknown` for 0.5 s. What it reads
then may have waited in a socket, and gateways may still be redialling.

## A relay that is behind

A relay that ran for 0.2 s in each second held the count at 0 of 30 for as long as it was starved. After a long stall a
relay must hear each worker again before its verdicts are current, which takes 0.375 s, so they never were. Its gateway stopped
vouching for the workers, and nothing told the catalog that they were missing.

| Option | Outcome |
| --- | --- |
| Date the verdicts from the relay's last look | Ruled out on paper. A stall of 0.8 s makes them 0.8 s old when they leave and 1.6 s old before the next, and a gateway vouches for 1 s. |
| Say `unknown` whenever a link lags | Ruled out on paper. A dead machine looks the same, so the count would be unknown all through a death wave. |
| Say `unknown` while a link lags that has lately delivered late | Chosen. Late bytes prove that the relay still runs. |

The gateway lists those workers in its census as unjudged, and the count is unknown until each is counted somewhere. The check then gave 0 wrong
counts of 71, in each of three runs. A relay's first stall cannot be told from its machine's death, so it still lowers the count until
the relay next speaks. Stalls of 0.65 s had the same fault with current verdicts, which a fix in the detector alone would have missed.

A fall in the count while most gateways are starved is `unknown` too. The fall was first measured from the sum of the censuses' lengths, which
lists a moving worker twice. A count that had never fallen was then unknown for up to 10 s, as simulator seed 8631 showed. The peak is now of distinct ids, at one more sort for each 0.2 s.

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
