# Bug 134: a worker stopped its own heartbeats, and rounds sealed `complete` without it

**Found by** two independent model testers, of workers and of clients. A handler that holds the GIL was already a known limit.

**How it showed.** A live judge left the count and its seats left the base, with 32 handlers that computed in Python, with a log handler
that took 3 s, or with a command's inputs of 250,000 floats.

**Cause.** Heartbeats came from a thread. That thread also ran the program's log handlers, wrote and read commands' JSON, and started handlers'
threads. And it had to win the GIL from every busy thread after each system call.

**Fix.** Logs and large conversions go to threads of their own, and handlers' threads are started by another. A command's large input is written
by Python's encoder and not the native one, which held the GIL throughout. That left the turns of threads that compute: the count was still
low in 61 of 354 readings. So `worker/turns.py` shortens the switch interval as threads are added, down to 0.6 ms.

| One worker, 32 threads that compute | Median gap between heartbeats | Longest | Work a second |
| --- | --- | --- | --- |
| Python's 5 ms | 0.29 to 0.43 s | 0.71 to 1.20 s | 12,400 to 13,300 |
| Now | 0.27 to 0.28 s | 0.42 to 0.45 s | 6,600 to 6,900 |

A range is two runs of 5 s, each held to one core of a busy machine, so the work is a rough figure.

**Wrong guesses.** The first fix was a process that repeated late heartbeats. It [was removed](bug-232-stuck-worker-stays-live.md).
Turns of 0.3 ms left gaps of up to 3 s with 64 threads on one core, where 0.6 ms left 0.64 s: each thread that waits wakes once a turn.
Turns of 0.1 ms and less did not save a worker with 256 computing threads, and its waiting threads then burned many cores.

**A native thread, tried and not kept.** Each write left a spare heartbeat with a thread in C, which sent it when the next write was late, and only if the GIL had
changed hands since. Python's `ssl` needs the GIL, so with TLS the spare was one record that went out a byte at a time, and gateways took part of a record as a sign of life.
It worked, in one run of each case. With 256 threads on one core no gap reached 0.75 s in 24 heartbeats. A round waited for a worker whose own thread was held up for 4 s, with and without TLS.
Its cost in speed was not measured. It was dropped for these reasons:

- It read the count of GIL switches from CPython's private structures, since no public call gives it.
- It replaced asyncio's handling of TLS with our own, and put a second record in every write.
- A worker would have needed C, and the client installs with no compiler.
- It did not help a starved worker to reconnect, and it could not cover a held GIL.

**Why a held GIL cannot be covered.** From outside, a call that will return in 2 s is the same as one that never will. Meanwhile the worker can neither read a task, send a result
nor give up a seat, for any job. To cover for it [made other jobs' rounds short](bug-232-stuck-worker-stays-live.md), and a freeze must leave the count within 2 s.
So such a call drops its worker, as the manual says. At most the first second or so could be covered, by one of the two means that were tried.

**Not a bug.** That, and 60 or more threads that compute, are freezes, and promise 6 has a frozen worker leave the count. Its seats get [the patience](every-silence.md), which is now at least 3 s
wherever a round is its input's only chance. The manual says so, and the two expected failures are gone.

**Tests.** `tests/worker/test_heartbeats.py`.

**Cost.** Handlers that compute in Python on 32 threads at once do up to half less work, as in the table, and their waiting takes up to one more core.
A command's large input takes longer to write, which was not measured.
