# A fleet that leaves room for the nodes

## The problem

`storm-machines.toml --tls --relay 40` broke promises in every run on one 32-core host, where the drill's fleet took 11 cores and the relays 6.3.
The same build broke none once the nodes had [machines of their own](large-runs.md#with-a-budget-of-packets). So the drill was mostly measuring its own weight.

A result cost the fleet 22 µs. A worker makes 4.5 writes and 2.6 reads a second, and the kernel's share of those was a sixth to a quarter: about 2.2 cores, which is the floor.
The rest was the worker's real protocol core, a `Task` and five other objects for each task, and waiting for the memory that they lie in.

## The options

| Option | Outcome |
| --- | --- |
| Prefetching, fields read in place, huge pages | Built before. The last two gave 9% and 3%. |
| The light fleet, which speaks for whole relays | It has no workers' connections and no relays, so most of the scenario's faults would hit nothing. |
| A whole second core in C | Reconnecting, inventories and drains are where promises break, and the drill would no longer run the code that does them. |
| C in the real core's loops | Workers install without a compiler, and the objects would remain. |
| **C only while nothing happens** | Chosen. |

A **steady** worker is connected without TLS, and has only tasks that will end in a plain number. `drill/steady.h` then holds its tasks in one array, and reads and writes its socket.
Any other frame, part of a frame, a failing task, a resend, a late wake-up, a silent relay or any fault makes its tasks objects again, and the real core goes on from there.
It tries to return 0.3 s later. One worker in 32 never leaves the real core.

`tests/drill/test_steady.py` plays the same random relay and faults to a worker of each kind. It requires the same bytes in the same turns, and the same record.
It found two differences: a closed connection was noticed a turn late, and an outcome for a result that had not yet been sent dropped that result.

## What it gained

At 8% of the size, on a shared host, the fleet went from 0.68 cores in the storm to 0.24 to 0.28 when calm. The kernel now has 46% of it.

| Full size, on one 32-core host | Violations | Skipped | p50, p99 ms | Cores: fleet, relays, nodes | Fleet's lag, p99 ms |
| --- | --- | --- | --- | --- | --- |
| Before, on another host of the kind | 2,321 | 11% | 1,055, none | 11, 6.4, 6.5 | 176 |
| First run | **166** | 0.8% | 920, 3,196 | 4.0, 5.2, 5.1 | 12 |
| Second | 0 | 0 | 918, 1,117 | 4.2, 5.4, 5.2 | 10 |
| Third | 0 | 0 | 914, 1,110 | 3.9, 5.1, 4.9 | 10 |

The nodes had other gains in between. The relays' code did no less, so they probably gain from emptier caches.

**The first run is untraced, and the host was not full.** It had 97 starts skipped while no node was lost, 38 late seals, and 31 seals with seats unknown past their patience.
So crowding was not the only cause. `tools/storm/traced.py`, repeated until it recurs, should show the other.

It gains nothing for direct workers with TLS, or for values that are not numbers. Nor does it gain much with only 400 workers to a machine, where the fleet took 7.7 cores in all.
The likely cause is that each process still wakes every 3 ms.
