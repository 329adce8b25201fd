# Isolated handlers start in a fresh interpreter

**The problem.** Isolated handlers were [forks of the worker](isolated-state.md), and about 25 searches of the heap mended or refused what a fork
cannot share. No search sees native state. Eight complete rounds got one draw from SQLite's generator, and their queued items and written
rows were lost with no error. That design had eight known issues, and needed `os.memfd_create`, which conda-forge's Python lacks.

**The rule now.** A process inherits nothing. It is sent a copy of what the handler uses, and what cannot be copied is refused at the start.

## How a process starts

| Option | Outcome |
| --- | --- |
| Run the script again, as `multiprocessing` does | Not built. It breaks notebooks, closures and unguarded scripts, and empties logs. |
| Execute a new interpreter for each process | Not built. The library's imports alone take 0.2 s and 46 MB, so a first burst on 32 slots would cost 6 s of CPU. |
| Execute one for each handler, which imports only the library, and fork that | Chosen. It never opens the parcel, so it has none of the program's state to search. It also ends process groups when the worker dies. |

Old and new ran alternately against a scripted gateway, with 8 slots and a hook that makes a 200 MB array, on three cores of a busy machine. Each figure is one run.

| | A fork of the worker | Fresh |
| --- | --- | --- |
| From the start to the greeting, s | 0.30, 0.41 | 0.94, 0.83, 0.81 |
| A task's round trip, ms | 0.24, 0.30 | 0.25, 0.31, 0.32 |
| The task after a crash, ms | 15, 16 | 2, 2, 5 |
| The same with a `per_process` hook of 1 s, ms | 1,015; 1,013 | 7, 8, 5 |
| Memory of all processes (PSS), MiB | 267, 267 | 472, 472, 471 |

So a start costs half a second more, and arrays are held twice: by the worker, and by the launcher for all its processes. The spare is what makes a crash cheap.

## What cloudpickle alone gets wrong

Each of these is silent or common, and has a test in `tests/worker/test_sharing.py`.

| It | So |
| --- | --- |
| copies a readable file, an `asyncio.Queue`, a pipe's number, shared `ctypes` memory and a memory map | These are refused, with the variable's name. |
| gives each closure cells of its own, so a hook's `nonlocal link` never reaches the handler | Functions are reduced here, and keep their cells and their module. Classes are still cloudpickle's work. |
| cannot send a script's `functools.cache` function | It is wrapped again. |
| renames each file `<dynamic-code>`, which takes the lines out of tracebacks | Code goes by `marshal`. |
| sends only the globals that code names | A handler that calls `globals`, `eval` or `exec` also gets the script's other small variables. An old test hung on this. |
| copies a bare descriptor as a number, which in the new process was one of the library's own pipes | The worker's numbers are blocked there, and one that a hook left open is refused. The first build missed this. |
| would copy a model to every process | Arrays go out of band, and the launcher's forks share them. Other data is refused past 2 GiB in all. |
| would meet the connection that a `per_process` hook made in the worker | The worker runs those hooks last, after the parcel is made. |

## Imported modules

A fresh import has none of what the script or a hook set later. A rubric that a hook had filled would be empty, and the grades wrong with no error.

- *Send the program's modules by value.* Not built. A whole package would go through class pickling, and "put it in a module" would no longer cure anything.
- *Run every hook in every process.* It [emptied logs](isolated-state.md) once before, and does nothing for what the script sets.
- *Import, and then put back the worker's values.* Chosen. Only variables that the handler can reach are carried. A value that pickles alike is left as the import
  made it, so a sentinel in a default argument keeps its identity. An audit hook refuses an import that would empty or delete a file, before it does.

The first build replaced a changed object, so a module that had imported it by name kept the stale one. It also missed a client that a hook had replaced with another.
Objects are now refilled in place, and a variable that cannot be pickled is refused if any function of its module, or the script, assigns it.

**A comparison with the fork** then ran 54 small programs on both, most of them written to change something after an import. Only 17 gave the fork's answer, and most of the rest
gave another with no error. The guess that code keeps no state, and that a handler names all that it uses, was wrong. Now 41 do, 4 are refused at the start, and 1 fails its task.
`tests/worker/test_changed_state.py` has each kind.

| What was lost | Now |
| --- | --- |
| A model on a class, a patched method, an inner class, a mutable default | A class's parts are carried unless its own body defined them. A callable object is data. |
| The object that a cached `settings()` returned | It is refilled in place, if it is small. Other cached results are worked out again. |
| A key or address set on a module's client | A library's object gets its small attributes. Private numbers and flags stay, since they may be pointers or say that it is connected. |
| Lines for a file that the script gave to loguru | An object that holds a file in the worker, and none after its import, is refused. |
| What `getattr(module, name)`, `globals()` or `__subclasses__()` finds | A module that code passes on is reached whole. Reaching every module was not built: any unrelated queue would refuse the worker. |
| A subclass in a registry of `__init_subclass__` | cloudpickle makes an empty class at each mention and drops it, but the hook had registered it. Each is now made once. |

**The other 8 differed in silence,** wherever a fresh import was assumed to be like the worker's. The aim now is that set-up is copied, repeated or refused. No one mechanism does that.

| Option | Outcome |
| --- | --- |
| Run the script and its hooks again in each process | Tried on those 8: 6 right, 1 failed and 1 still wrong in silence. It also repeats all that an unguarded script does, and a notebook has no script. |
| Send the program's modules by value | Tried likewise, with plain cloudpickle: 0 right, 5 failed and 3 still wrong in silence. It loses what an import sets up in a library. |
| Compare libraries' state in the two processes | Not built. Their caches always differ, and native state cannot be read. |
| Copy more, and refuse the rest | Chosen. Of the 56 programs that there now are, 49 give the fork's answer, 6 are refused with the cure, and 1 fails its task. It added code. |

Deletions, cached data and the state in decorators' closures are copied. An import that sets up one of the handler's libraries is repeated, and the text that an import appends is dropped.
A module's native object is refused. So is a call into such a library whose result the program drops, since it was made for its effect. That also refuses harmless calls,
until a hook says `per_process=False`. Of 25 further programs, five were refused for a health check, an `echo` or a `dump`, so calls with the usual names for requests and output now pass.
Ten were still refused, with the cure: three set up a library, and seven use a lock, event, pool, file, client, console or msgspec class of the script's. [Copied set-up](copied-set-up.md) has since replaced most of this reading of the code.
A Jupyter kernel works, but what its isolated handlers print goes to the kernel's own output and not to the cell.

## Logs

Handlers hold files and locks, so they cannot be copied, and making them again would empty a log opened with `"w"`. Records go to the worker's handlers instead.
They have a socket of their own, not the results' pipe: what is in it outlives a killed process, a full one makes the sender wait, and a handler's own forks can use it.

## Renewal and drains

`max_tasks` and `max_memory` have no default, since a process may rightly hold a large model. A worker tells its processes of a drain by closing one pipe.
A line on standard input was rejected, since existing commands would take it for a task.
