# A worker in someone else's process

## When a slot is free

**The problem.** 0.1.0 told the node that a cancelled task's slot was free at once. Its thread might run for ever. One input
that hung three of six one-slot workers left them taking seats that they could not start, and later rounds went short.

**The choice.** The worker holds the task back from the count in its frames until the code has stopped. The protocol is
unchanged, and an old node understands it. One table in `slots.py` covers all of a worker's handlers, where each had its own
threads before. Starting a spare thread was not built, because `slots` is often a limit on memory or on a paid API.

An async handler can also leave a thread behind, by timing out `asyncio.to_thread`. Only the loop sees that call, so the worker
wraps that loop's `run_in_executor`. Counting every thread that a handler starts was rejected: a background thread started on first
use would take a slot for good. At first only `run()` did this, with a loop of its own, so `slots` was no bound under `serve()`.

`Retry` waits on the worker, with its seat. Handing the seat back would spend one of its attempts, and the next worker
usually has the same rate limit.

CPU for each task, with 32 slots and a scripted gateway on a shared AMD EPYC machine. A range is two runs.

| Handler | 0.1.0 | `b0cc264` |
| --- | --- | --- |
| async | 15 to 17 µs | 19 µs |
| plain | 18 to 19 µs | 20 to 21 µs |
| isolated | 83 to 92 µs | 69 to 87 µs |
| one that raises, whose text is now searched for credentials | 42 to 46 µs | 194 to 205 µs |

## The end of the grace

**The problem.** `run()` returned on time and cancelled its last-resort timer. The interpreter then waited for the handler's
own thread pool until the platform killed it.

Leaving the timer running is the obvious repair. It would also end a program that is saving its work after `run()`, and
report success. So the timer looks once at what the main thread is doing. It ends the process only if a worker is still
serving, or the thread is closing a pool or a loop, or the interpreter is exiting. It kills `multiprocessing` children first,
because a process pool's workers outlive a parent that exits at once.

## The blocking client on a worker's loop

The client waits for a round whose tasks wait for the loop. Refusing every blocking call on such a loop would break
programs that make a quick one from a hook. So a call is refused only once it has taken 0.75 s while a worker needs the loop,
which is before a round of the usual 2 s goes short. For the same reason `run()` in a notebook raises, and does not move
to a thread unasked: its handlers might use objects that belong to the notebook's loop.

## A child that imports the script

`multiprocessing` with `spawn` runs the main script again in the child. A script that ended in a bare `worker.run()` made that
child a second worker, and the handler waited for it for ever. Raising, as `multiprocessing` does for its own calls, would fail
every such handler, and a pool would start new children without end. So `run()` and `serve()` log the advice and return, and the
child goes on to its work. The test is whether the import is under way at the call. Asking whether the process is a child, or
whether the `Worker` was made during the import, would also stop a program that starts its workers with `spawn` on purpose.
