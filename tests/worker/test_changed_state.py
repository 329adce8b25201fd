"""Each script changes something from 1 to 5 after an import. Its isolated handler must not answer 1."""

import textwrap

import pytest

from tests.worker.test_own_modules import program

LIBRARY = """
import threading
headers = {"score": 1}
class Client:
    def __init__(self, score=1):
        self._lock, self._key, self._fd = threading.Lock(), str(score), -1
    def ask(self):
        return int(self._key) if self._fd == -1 else 0
class Logger:
    def __init__(self): self._sinks = []
    def add(self, path): self._sinks.append(open(path, "a"))
"""
MODEL = """
class Model:
    def __init__(self, score): self.score = score
    def __call__(self): return self.score
class Judge:
    model = Model(1)
    weight_x = 1
    def score(self): return 1
    class Config: scale = 1
"""
CACHED = """
import functools
class Settings: score = 1
@functools.lru_cache
def settings(): return Settings()
"""
REGISTRY = """
class Base:
    all = {}
    def __init_subclass__(cls): Base.all[cls.__name__] = cls
    def score(self): return 1
"""
SUBCLASS = "class Strict(own.Base):\n    def score(self): return 5"
RUBRIC = "of_x = [1]\ndef find(name): return globals()['of_' + name]\ndef score_x(): return of_x[0]"
FILLED = "own.of_x[0] = 5"
HOLDER = "import library\nclass Judge: ...\njudge = Judge()\njudge.client = library.Client()"

# The module `own`, what the script then does, and the handler's answer to the input "x".
CHANGES = {
    "a class's model": (MODEL, "own.Judge.model = own.Model(5)", "own.Judge.model()"),
    "a method": (MODEL, "own.Judge.score = lambda self: 5", "own.Judge().score()"),
    "an inner class": (MODEL, "own.Judge.Config.scale = 5", "own.Judge.Config.scale"),
    "a class, by name": (MODEL, "own.Judge.weight_x = 5", "getattr(own.Judge, 'weight_' + task.input)"),
    "a function": ("def a(): return 1\ndef b(): return 5", "setattr(own, 'a', own.b)", "own.a()"),
    "a default": ("def get(v, memo={}): return memo.setdefault(0, v)", "own.get(5)", "own.get(1)"),
    "a module's cached object": (CACHED, "own.settings().score = 5", "own.settings().score"),
    "a script's cached object": ("", CACHED + "settings().score = 5", "settings().score"),
    "a module, by name": (RUBRIC, FILLED, "getattr(own, 'score_' + task.input)()"),
    "a module's globals": (RUBRIC, FILLED, "own.find(task.input)[0]"),
    "a module that is imported by name": (RUBRIC, FILLED, "__import__('own').of_x[0]"),
    "a registry": (REGISTRY, SUBCLASS, "Strict and own.Base.all['Strict']().score()"),
    "subclasses": (
        "class Base: ...",
        SUBCLASS,
        "max([1, *(c().score() for c in own.Base.__subclasses__())])",
    ),
    "a context": (
        "import contextvars\nv = contextvars.ContextVar('', default=1)",
        "own.v.set(5)",
        "own.v.get()",
    ),
    "a thread's own": ("import threading\nv = threading.local()", "own.v.n = 5", "getattr(own.v, 'n', 1)"),
    "a removed item": (
        "import threading\nall = dict(lock=threading.Lock(), a=1)",
        "del own.all['a']",
        "own.all.get('a', 5)",
    ),
    "a library's dict": (
        "import library",
        "own.library.headers['score'] = 5",
        "own.library.headers['score']",
    ),
    "a library's client": (
        HOLDER,
        "own.judge.client = own.library.Client(5)\nown.judge.client._fd = 9",
        "own.judge.client.ask()",
    ),
    "a patched library": ("", "import math\nmath.isqrt = lambda _: 5", "math.isqrt(1)"),
    "an event": (
        "import threading\nready = threading.Event()",
        "own.ready.set()",
        "1 + 4 * own.ready.is_set()",
    ),
    "the limit of csv": ("", "import csv\ncsv.field_size_limit(5)", "csv.field_size_limit()"),
    "NumPy's errors": ("", "import numpy\nnumpy.seterr(all='raise')", "len(numpy.geterr()['divide'])"),
}


def changed(profile, own, change, answer):
    (installed := profile.with_name("site-packages")).mkdir()
    (installed / "library.py").write_text(LIBRARY)
    main = f"""import sys
sys.path.append("{installed}")
import own
from judge import worker
{textwrap.dedent(change)}
worker.handler("h", isolate=True)(lambda task: {answer})
worker.run()
"""
    return program(profile, main, judge="", own=own)


def answer_after(gateway, profile, *case):
    with changed(profile, *case):
        gateway.accept()
        return gateway.ask(1, "x")[1]


@pytest.mark.parametrize("what", CHANGES)
def test_the_handler_sees_the_change(gateway, profile, what):
    assert answer_after(gateway, profile, *CHANGES[what]) == 5


def test_a_module_that_a_function_imports_from_a_bare_folder_has_its_values(gateway, profile):
    profile.with_name("folder").mkdir()
    (profile.with_name("folder") / "rubric.py").write_text("scores = [1]")
    own = "def score():\n    from folder import rubric\n    return rubric.scores[0]"
    change = "import folder.rubric\nfolder.rubric.scores[0] = 5"
    assert answer_after(gateway, profile, own, change, "own.score()") == 5


def test_a_librarys_logger_that_the_script_gave_a_file_is_refused(profile):
    own = "import library\nlogger = library.Logger()"
    with changed(profile, own, "own.logger.add(sys.argv[1] + '.log')", "bool(own.logger)") as process:
        error = process.communicate(timeout=20)[1]
    assert "`own.logger`, which holds the open file" in error and "per_process=True" in error
