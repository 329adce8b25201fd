# Bug 118: callers with no token could hold any amount of memory

**Found by** an independent model tester of what the code assumes of its surroundings. The handshakes were in an earlier journal entry.

**How it showed.** 40 unfinished requests to a relay's metrics port held 245 MB and 40 threads. On a node's front, HTTP and replica ports, only a timeout bounded unfinished TLS handshakes.

**Cause.** The relay ran `prometheus_client`'s threaded server, which has no limits. A node counted a stranger only once asyncio had finished its handshake.

**Fix.** The relay serves its metrics on its own loop, with the limits of a node's HTTP connections. `wire/transport/handshakes.py` takes each TLS connection
before its handshake, and one too many pushes out the oldest.

**Wrong guess.** Cancelling the oldest handshake's task would risk bug 163. Its socket is shut down instead, so it fails as any other would.
Moving to aiohttp alone still left 204 MB: it parsed on after bad HTTP, and kept each read in an error. A connection now reads nothing after the first.

**Tests.** `tests/wire/test_handshakes.py`.

**Cost.** One `dup` for each TLS connection to a front. A relay imports aiohttp, and answers each scrape between two steps. It no longer compresses its few kilobytes of metrics, or filters them by `name[]`.
