# Bug 134: a worker stopped its own heartbeats, and rounds sealed `complete` without it

**Found by** two independent model testers, of workers and of clients. A handler that holds the GIL was already a known limit.

**How it showed.** A live judge left the count and its seats left the base, with 32 handlers that computed in Python, with a log handler
that took 3 s, or with a command's inputs of 250,000 floats.

**Cause.** Heartbeats came from a thread. That thread also ran the program's log handlers, wrote and read commands' JSON, and started handlers'
threads. And it had to win the GIL from every busy thread after each system call.

**Fix.** Logs and large conversions go to threads of their own, and handlers' threads start each other. That left the GIL: the count was still
low in 61 of 354 readings. So a small process, `worker/stand_in.py`, now carries the connections and repeats the last heartbeat when the next is late.
It does the TLS, since only the owner of a session can add to it. It looks at the worker's state in `/proc` before each, so a freeze is noticed as before.
It stops at the last deadline of the worker's tasks, or after 5 s if that is later, so a worker that is stuck for good does not stay live.
This also mends the native call that holds the GIL.

With two workers of 256 computing threads each, under TLS, the count was right in all 70 readings and all 256 rounds had both judges (one run).

**Options that were not built.** A shorter switch interval only moves the number of threads at which heartbeats stop, and does nothing for a
native call. A thread in C would need a compiler in every worker's image, and a way into OpenSSL's session.

**A wrong guess.** The time limit was first kept in memory from `os.memfd_create`. conda-forge's Python 3.14 has no such function. It is now a message.

**What is left.** A worker needs the GIL to reconnect, so the switch interval is shortened while it dials. When its gateway was killed, a worker
with 32 computing threads never left the count. One with 128 was out for 2.4 s, and kept its seats (one run each). A native call that
holds the GIL while the node is lost still costs the seats. To mend that, the whole session would have to move to the other process.

**Tests.** `tests/worker/test_heartbeats.py`. `test_handlers_that_hold_the_gil_count_once` asserted the drop from the count, and now asserts that there is none.

**Cost.** A process of 17 MB for each event loop with workers, and about 0.1 s at the start. The table has tasks a second for one worker of 32 slots
whose handler returns a constant, fed in lock step on a busy machine. It includes the other changes to workers in this release. A range is two runs.

| Handler | `a7829e1` | Now |
| --- | --- | --- |
| async | 23,000 to 27,000 | 19,000 to 20,000 |
| plain | 31,000 to 39,000 | 20,000 to 29,000 |
| isolated | 15,000 to 16,000 | 10,000 to 13,000 |
