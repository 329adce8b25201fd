# Bug 525: an isolated handler silently gave another answer than it did unisolated

**Found by** an independent model tester of workers, in some twenty ways.

**How it showed.** `unittest.main()` found no tests and passed. Default arguments had a setting's old value, a class's attributes came back sorted, Enum aliases
vanished, NumPy views came apart, and what a hook had loaded was the import's. One async task's `decimal` precision passed to the next.

**Cause.** A process was put together from pickles and fresh imports, of only what the handler's code names, and nothing checked the result.

**Fix.** The worker describes its script and modules as one numbered graph (`description.py`), and each process holds what it has loaded against that (`likeness.py`).
The description is enough to make most objects, so a difference is mended by the same rule that finds it. One that cannot be mended is refused at the start if the handler names it.
Otherwise a stand-in takes its place, and fails the task that uses it even if the error is caught (`left_behind.py`). A library's object, or a mass of data, is compared by a digest.

What lies outside that graph was mended beside it: views of arrays and tensors, a context for each async task, filters of any warning, functions imported from `random`,
patches to Python's library, stubbed modules, cached objects, and a native setting that has a getter.

**Tests.** `tests/worker/test_same_answers.py` serves each program in `tests/worker/programs/` both ways. `test_left_behind.py` has the stand-ins.
Programs on PyTorch, scikit-learn, SQLAlchemy, pandas, Jinja and the openai client gave the same answers too, but are not in CI.

**Wrong guesses.**
- *A digest can be taken at any time.* Pydantic's validator holds the dict that it was built from. Once that dict was mended, a stale validator looked right. Digests now come first.
- *It is harmless to register a reducer with `copyreg`.* PyTorch copies that table, so the comparison of libraries saw a change that it could not send.

**What is left.** Native state cannot be read, so it is found only by reading the program's calls, and `tests/known/test_525_unseen_set_up.py` makes one that no reading finds.
Forking the worker, and running its script again, were [tried before](copied-set-up.md) and did worse. The manual lists the rest of what the worker cannot see.
A plain isolated handler still sees the starting thread's context, as earlier releases promised, though one on the worker's threads does not.

**Cost.** Seconds from the start to the answers, one run each on a busy machine. Each new process repeats its part of that.

| The program | Before | Now |
| --- | --- | --- |
| has no data | 0.55 | 0.58 |
| has 500,000 rows that the handler never uses | 0.7 | 1.1 |
| has 100 modules with 1,000 dataclasses | 1.3 | 4.0 |
| uses 500,000 rows | 4.3 | 7.2 |

Each process also holds the script's variables of under 1 MiB that its handler never names. Two views of one array bring that whole array. Neither is measured.
A module's object that the handler reaches only by a computed name is left behind if it is too large to compare, or differs and is over 1 MiB.

**What a tester broke.** An independent model tester found that about 64 linked objects were refused, which 0.5.0 ran rightly. The comparison ran out of stack, and took that for a difference. It now has room for every described object.
A `typing.NamedTuple` of the script's was refused too, since its copy was given `__slots__` twice. Both are mended.

It also found silent differences that 0.5.0 has too. Each is now a program in the same test.

| What differed | Now |
| --- | --- |
| A factory's classes were twice in `__subclasses__()` | If the handler asks for subclasses, those that the worker lacks get another base |
| A plugin that a task imported by a computed name registered twice | What such an import does to other modules' plain data is undone, since that was copied |
| A patch to Python's library was missed if it was a `partial`, or used `autospec` | The first is copied. The second is refused if the handler names it. |
| Subclasses of `Decimal`, `date` and `Logger` lost their state | Any heir of a class of Python's gets the attributes that its pickle leaves out |
| A masked array came apart from its base | It is a view like any other |
| The environment kept a variable that an import set and the script deleted | It is deleted after the imports |

A late import of the program's own module now lists the described objects twice. That is not measured.
[Bug 843](bug-843-isolated-reload-undone.md) has more. A `TypedDict` that inherits from another of the script's is refused, as in 0.5.0.
