"""Each script changes something from 1 to 5 after an import. Its isolated handler must not answer 1."""

import textwrap

import pytest

from tallyhouse import values
from tests.worker.test_own_modules import program

LIBRARY = """
import os, threading
headers, _hidden = {"score": 1}, bytearray([1])
def set_up(score): _hidden[0] = score
def score(): return _hidden[0]
def download(path): open(path, 'w').write('5')
def header(): return headers['score']
class Model:
    def fit(self, score): self.score = score
options = Model()
class Client:
    def __init__(self, score=1):
        self._lock, self._key, self._fd = threading.Lock(), str(score), -1
    def ask(self):
        return int(self._key) if self._fd == -1 else 0
def make():
    global Late
    class Late: ...
def start():
    global _exporter
    _exporter = threading.Thread()
PID, hooks, by_id = os.getpid(), [], None
config = {"pid": PID, "score": 1}
class Proxy:
    def __init__(self, inner): self._inner = inner
    def __getattr__(self, name): return getattr(self._inner, name)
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
DISPATCH = "import functools\n@functools.singledispatch\ndef grade(_): return 1\ngrade('at the import')"
TEXT = """
import functools, os
@functools.lru_cache
def text(a, b=0): return int(os.environ.get("SCORE", 5))
"""
STALE = "{0}text('a', b=(2,)), {0}text('c')\n{0}os.environ['SCORE'] = '1'"
SUBCLASS = "class Strict(own.Base):\n    def score(self): return 5"
RUBRIC = "of_x = [1]\ndef find(name): return globals()['of_' + name]\ndef score_x(): return of_x[0]"
FILLED = "own.of_x[0] = 5"
LAZY = "def score():\n    import library\n    return library.score()"
STRUCT = """
import msgspec
class Base(msgspec.Struct, tag=True, rename="camel"):
    raw_score: int
class Grade(Base, kw_only=True):
    parts: list["Grade"] = []
    def __post_init__(self): self.raw_score += 1
    @property
    def score(self): return self.raw_score + sum(each.score for each in self.parts)
GRADE = b'{"type": "Grade", "rawScore": 1, "parts": [{"type": "Grade", "rawScore": 2}]}'
"""
LOCAL = """
import threading
from concurrent.futures import ThreadPoolExecutor
class Local(threading.local):
    def __init__(self, a, b): self.n = a + b
local, pool = Local(1, b=1), ThreadPoolExecutor(1)
local.n = pool.submit(abs, 3).result()
"""
WRAPPED = """
import functools, library
plain = library.score
library.score = functools.wraps(plain)(lambda: plain() + 4)
"""
HOLDER = "import library\nclass Judge: ...\njudge = Judge()\njudge.client = library.Client()"
EXPORTS = "1 + 4 * hasattr(own.library, '_exporter')"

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
        "own.judge.client = own.library.Client(5)",
        "own.judge.client.ask()",
    ),
    "a patched library": ("", "import math\nmath.isqrt = lambda _: 5", "math.isqrt(1)"),
    "an event": (
        "import threading\nready = threading.Event()",
        "own.ready.set()",
        "1 + 4 * own.ready.is_set()",
    ),
    "a registration": (DISPATCH, "own.grade.register(str, lambda _: 5)", "own.grade(task.input)"),
    "a module that only the input names": ("score = 1", "own.score = 5", "__import__(chr(111) + 'wn').score"),
    "a deleted variable": ("score = 1", "del own.score", "getattr(own, 'score', 5)"),
    "a deleted attribute": (MODEL, "del own.Judge.weight_x", "getattr(own.Judge, 'weight_x', 5)"),
    "a module's cached text": (TEXT, STALE.format("own."), "own.text('a', b=(2,)) + own.text('c') - 5"),
    "a script's cached text": ("", TEXT + STALE.format(""), "text('a', b=(2,)) + text('c') - 5"),
    "text that the import cached": (TEXT + "text(0)", "own.os.environ['SCORE'] = '1'", "own.text(0)"),
    "a library that only an import set up": (
        "import library\nlibrary.set_up(5)",
        "import library",
        "library.score()",
    ),
    "a library that each process sets up": (
        "",
        "import library\nlibrary.set_up(5)\nworker.on_start(lambda: library.set_up(5), per_process=True)",
        "library.score()",
    ),
    "a call that is needed once, or is yet to be made": (
        "",
        "import library\n@worker.on_start(per_process=False)\ndef once(): library.score()\n"
        "def never(): library.set_up(0)",
        "library.score() + 4",
    ),
    "a call that only writes a file, once": (
        "import tallyhouse as th",
        "import library\nif not own.th.is_isolated(): library.download(sys.argv[1] + '.txt')",
        "library.score() * int(open(sys.argv[1] + '.txt').read())",
    ),
    "a library's object that the script holds": (
        "",
        "import library\nmodel = library.Model()\nmodel.fit(5)",
        "model.score",
    ),
    "a setting of a library that is not named": (
        "",
        "import library\nfrom library import header\nlibrary.headers = {'score': 5}",
        "header()",
    ),
    "a hash that the program never took": ("", "", "hash(task.input) * 0 + 5"),
    "a call to a library": ("import library", "own.library.set_up(5)", "own.library.score()"),
    "a call whose result is kept": (LAZY, "import library\nkept = library.set_up(5)", "own.score()"),
    "a call that no reading finds": (LAZY, "exec('import library; library.set_up(5)')", "own.score()"),
    "a call that is a hook": (
        "import library",
        "worker.on_start(lambda: own.library.set_up(5))",
        "own.library.score()",
    ),
    "a call on a library's object": (
        "",
        "from library import options\noptions.fit(5)",
        "__import__('library').options.score * (options is sys.modules['library'].options)",
    ),
    "an option deep in a library": ("", "import library\nlibrary.options.score = 5", "library.options.score"),
    "a patch that bears the name of what it wraps": (LAZY, WRAPPED, "own.score()"),
    "a plugin that registers itself": (
        "import library\nn = 1\nlibrary.hooks.append(lambda: n)",
        "import library\nown.n = 5",
        "library.hooks[0]()",
    ),
    "a setting beside what each import makes otherwise": (
        "",
        "import library, os\nlibrary.config['score'] = 5",
        "library.config['score'] * (library.config['pid'] == library.PID == os.getpid())",
    ),
    "a class that a library made on demand": ("", "import library\nlibrary.make()", "library.score() + 4"),
    "a cache by address": ("", "import library\nlibrary.by_id = {1 << 47: 5}", "library.by_id[1 << 47]"),
    "a registry of Python's": (
        "",
        "import mimetypes\nmimetypes.add_type('a/bcd', '.zzz')",
        "len(mimetypes.guess_type('a.zzz')[0])",
    ),
    "a script's client": ("", "import library\nclient = library.Proxy(library.Client(5))", "client.ask()"),
    "a client's weak proxy": (
        "",
        "import library, weakref\nown = library.Model()\nown.me = weakref.proxy(own)",
        "own.fit(5) or own.me.score",
    ),
    "a client's sentinel": (
        "",
        "import library, socket\nclient = library.Client()\nclient.timeout = socket._GLOBAL_DEFAULT_TIMEOUT",
        "5 * (client.timeout is socket._GLOBAL_DEFAULT_TIMEOUT)",
    ),
    "a script's held lock and event": (
        "",
        "import threading\nlock, ready = threading.Lock(), threading.Event()\nlock.acquire(), ready.set()",
        "5 * lock.locked() * ready.wait(0)",
    ),
    "a script's pool and thread's own": ("", LOCAL, "local.n + pool.submit(lambda: local.n).result()"),
    "a script's msgspec class": ("", STRUCT, "msgspec.json.decode(GRADE, type=Grade).score"),
    "NumPy's printing": (
        "",
        "import numpy\nnumpy.set_printoptions(precision=1)",
        "len(str(numpy.array([1 / 3])))",
    ),
    "the limit of csv": ("", "import csv\ncsv.field_size_limit(5)", "csv.field_size_limit()"),
    "NumPy's errors": ("", "import numpy\nnumpy.seterr(all='raise')", "len(numpy.geterr()['divide'])"),
    "native state": (
        "import sqlite3\ndata = sqlite3.connect(':memory:')",
        "own.data.execute('pragma user_version = 5')",
        "own.data.execute('pragma user_version').fetchone()[0]",
    ),
    "a thread that a call makes": ("import library", "from library import start\nstart()", EXPORTS),
    "a thread that a hook makes": ("import library", "worker.on_start(lambda: own.library.start())", EXPORTS),
    "a thread that a hook leads to": (
        "import library\ndef configure(): library.start()",
        "worker.on_start(lambda: own.configure())",
        EXPORTS,
    ),
    "a thread that `exec` makes": ("import library", "exec('own.library.start()')", EXPORTS),
    "a library's native function": ("", "import pyarrow\npyarrow.set_cpu_count(5)", "pyarrow.cpu_count()"),
    "a native registry": (
        "",
        "import csv\ncsv.register_dialect('a')",
        "1 + 4 * ('a' in csv.list_dialects())",
    ),
    "hashes of text": ("", "scores = {hash(each): 5 for each in 'xy'}", "scores.get(hash(task.input), 1)"),
    "a connection that is found by name": (
        "class Judge: store_x = None",
        "import sqlite3\nown.Judge.store_x = sqlite3.connect(':memory:')",
        "getattr(own.Judge, 'store_' + task.input).execute('select 5').fetchone()[0]",
    ),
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


@pytest.mark.parametrize(
    ("own", "change", "log"),
    [
        ("log = open('HOME/log', 'a')\nlog.write('head')", "own.log.flush()", "own.log"),
        (
            "import library\nlogger = library.Logger()",
            "own.logger.add('HOME/log')\nprint(end='head', file=own.logger._sinks[0], flush=True)",
            "own.logger._sinks[0]",
        ),
    ],
)
def test_what_set_up_appends_is_appended_by_each_process(gateway, profile, own, change, log):
    answer = f"print(file={log}, flush=True) or open('HOME/log').read()"
    assert values.decode(answer_after(gateway, profile, own, change, answer)) in (
        "headhead\n",
        "headheadhead\n",
    )
