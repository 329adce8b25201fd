# The live count

## The problem

The count may be 2 s old at most, detection included, and must stay so through failover. Gateways take up to
1.1 s to detect a silence, which leaves 0.9 s. A worker that moves is listed by two gateways for a moment, and
may not count twice. A node that is cut off must say `unknown` rather than count its own workers.

## Where it is merged

Each gateway sends the ids of its live workers to every catalog replica, five times a second. Merging only
on the leader would send a third as much, but a new leader would know nothing until it had heard every gateway.
That was ruled out on paper, and not built.

A front asks its own node's replica. If that one does not know, or hears no gateway of some node, the front asks
the others too and takes the answer that rests on the most gateways. That covers a partial partition, where a
replica has a majority and still misses a node. Each try waits 0.1 s, and the wait is added to the age.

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
five times a second, to each replica.

## When a census stops counting

A census is dropped 0.6 s after its gateway judged it. The first plan had two faults, both found on paper:

- It also dropped a census when its link closed. But a dead gateway's workers are alive and reconnecting, and a
  replica whose links are all reset would at once report its own workers as the fleet. Age alone is now the rule.
- It said `unknown` only after 0.7 s without a majority. The other nodes' censuses expire 0.4 to 0.6 s after a
  cut, so for up to 0.3 s the count would be wrong and look fresh. Now it is also unknown if a census has expired
  since the last contact with a majority, and that contact is over 0.2 s old. An election expires no census, so
  it leaves no gap.

After a start, a stall of its own or a time without a majority, a replica says `unknown` for 0.5 s. What it reads
then may have waited in a socket, and gateways may still be redialling.

## Measured

Three nodes on one busy machine, 300 workers and 250 seals a second, with every node asked ten times a second.
One run:

| During | Samples | Unknown | Not 300 | Greatest age | Slowest call |
| --- | --- | --- | --- | --- | --- |
| Calm | 87 | 0 | 0 | 0.29 s | 6 ms |
| The catalog's leader killed | 174 | 0 | 0 | 0.39 s | 13 ms |
| The catalog's leader frozen for 3 s | 176 | 0 | 0 | 0.32 s | 103 ms |
| A whole node frozen for 3 s | 150 | 0 | 39, as its workers moved | 0.58 s | 102 ms |

## A limit

Gateways report workers by handler and tags as numbers, not ids. A filtered count therefore subtracts every
worker that is listed twice, whatever its pool. It never counts one twice, and can be low while workers move.
