# Where a worker's connection and handlers run

**The problem.** A worker must beat every 250 ms whatever its handlers do, and an async handler that calls
a blocking library stops its whole event loop.

**The choice.** All connections of one event loop's workers live on a second loop, in a thread. Tasks and
results cross in batches. Keeping the connection on the user's loop was not built: it cannot meet the
requirement. A call that holds the GIL stops both loops. [A process to stand in then](bug-232-stuck-worker-stays-live.md) was built, and removed.

**Children.** Each isolated handler has one small process, forked at start-up, that forks its children.
Forking the worker later would copy the locks and pipes that its threads held at that moment.

The first version gave each busy child a thread that blocked on its pipe. It was the slowest path by far:
every poll, write and read handed the GIL to one of 32 threads. Driving the pipes from the connection's
loop removed the threads and their lock.

One worker process with 32 slots and a handler that returns a constant, fed in lock step by a scripted
gateway on loopback, on a shared AMD EPYC machine. CPU includes the children. A range is two runs.

| Handler | Tasks a second | CPU a task |
| --- | --- | --- |
| async | 69,000 to 79,000 | 10 to 12 µs |
| plain | 52,000 to 68,000 | 13 to 17 µs |
| isolated, a thread for each child | 5,600 | 316 µs |
| isolated, on the loop | 37,000 to 43,000 | 44 to 55 µs |
| `sed` as a command, a thread for each child | 4,500 | 349 µs |
| `sed` as a command, on the loop | 29,000 | 80 to 95 µs |

With one slot nothing is batched, and an async or plain task costs 117 to 145 µs. The protocol core alone
costs 3.1 µs a task at 5 tasks a frame, and 1.2 µs at 100.
