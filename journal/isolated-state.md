# What an isolated handler inherits

**The problem.** Isolated handlers are forked after `on_start`, so that they share a loaded model. A fork also shares
every socket, pipe and file position, and copies every random generator. With a keep-alive connection opened in
`on_start`, 0.1.0 sealed items with other items' answers, and nothing looked wrong.

**The first options.** The last three all exist at `22b7b4c`, as `per_process=True`, `per_process=False` and the default.

1. *Refuse to start when a connection is open.* Not built. Almost every program has one, such as a log shipper's, that its
   handlers never touch.
2. *Dial each inherited socket's peer again.* Not built. It breaks TLS, and it silently loses a login or a chosen database.
3. *Run every hook in every process.* It is the simplest rule. With a hook that takes 1 s to load 200 MB, eight processes
   took 1,790 MiB and 2.19 s for their first tasks, against 253 MiB and 0.08 s when they shared it. A real model would
   exhaust the memory of a program that worked before. It also does nothing for what was opened at import.
4. *Make every inherited connection read as closed.* No answer can go astray, and pooled clients reconnect. Others fail.
5. *Do that, and run again only the hooks that left a connection open.* This was chosen, and later taken out.

Each cell is right, wrong and failed answers of 40, with four slots and a server on loopback that echoes after 10 ms.
A task that had no answer in about a second counts as failed. Each is one run.

| Opened in `on_start` | 0.1.0 | Option 4 | Option 5 |
| --- | --- | --- | --- |
| `http.client` | 6, 10, 24 | 40, 0, 0 | 40, 0, 0 |
| `requests` | 27, 7, 6 | 40, 0, 0 | 40, 0, 0 |
| `httpx` | 31, 4, 5 | 40, 0, 0 | 40, 0, 0 |
| `aiohttp` | 0, 0, 40 | 0, 0, 40 | 40, 0, 0 |
| a bare socket | 0, 28, 12 | 0, 0, 40 | 40, 0, 0 |
| pipes to a program | 6, 34, 0 | 0, 0, 40 | 40, 0, 0 |
| a file, with `seek` and `read` | 3, 37, 0 | 40, 0, 0 | 40, 0, 0 |

**The wrong guess.** We thought that a needless second run of a hook cost only memory. It cost data: a hook that opened its
log with `"w"` and also left a connection open emptied the log in each new process, and 4 of 39 lines were left. Giving every
readable file a position of its own was as bad. Processes wrote over each other in a file opened `"w+"`, and 10 of 40 lines
were left. 0.1.0 had kept them all. The version that guesses is `cf1cad2`.

**The rule now** (`d06393a`) is that processes share only what goes one way. Both logs keep every line.

- No hook runs again unless it says so. One that leaves open what cannot be shared, and does not say, stops the worker at its start.
  That is option 1, but only for hooks, where what is opened is meant for the handlers and the remedy is one argument.
  `http.client` is exempt, because closing it is its documented way to connect again. `httpx` also connects again (40 of 40
  right, with `per_process=False`), but nothing shows that from outside, so it must say.
- A file open for writing keeps its shared position, and reading or seeking raises. Refusing `"w+"` at the start was rejected,
  since logs are often opened so, and many programs hold a temporary file that no handler touches. Reopening it to append was
  rejected, since the worker's own next write would land on the others'.
- A read-write descriptor with no Python file object, such as SQLite's, is cut like a connection.
- A cut connection used to read as empty, which a handler could take for an answer. It now raises.

Two more ways to lose or repeat a write came to light. Text that the worker had not flushed was written again by each process,
since only the binary buffer was cleared. And what a handler did not flush was lost when its process was killed. Files are now
flushed before the fork and after each task, which costs 34 µs a task on a busy machine.

**Random streams.** Generators are found by searching the collector's objects once, in the forker, and seeded afresh
in each child. Seeded ones are included: four copies of `default_rng(42)` are four judges with one opinion. They are
seeded again after the hooks, which would otherwise give every process seed 42 once more. PyTorch's default generator is
reseeded too, which no test covers. A generator that another native library keeps for itself cannot be found.

**What the first version missed.** Each now has a test that failed first.

- `SeedSequence.spawn`, which NumPy recommends for parallel streams, gave every process the same children.
- Bytes that the worker had written to a file but not flushed were written again by each child.
- If another thread was inside a buffered write at the fork, the child waited for that file's lock for ever. The
  first test of this passed by mistake, because `PYTHONUNBUFFERED` was set.
