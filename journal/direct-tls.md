# A cheaper path for direct TLS

The storm with every worker on its own TLS connection took 9.8 cores in 0.1.0, against 4.3 without TLS. The aim was 6.5, with
OpenSSL doing all of the cryptography and nothing new to install. **The aim was missed.** What was built takes about a tenth
off a gateway, and this entry shows why little more is to be had from the path itself.

## The floor

I timed one small read and one small write on each of 3,200 loopback connections, in batches of 400, which is one gateway's share of
the storm. The machine was shared, with Python 3.11 and OpenSSL 3.0.19, and its kernel has no TLS. A write includes the kernel's delivery to the peer.

| Path | Read, µs | Write, µs | Over plain |
| --- | --- | --- | --- |
| No TLS | 2.2 | 10.7 | |
| `SSLSocket` in a Python loop, as 0.1.0 did | 10.7 | 17.2 | 15.0 |
| The same objects, called from C | 9.8 | 17.4 | 14.4 |
| Memory buffers from C, each socket in turn | 7.5 | 16.4 | 11.0 |
| Memory buffers from C, all sockets and then all records | 7.2 | 15.8 | 10.1 |
| OpenSSL's C API with read-ahead, and no Python at all | 6.6 | 15.8 | 9.5 |

I had expected the Python loop to be the cost. It was under 1 µs. The second system call of each read, which OpenSSL makes because it reads a record's
header apart from its body, was about 3. The rest is OpenSSL itself: 1.1 µs a record on one warm connection, and 4 to 5 on thousands, spread
thinly over the first touch of each of its objects. To reach 6.5 cores the last column would have to be 6. Even the C API leaves 9.5, or about 7.8 cores.

## Options

| Option | Result |
| --- | --- |
| **Memory buffers, in bulk, through the public `ssl.SSLObject`** | Kept. Plain and TLS connections now share one path to their sockets. |
| The same with its loops in Python (`26c9572`) | It gave back all that the system calls had saved: see below. |
| The private object inside `SSLObject` | 0.8 µs less for the pair, which did not seem worth depending on it. |
| OpenSSL's C API | 0.6 µs less again. Linking needs OpenSSL's headers at install, and borrowing the interpreter's copy needs symbols that a static build may hide. |
| Prefetching the next connection's OpenSSL objects | About 1 µs less for the pair, and 2 to 4 with huge pages, in noisy single runs. It has to search OpenSSL's private memory for pointers. My first trial showed no gain at all, because the compiler had deleted a loop that only prefetched. |
| Keeping OpenSSL's record buffers instead of freeing them | No gain, and 8 KB more for each connection. |
| TLS 1.2, with AES-128 or with ChaCha20 | Within 0.5 µs. |

`tools/time_sockets.py` times the real class. These are the means of four alternating runs:

| Build | Read, µs | Write, µs | Over plain |
| --- | --- | --- | --- |
| No TLS | 2.0 | 10.4 | |
| Before | 10.8 | 16.5 | 14.9 |
| In bulk, with Python loops (`26c9572`) | 9.9 | 16.9 | 14.4 |
| In bulk, with C loops (`f7c2f13`) | 8.3 | 15.3 | 11.2 |

Then a quarter of the storm without its faults, on one gateway a node, so that each had the storm's 3,300 workers. The host's speed moved by
a fifth between runs, so the replicas, which this change does not touch, are the yardstick. The runs alternated.

| Build | Gateways' cores | Replicas' cores | Ratio | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 1.49, 1.26, 1.37 | 1.05, 0.84, 0.89 | 1.43, 1.51, 1.53 | 918, 923, 918 |
| After | 1.40, 1.24, 1.40 | 1.02, 0.89, 1.08 | 1.37, 1.40, 1.29 | 919, 911, 930 |
| No TLS, earlier | 0.89, 0.86 | 0.89, 0.85 | 1.00, 1.01 | 905, 913 |

So TLS adds about 35% to the cost of a gateway, where it added 49%. The full storm was not run for this entry. What is left is paid for each
frame, so only fewer frames remove it, and that is what a [relay](../docs/relay.md) is for.

Two things came with the design. Every record that has arrived is read in the same poll, where a second small one used to wait for the next.
And OpenSSL's memory buffers never shrink, so it is given 8 KiB at a time, or one large input would leave its size on every connection that carried it.

## Handshakes

Medians of 300 in memory, interleaved. On real sockets each costs a node about twice as much.

| Handshake | The node, µs | The worker, µs |
| --- | --- | --- |
| TLS 1.3 with P-256, as the Python library offers | 379 | 735 |
| A client that offers X25519 first, as most do | 2,880 | 3,323 |
| The same client, when the node takes only P-256 and asks again (`d1b5ced`) | 451 | 1,823 |
| TLS 1.3 that issues a ticket; and resumed with one | 427; 393 | 746; 353 |
| TLS 1.2; and resumed with a ticket | 335; 110 | 738; 109 |

Nodes now take only P-256. That costs other clients one round trip, and keeps a flood of workers in other languages from costing six times as much.
It also forgoes the post-quantum exchange of newer OpenSSLs, which the library's own workers already did.

Resumption was left out. In TLS 1.3 it saves the node nothing. In TLS 1.2 it gives up forward secrecy, and after a node is lost its workers dial
other gateways, which `ssl` cannot give the same ticket keys. A third of the storm's fleet reconnects for about 10 core-seconds, spread over eight gateways.

## How many gateways

The default counted the cores in a node's affinity, so a container with a quota of two cores on a large host ran four gateways, and so did each of three
nodes that shared a laptop. It is now one for every two cores of the least of affinity and quota, divided among the nodes on that host, up to the old 2 and 4.
Two cores for each comes from the storm's machines, where four gateways ran on eight. I did not measure other ratios.
