# Trays: workers' writes in shared memory

## The problem

Relays took 3.0 cores in the storm with 400 workers each, and 5.1 to 5.4 with 40 each, where the aim was 4.8. `perf`, on the calm load at 8% of its size, showed two costs.

| Share of a relay's CPU | With 400 workers | With 40, looking 31 times a second |
| --- | --- | --- |
| Reading workers' sockets, and asking which have bytes | 40% | 15% |
| Writing to workers | 13% | 5% |
| The interpreter | 18% | 39% |
| The table of tasks | 10% | 6% |

A worker writes 4.7 times a second, about 100 bytes each time. Each read cost about 6 µs, mostly to free the kernel's buffer on another core than the one that filled it.
The roofline is three cache misses, or 0.3 µs. A busy relay looks at all its workers on a timer, so it never needed the socket to wake it.

## Options

| Option | Outcome |
| --- | --- |
| Trim the look: judge only when a worker is overdue, step the links only when due, fetch table entries ahead | Kept. It gained 7%, which is within this host's noise, and the whole storm still took 5.39 cores on a slower host. |
| Heartbeats of 0.5 s behind a relay | Not built. It would save a third of the reads, and find a frozen crowd 250 ms later, which is in the p99. |
| io_uring | Not built. It saves the calls and not the buffers, and container runtimes forbid it. |
| A ring in shared memory, from the worker to the relay | Chosen. `wire/transport/tray.py` describes it. |
| The same toward workers | Not built. A worker sleeps until its task comes, so that write must enter the kernel anyway. |

## What it gained

Relays' cores at 8% of the calm load, one run each on a busy host. The budget of packets was scaled with the load.

| Build | 80 relays of 40 | The drill's fleet |
| --- | --- | --- |
| 59d82e2 | 0.355 | 0.27 |
| The trimmed look | 0.329 | 0.27 |
| And trays | 0.261 | 0.21 |

At [full size](large-runs.md#with-polls-and-trays), with the trimmed look too, relays of 400 went from 3.1 cores to 2.2, on different machines. Relays of 40 went from 5.1 to 5.4 cores to 4.65 on a quiet host.
On a starved one they took 5.1 and 5.4. That is less than the small runs promised, and the difference was not traced.

## Decisions

- **The worker makes the page.** An older relay's `recv` drops the descriptor unseen, so no protocol's number changes. The other way round, the worker's event loop would have dropped it.
- **One stream.** A worker uses its tray only while the relay has read all that went by the socket. Large values, and a relay that has stopped reading, thus need no case of their own.
- **A relay that wants waking says so,** and its workers then use their sockets for a second. Quick rounds are as quick as before.
- **Only on x86-64.** The worker's side is Python, which has no memory barrier. Elsewhere workers use their sockets.

**Wrong guess: that the interpreter was the cost to remove.** My first profile ran with the whole budget of packets, so its relays looked 31 times a second and not 20.
