# A gateway's inner loops in C

## The problem

At full load the gateways took 5.1 of the cluster's 8.6 cores, against a goal of 4 for everything. `perf` put 44% of
that in the kernel, 32% in the interpreter and 17% in NumPy. No line of Python was over 5%, and I had concluded that
a native loop would save an eighth.

**That was wrong by a factor of three.** Flat is not small. Allocating and untracking tuples alone was 11%: about
0.8 µs a tuple, where a warm loop takes 0.03. A gateway sleeps between batches, the kernel's socket work empties its
cache, and so every object from a free list is a miss. The cost of Python here is the memory that it touches.

## What was built

Three modules replace the Python; there is no second copy. Policy stays in Python: who gets a seat, who is silent,
what is sent when.

| Module | Does | Replaced |
| --- | --- | --- |
| `wire/transport/_bulk.c` | One pass of `epoll_wait` and `recv`; one pass of `send` | A tuple, a `bytes` and a socket object for each frame |
| `gateway/_intake.c` | Frames to rows, ticket checks, rows by shard | About 40 NumPy calls a batch, and a loop for `VALUES` frames |
| `gateway/_mail.c` | A box of outcomes for each worker; task frames | Sorting all waiting outcomes for each dispatch, and a join for each worker |

They pass `Spans`: one buffer and a table of (slot, start, stop). msgpack and AES are still the libraries', called
from C. Keeping the first block of each worker's CBC-MAC made a ticket one AES call instead of two.

Plain sockets are edge-triggered, which spares the kernel a second, cold look at each socket that was just read.
A read that fills the buffer, or comes with a close, arms the socket again.

## Fewer writes

A write took 17 µs and a read 3.5, since on loopback the sender also pays for delivery. Rounds opened 80 ms early,
which after the leader's pace and the gateway's margin left time to gather barely eight, so stacks often left part full.

| Rounds open early by | Tasks in a frame | Writes a worker-second | Receipt p99, ms (bound 1,000) |
| --- | --- | --- | --- |
| 80 ms | 8 | 1.78 to 2.29 | 764 to 825 |
| 160 ms | 10 | 1.28 | 1,021 |
| **160 ms** | **9** | 1.42 | see [performance](../docs/performance.md) |

Receipts ride with tasks, so fuller frames are later receipts. The other price is that a task holds its worker's slot
while it waits for its start.

## Result

`calm.toml` cut to 15 s, alternated on an otherwise idle machine, `deb3bf3` against `149bc5e`:

| | Before (3 gateways a node) | After (2) |
| --- | --- | --- |
| Gateways' cores | 5.37, 4.89, 4.60 | 2.66, 2.58, 2.45 |
| Answer p99, ms | 2,900, 987, 994 | 967, 931, 924 |

The kernel is now 55 to 60% of a gateway.

## TLS

Half of a gateway's time while workers joined was handshakes, in `BN_sub` and its kin, which X25519 has no need of.
With OpenSSL 3.0.19 a handshake cost the server 3.3 ms with X25519 and **0.45 ms with P-256** (the client 4.0 and 0.9).
I had taken 2 to 3 ms as the price of TLS. Workers and clients now offer P-256.

Records stay with the `ssl` module, at about 16 µs a read and 30 a write on a busy machine, so a node with TLS runs
four gateways. Writing the record layer ourselves would be cheaper, and is not worth owning. Both were [taken further](direct-tls.md).

## Tried or weighed, and left

| Idea | Why not |
| --- | --- |
| Keeping lists of (slot, bytes) and only moving the loop to C | The tuples were the cost |
| io_uring | The time is cache misses inside TCP, which it keeps. Container runtimes often forbid it, so it needs a second path. |
| Turning off libuv's ring, whose kernel thread makes `fget` atomic (3.7%) | The bundled libuv ignores the setting |
| Packing rounds of unequal size end to end along the ring | On paper 15% fewer writes in `uneven.toml`, and none in the storm |
