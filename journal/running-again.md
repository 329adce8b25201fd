# An isolated process runs the program again

**The problem.** [Copying](copied-set-up.md) had grown to 5,170 lines, and still gave other answers in silence: a native variable with no getter, a set's order.
A flag library's holder let the worker join and then failed every task. Each round of fixes found about 50 more cases. No copy can be shown faithful, since native state cannot be read.

**The rule now.** Each process starts from the worker's own command line, and the worker's `run` or `serve` is its task loop. It is then just another worker, and a fleet's program
must already bear running many times. What would do harm the second time is refused before the worker joins.

## Options

| Option | Outcome |
| --- | --- |
| Go on copying, and mend each case | Given up, for the reason above. |
| Name the handler as `"module:function"`, and import only that | Not built. Set-up under `__main__` would vanish in silence, and every program would need rewriting. |
| Run the program once more, and fork that for each process | Not built. It would share memory, and with it the sockets and native generators that made [forks](isolated-state.md) wrong. |
| Fork the launcher, which has imported the library, and run the program there | Not built. NumPy and `ssl` would be imported before the program sets its thread counts or patches with gevent. |
| Execute the bare command line, and start the guard when the library is imported | Not built. `open(log, "w")` may come before that import. A `sitecustomize` is ignored under `-I`. |
| Execute a small script that starts the guard, and then runs the program as the interpreter would | Chosen. `tests/worker/test_reruns.py` compares nine ways to start a program with the worker's own view. |

The 121 programs that were written to break copying ran unchanged on the first build. Of them, 120 give the plain handler's answer, nine of which copying had refused.
The other rewrites a data file that it has read, and is refused. Two programs of `test_changed_state.py` read back a log that their set-up appends to, and now see that line once for each process.
That is the rule, and the manual says so. Copying dropped such lines by replacing `open`, which also dropped lines that a process meant to write.

## What it costs

Old and new ran alternately against a scripted gateway with 8 slots, on four cores of a very busy machine. Each figure is one run, so only the memory is close.

| | Copying | Running again |
| --- | --- | --- |
| From the start to the first answer, s | 0.47, 0.71, 1.01 | 0.77, 1.01, 1.82 |
| The same with pyarrow, and with a hook that makes 200 MiB | 2.15; 2.72 | 1.97; 1.72 |
| A task's round trip, ms | 0.84, 0.92, 0.91 | 0.78, 0.96, 1.61 |
| Delay of a first burst on all 8 slots, s | 0.28, 0.27, 0.28 | 0.92, 0.98, 1.17 |
| Memory of all processes (PSS) with one process and its spare, MiB | 69 | 108 |
| With all 8 slots used | 119 | 302 |
| The same with pyarrow | 250 | 397 |
| The same with the array of 200 MiB | 520 | 2,304 |

So a process costs about 27 MiB where it cost 7, and a model is held by each. A mapped file is the cure. The source is about 3,650 lines shorter, and needs no cloudpickle.
About 290 lines still flush files and close archives for a process that is killed, which copying had nothing to do with.

## The smaller choices

- **A refusal ends the process** and is raised in the worker. An exception in the process could be caught by the program, which would then go on with other state.
- **Reading standard input is a refusal too.** At first it only raised `OSError`. Three of 36 trial programs caught that, or opened `/dev/stdin`, and graded with a default. Giving each process a copy would mean reading ahead of the program, which may never read.
- **A fork of the set-up is guarded as its threads are.** At first it was exempt, and a `multiprocessing` child wrote over the worker's file. A shared byte tells it when the process begins to serve, so a pool may still write for a handler.
- **A `multiprocessing` manager that set-up starts is refused.** The manual of 0.8.0 advised one for sharing, and at first each process silently started its own. Its test had been deleted with the copying, which is how a reader found it.
  One that has ended before the process serves, or that a `per_process=True` hook made, is no loss. One that the process only connects to is the cure.
- **A lazy file that set-up leaves to be emptied is refused at the start** (bug 1582): a log with `delay=True`, or `click.File("w")`. Its first write comes in a handler, where nothing is guarded, so each process emptied it.
  None of the other ways was built. Guarding handlers would refuse one that rewrites its own output. Refusing at that write would let the worker join and then fail every task.
  So the known lazy kinds are sought by class.
- **No process empties a file that another has kept open** (bug 2004). A handler's own lazy `open` shows only as its task ends, so the process lists that file for the others, and the next to empty it stops the worker before it does.
  If their first tasks overlap, the second is not answered, though the first's lines may be spoilt by then. Refusing every such file would break one that is named for its process. The same input may empty it again, as a log for each key does.
  At first this stopped workers whose processes each claim a GPU by keeping a lock file open, or write to `/dev/stderr` (bug 2160). So a file is listed only once it has something in it, and never if it was open before the first task.
  Seats of one round share an input, which hid the loss under `seats_per_worker` (bug 2161), so they count as different work.
- **A file's `truncate` raises no audit event,** so the process replaces that method of `FileIO`. Wrapping `open` would miss `FileIO` itself, and change what `open` is.
- **Every hook runs in every process.** Reading `per_process=False` as "only in the worker" would have dropped what old hooks load, with no error. So once-only set-up has one spelling, `th.is_isolated()`, and `per_process=True` lifts the guard.
- **Opening a job that exists is allowed.** The client's first call only attaches, so the guard stops the second, which would create. Any call whose name does not say that it reads counts as a change.
- **A program that serves on a thread or as a task goes on in each process.** Freezing its main thread by a signal was not built: it may hold a lock, or have set-up still to do. It stops at its first call to the cluster instead.
- **A thread's change to the cluster is refused only if it holds up the set-up.** At first it was refused if it came before the process served, so a race decided, and a driver on a thread could stop its worker in mid-run. It now waits for as long as set-up may take.
- **Handlers are matched by their labels, and then by order.** Order alone gives a worker another's handler when threads race or a set is iterated. Labels alone fail on a name with a pid. The first build compared all tags as one value, so one such tag hid the rest, and two workers swapped handlers.
- **The program's own sources are kept from the moment that the handler is registered.** Libraries are only checked by time and size, since keeping thousands of files would cost more than a restart.
- **The first process keeps the seeds that set-up gave,** so it draws as the plain handler would. Later ones are seeded afresh, or each renewal would repeat the same draws.
- **Exit functions of the set-up run, under the guard.** Skipping them would lose rows that a handler had buffered. Unguarded, they would write an empty summary over the worker's.
- **The first folder** is known from a script's relative path. Otherwise it is the one in which the library was imported, so an earlier `chdir` is refused. `PWD` was rejected, since `subprocess` leaves it stale.

## Tasks wait for a process

A task used to be given a new process at once, and failed if that could not start: at a limit of 24 processes, some of 100 sound inputs sealed short. A start now also takes the whole set-up.
So tasks wait in one line for whichever process is free first, and none of the 100 is short. At most as many load at once as there are cores, or processes at work. A worker that has had none for 10 s stops, so that its seats go elsewhere.

Each save of an isolated handler is numbered, so that its confirmation can come back. The first build had the worker keep every number through an outage, and send each save at once.
A process now names the confirmations that its handler has dropped, and says when one begins to wait.

## A handler that saves and exits at once

Such a handler left 2 of 6 rounds short on a busy machine. The guess was that its last save was lost with the pipe. It was not: a trace of the leader showed no second attempt at all.
Each worker fails an input's first attempt and ends the other's. When one failed four before the other had failed any, it was benched, and the other's two seats had no worker to go to.
That showed in 4 of about 100 trials before this change, and in 3 of 32 after it, since slower starts spread the failures. A round with no period that is under its floor now waits for the benched worker's probe.
