# Bug 843: an isolated task's reload was undone, sound programs were refused, and stubs were missed

**Found by** an independent model tester of recent fixes. The first three came with a fix for [bug 525](bug-525-isolated-handlers-differ.md), and no release had them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A failing answer passed checks that ran at `importlib.reload`. | Every import in a task had its changes to other modules' data undone. | Only a module's first import does, and only if the process has one thread. |
| A grader with the text `__subclasses__` was refused. | Text counts as a name that it may use. | Second copies of classes are looked for only if its code has that name. |
| A logger that held a queue was refused. | All its added attributes were copied. | Those that cannot be are left out. |
| Submissions that ran by `exec` missed stubs in `sys.modules`. | Only modules that the handler names were copied. | With `exec`, so are mocks, bans, and stubs that hold the program's code. |
| A `partialmethod` that patched Python's library was missed. | Only `partial` was known. | Both are. |

Of 28 more programs, written to probe what was left, all differed in silence or were let through. Each now agrees, or is refused.

| What differed | Fix |
| --- | --- |
| Stubs, aliases, objects and bans in `sys.modules`, and the script's import finders | One is copied if it holds the program's code, or any of the program's code has its name as text. That tells it from a library's. |
| A `partialmethod` or mock as a library's special method | The comparison counts those as methods. |
| Constants, defaults and swapped or deleted functions in Python's library | The program's code is read for assignments, and their present values are copied (`assignments.py`). |
| A native setting whose call no reading finds | It is enough that the program names the setter. |
| A plugin registered twice beside a thread | A formatted name leads to its modules at the start. In a later import, items that only repeat a list's are taken out. |
| The order of a set | A handler that numbers it is refused (`sets.py`). |

**What a tester broke.** An independent model tester found that the first rule for sets refused seven sound programs. It took a local for a global, and any `list` for a numbering.
Every mock in `sys.modules` was also copied, even for a handler that imports nothing, and one that had recorded a call could not be loaded.

**Not chosen.** A process cannot be given the worker's hashes of text: `PYTHONHASHSEED` cannot express a random secret. To refuse every loop over a set would stop ordinary programs.
To compare all of Python's library with fresh imports would copy the worker's own threads and loops.

**What is left,** in silence: native state with no getter, and a set whose order is used through another name or function. `tests/known/test_525_unseen_set_up.py` shows both. The manual lists the rest.

**Tests.** `graders.txt`, `stubs.txt` and `sets.txt` in `tests/worker/programs/`.

**Cost.** The start reads the program's own modules, at about 5 ms each.
