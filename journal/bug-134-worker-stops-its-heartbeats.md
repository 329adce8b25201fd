# Bug 134: a worker stopped its own heartbeats, and rounds sealed `complete` without it

**Found by** two independent model testers, of workers and of clients. A handler that holds the GIL was already a known limit.

**How it showed.** A live judge left the count and its seats left the base, with 32 handlers that computed in Python, with a log handler
that took 3 s, or with a command's inputs of 250,000 floats.

**Cause.** Heartbeats came from a thread. That thread also ran the program's log handlers, wrote and read commands' JSON, and started handlers'
threads. And it had to win the GIL from every busy thread after each system call.

**Fix.** Logs and large conversions go to threads of their own, and handlers' threads are started by another. A command's large input is written
by Python's encoder and not the native one, which held the GIL throughout. That left the turns of threads that compute: the count was still
low in 61 of 354 readings. So `worker/turns.py` shortens the switch interval as threads are added, down to 0.3 ms. The count was then right in all 766 readings.

| One worker, 32 threads that compute | Median gap between heartbeats | Longest | Work a second |
| --- | --- | --- | --- |
| Python's 5 ms | 0.37 to 0.44 s | 1.10 to 1.15 s | 11,800 to 13,500 |
| Now | 0.27 s | 0.31 to 0.36 s | 7,400 to 8,500 |

A range is two runs of 4 or 5 s on a busy machine, one of them held to one core.

**Wrong guesses.** The first fix was a process that repeated late heartbeats. It [was removed](bug-232-stuck-worker-stays-live.md).
Turns of 0.1 ms and less did not save a worker with 256 computing threads, and its waiting threads then burned many cores.

**What is left.** The wait still grows with the threads that compute, so a worker with a hundred or more can drop out of the count.
A native call that holds the GIL stops heartbeats, as documented. A thread in C would mend the first, but needs a way into OpenSSL's session, and was not built.

**Tests.** `tests/worker/test_heartbeats.py`.

**Cost.** Handlers that compute in Python on 32 threads at once do about a third less work, as in the table, and their waiting takes up to one more core.
A command's large input takes longer to write, which was not measured.
