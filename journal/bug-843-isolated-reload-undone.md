# Bug 843: an isolated task's reload was undone, sound programs were refused, and stubs were missed

**Found by** an independent model tester of recent fixes. The first three came with a fix for [bug 525](bug-525-isolated-handlers-differ.md), and no release had them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A failing answer passed checks that ran at `importlib.reload`. | Every import in a task had its changes to other modules' data undone. | Only a module's first import does, and only if the process has one thread. |
| A grader with the text `__subclasses__` was refused. | Text counts as a name that it may use. | Second copies of classes are looked for only if its code has that name. |
| A logger that held a queue was refused. | All its added attributes were copied. | Those that cannot be are left out. |
| Submissions that ran by `exec` missed stubs in `sys.modules`. | Only modules that the handler names were copied. | With `exec`, so are mocks, bans, and stubs that hold the program's code. |
| A `partialmethod` that patched Python's library was missed. | Only `partial` was known. | Both are. |

**What is left,** in silence: a `partialmethod` on an installed library's special method, an unnamed stub that holds only data, and a plugin's second registration in a process with threads.

**Test.** `tests/worker/programs/graders.txt`.

**Cost.** Not measured.
