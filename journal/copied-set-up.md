# Set-up is copied, and never run again

**The problem.** [A fresh interpreter](fresh-interpreters.md) refused 10 of 24 ordinary programs, among them any with `client = openai.OpenAI()` in its script.
It found set-up of libraries by reading the program's code, so it missed a call whose result was kept, or one on a library's own object, with no error.

**The rule now.** A process gets a copy of the program as it is after the hooks, libraries included. A change is found by its effect, however it was made.

## Options

There are 112 small programs: 56 that change something after an import, 24 ordinary ones, and 32 new ones on real libraries such as PyTorch, Transformers, JAX, pandas, SQLAlchemy,
boto3 and openai, with servers on loopback. The right answer is a fork's, or the handler's when called directly. Each figure is one run.

| Option | Outcome |
| --- | --- |
| Read the code and refuse, as before | Of 109, with the earlier runs of the first 80: 73 right, 35 refused and 1 failed task. |
| Run the script again, as `multiprocessing` does | 106 right. But 4 crashed on their own earlier work, such as a folder or a row, and 2 wrote a log's line twice with no error. Every request at the top level is sent again, and a notebook or a test has no script. |
| Run again only the statements that the handler needs | Not built. It still reads code to choose them. `Client(key=fetch())` repeats a request, and no audit hook sees one from native code. |
| Compare, and refuse on a difference | Not built. Importing PyTorch and loading a model left about 600 differences from one fresh import, nearly all of them noise. |
| Compare every module with one fresh import, and copy what differs (commit df6e3d05) | 22 right of the 29 on real libraries that there then were, 5 failed or refused, and 2 wrong in silence. It copied addresses and hashes, and one start took 63 s. It also trusts each later import of the program's own modules to be like the first, which an edited data file breaks. |
| Compare only the libraries that the program names, with two fresh imports | Chosen. 108 right, 3 refused with the cure, and 1 failed task. |

The refused three use a module's SQLite connection, `hash`, and an exporter's thread. The fourth unpickles a class of the script's that it never names.
The design was mended against these same programs. Of ten written afterwards, 8 were right, and 2 were refused: a script's `csv.writer`, and its compiled Jinja template.
A Jupyter kernel and a pytest test each used a warmed openai client, pandas, Matplotlib and a log.
Both answered rightly, and the server saw the set-up's request once.

## What each part gained

- **Locks, pools, TLS contexts and appended logs are made anew** inside a copy, and httpx's pools are copied empty. With msgspec classes, that cured 7 of the 10 refusals. A log opened with `"w"` stays refused, since the worker's next write would land on the others'.
- **The comparison** cured the other 3, and finds kept calls and calls on a library's objects. The lists of harmless names, the reading of assignments and the search for modules that set up a library are gone.
- **The second import** shows what is each process's own. With it, and with items matched by shape and not by place, that PyTorch program has 14 differences.
- **An import of the program's that connects to a server is refused.** Each process used to repeat that call in silence.

## What it costs

Seconds from the start to the first answer, old and new alternately, on two cores of a busy machine:

| The handler uses | Before | Now |
| --- | --- | --- |
| no library | 0.7, 0.7, 0.9 | 0.5, 0.5, 0.6 |
| pandas | 1.4, 1.3, 1.1 | 2.1, 2.0, 2.1 |
| openai | 2.2, 1.8, 2.1 | 3.2, 3.1, 3.0 |
| PyTorch | 3.4, 3.4, 3.9 | 7.5, 6.9, 7.5 |

With another program on the same cores, Transformers went from 7.5 s to 30, and a module's boto3 client from under 3 s to 9.

**The code grew,** from 1,967 lines to about 2,780, where the aim was to shrink it. The program's own modules keep their own mechanism, since each process must check its own import of them.

**Some refusals became warnings, or nothing.** No comparison sees native state: the trial gave `float32` after `jax.config.update` asked for 64 bits. So the code is still read for dropped calls.
One is refused if it goes to a native function, or to a library with a change that cannot be copied. It is logged if its library shows no change, or has native code:
without that, `polars.Config.set_float_precision` and `torch.set_default_device` were missed in silence. An assignment that native code keeps was refused before, and is now missed. The usual settings of PyTorch and JAX are therefore copied by name.

## Wrong guesses

- *Whatever pickles also loads.* boto3's client recursed on `__getattr__`, and holds weak proxies that pickle as second copies. A module's client now falls back to the one that its import makes.
- *A list's order is the same at each import.* Many come from sets, so pairing by place took PyTorch's operators for each other.
- *A library's variables are settings.* Some are caches by `id`, or say that native code is ready. Those that look so are left out, by a guess from the value or the name `_initialized`. No GPU was tried.
