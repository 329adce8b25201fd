# What a crowd costs a gateway, and what is left of a step

## The problem

When a node is lost, each other gateway greets about 5,000 workers, and [is busy for 0.4 s](one-shard-a-fault.md#what-stands-in-the-way). Healthy shards' results [wait meanwhile](bursts-in-the-tail.md), and those rounds decide `storm.toml`'s p99.
The aim was a greeting that is several times cheaper. **It is a third to a half cheaper, and the whole burst about a quarter.** No answer time was measured: the host was so crowded that even half of the storm's load tipped over at the kill.

## Method

The host's speed moved twofold from second to second, so two builds that ran side by side on two cores differed by more than any change.
Here both **replay** the same calls into a gateway's core on one core, and take turns step by step. Each finds the caches as the other left them, and unchanged code agrees within 1%. Every report, write and census is hashed.

| Recording | From |
| --- | --- |
| Real | One gateway of a short `storm.toml --tls --relay 400`, with all 40,000 workers and half of the jobs |
| Light | One gateway of `tools/storm/counted.py`, with 500 jobs and relays of 400 or 40 |

A replay has no sockets and no TLS. Figures are thread CPU time, new over old.

## Where the burst went

Shares of the real recording's second of the kill, after the first change below.

| | Share |
| --- | --- |
| Greetings | 18% |
| Reading relays' JOINs and LEAVEs, and closing the old connections | 18% |
| Reading and routing rows, and adopting seats | 14% |
| Descriptions | 11% |
| Dealing, and writes to relays | 11% |
| The census | 6% |
| Judging, news, the rest of the reports, and updates | 22% |

**So free greetings would shorten the burst by under a fifth.** A greeting's own floor is its signature and three new objects, by estimate 3 µs on this host, where it took 18.

**The light fleet hid the closings.** It sends a relay's LEAVEs and JOINs in one run. A real relay mixes them with its rows and reports, and the pass over a link's bytes stopped at each change, to keep their order.
So a healed partition's workers were closed a few at a time, each few at the whole cost of routing and closing.

## What each change gained

| Change | Figure | Over the old build |
| --- | --- | --- |
| A crowd is columns, workers that are alike share one hello, and leavers are filed by the party. Every output is the same. | Light, 400: greetings | 0.66 to 0.71 |
| | Real: the second of the kill | 0.85 to 0.88 |
| And reports pass the JOINs and LEAVEs of workers that they say nothing of, welcomes are one array, and equal kinds are one object | The same, on two gateways | 0.79 to 0.85 |
| And a report skips its empty parts, and a lead that is worth no relay's move draws no workers | The same | 0.74 to 0.78 |
| | Real: calm; the wave. Both were 0.98 to 1.00 before this row. | 0.92 to 0.94; 0.91 to 0.92 |
| | Light, 40: greetings; the 0.6 s after the kill; its longest step | 0.77 to 0.81; 0.94 to 0.95; 0.86 to 0.90 |
| And relays whose turns come in one step are greeted together | The same | 0.51 to 0.58; 0.71 to 0.82; 0.54 to 0.59 |

| Change | Before | After |
| --- | --- | --- |
| A relay joins a worker, and forgets one, without NumPy's indexing. Neither figure has the system calls. | 19 and 5.0 µs | 11 and 4.2 |
| A handshake switches its context only after a renewal | 22 µs over a context with no callback | 12 |
| At a tick, the report with results goes first. A leader waits only for such gateways. | | Not timed. A write to a sleeping peer took 0.2 ms, and up to two went ahead. |

## What a handshake spends

In memory, with OpenSSL 3.0.19. Medians of 1,500, interleaved, in µs.

| The node's context | Its objects | Its first flight | Its last | The worker |
| --- | --- | --- | --- | --- |
| As it was: P-256 for the key and the exchange, no tickets, no client's certificate | 25 | 430 | 31 | 1,000 |
| With no callback for renewals | 24 | 408 | 31 | 995 |
| With no pretence of TLS 1.2 for middleboxes | 24 | 417 | 31 | 1,006 |
| With the CA's certificate sent too | 24 | 415 | 32 | 1,274 |

**No setting gains over a twentieth,** and no symbol has 3% of a profile. [Resumption](direct-tls.md#handshakes) was ruled out before.

**A thread made it worse.** A loop was busy for 10 or 18 ms of each 24, with a system call every few tens of µs, and had first flights done between its steps or on a thread. Each call hands the interpreter's lock over.
This was a model on two contended cores, run twice, and not a gateway.

| Busy for, ms | Between steps: handshakes a second; the step, ms | On a thread |
| --- | --- | --- |
| 10 | 1,056 and 1,470; 12 and 10 | 1,212 and 799; 14 and 17 |
| 18 | 531 and 629; 17 and 17 | 514 and 441; 23 and 26 |

Only more gateways, or handshakes that never take that lock, would shorten the queue. The second needs OpenSSL's C API.

## Spaced links

Nothing was built, and these figures are worked out, not measured. With 333 relays a node, the [spacing](packet-budget.md) is 56 ms, so a result waits 29 ms for its relay's look, where a tick alone gives 12.
That is 17 of the 33 ms by which `storm-machines` is slower when calm. The rest is not traced. The drill has over a hundred relays in a process, all of which look just before the same tick.

| Option | Gain | Cost |
| --- | --- | --- |
| Budget for the gateway's real writes, about 12 a second, and not for an acknowledgement of each spacing. It would be 43 ms. | 6 ms | 30% more looks at relays, and reads at gateways |
| Write at once only for results that finish within about 80 ms of their round's usual quorum, and else every 0.1 s | Up to 17 ms, with about as many packets | A relay must look at every tick, which is 2.3 times as often, and an offer must name that time, which needs a new protocol |

## What stands in the way

- **A calm step is flat, and cold.** The interpreter is 55% of a gateway's process, the kernel 10%, libc 8%, NumPy 7%, TLS 5% and our own C 9%. A step runs about 3,400 lines, and no line has 6% of its time.
  Skipping a dozen empty loops gave most of the 7% above. Only [the whole step in C](gateway-table.md#what-was-not-built) would come near the roofline.
- **With relays of 40,** reading, writing and TLS on their links took 0.65 core of the gateways'. That is [paid for each frame](direct-tls.md#the-floor).
- **The drill's relays stall in the same burst.** In the second of the kill, each process of 11 relays ran for 0.3 to 0.7 s, and was late by 40 to 360 ms, on a crowded host. A sixth of that CPU was writes to workers, and a seventh was accepting and closing sockets and trays.
  A relay on its own machine has an eleventh of it.
- **Empty reports.** A gateway sends each shard that it has no part in 25 to 33 a second, since the leader must hear it every 40 ms. They are over half of all reports.

## Wrong guesses

- That greetings were half of the burst. They nearly are with the light fleet, whose rounds are hardly described.
- That the event loop held a small report back until the step had ended. It writes at once.
