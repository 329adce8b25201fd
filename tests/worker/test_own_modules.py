"""An isolated process imports the program's modules again. That undoes nothing, and loses nothing."""

import sys
import textwrap

import pytest

from tallyhouse import values
from tests.worker.hosts import eventually, running

JUDGE = "import logging, os, sys, tallyhouse as th\nworker = th.Worker(sys.argv[1])\n"


def program(profile, main="import judge\njudge.worker.run()", **modules):
    modules["judge"] = JUDGE + textwrap.dedent(modules["judge"])
    for name, source in {"main": main, **modules}.items():
        profile.with_name(f"{name}.py").write_text(
            textwrap.dedent(source).replace("HOME", str(profile.parent))
        )
    return running(sys.executable, profile.with_name("main.py"), profile)


def test_what_the_program_and_its_hooks_set_in_modules_is_there(gateway, profile):
    helper = """
        import threading
        class Unset: ...
        class Config:
            scale = 1
        class Client:
            def __init__(self):
                self.lock, self.model = threading.Lock(), "default"
        UNSET, RUBRIC, threshold, client, own = Unset(), {}, 0, Client(), []
        def report(given=UNSET, rubric=RUBRIC):
            import lazy
            return [given is UNSET, rubric, threshold, Config.scale, client.model, own, lazy.value]
    """
    judge = """
        import helper, pytest
        model = None
        @worker.on_start
        def load():
            global model
            model = "loaded"
            helper.RUBRIC["a"] = 1
        @worker.handler("h", isolate=True)
        def grade(task):
            return [model, pytest.setting, *helper.report()]
    """
    main = """
        import helper, judge, lazy, pytest
        from helper import own
        helper.threshold, helper.Config.scale, helper.client.model = 5, 6, "big"
        lazy.value, pytest.setting = 7, 8
        judge.worker.on_start(lambda: own.append("once"), per_process=True)
        judge.worker.run()
    """
    with program(profile, main, judge=judge, helper=helper, lazy="value = 0"):
        gateway.accept()
        assert values.decode(gateway.ask(1)[1]) == ["loaded", 8, True, {"a": 1}, 5, 6, "big", ["once"], 7]


def test_a_changed_object_is_one_object_wherever_it_was_imported(gateway, profile):
    helper = """
        import collections, dataclasses
        @dataclasses.dataclass(slots=True)
        class Settings:
            model: str = "small"
        settings, counts = Settings(), collections.Counter()
        def counter(total=0, settings=settings):
            def add(more=0):
                nonlocal total
                total += more
                return [total, settings.model]
            return add
        add = counter()
    """
    judge = """
        import helper
        from helper import add, counts, settings
        @worker.on_start
        def load():
            settings.model, counts["a"], _ = "big", 2, add(3)
        @worker.handler("h", isolate=True)
        def grade(task):
            return [*add(), counts["a"], counts is helper.counts, settings is helper.settings]
    """
    with program(profile, judge=judge, helper=helper):
        gateway.accept()
        assert values.decode(gateway.ask(1)[1]) == [3, "big", 2, True, True]


@pytest.mark.parametrize("change", ["judge.configure()", "judge.client = socket.socket()"])
def test_a_client_that_the_program_has_replaced_is_the_new_one(gateway, profile, change):
    judge = """
        import socket
        first = client = socket.socket()
        worker.handler("h", isolate=True)(lambda task: int(client is not first))
        def configure():
            global client
            client = socket.socket()
    """
    with program(profile, f"import judge, socket\n{change}\njudge.worker.run()", judge=judge):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)


@pytest.mark.parametrize(
    "setup",
    [
        "import socket; thing = []; worker.on_start(lambda: thing.append(socket.socket()))",
        "thing = None; worker.on_start(lambda: globals().update(thing=open('HOME/log')))",
        "import socket; thing = socket.socket(socket.AF_UNIX).connect_ex('HOME/log')",
        "import queue; thing = {'a': queue.SimpleQueue()}",
        "import multiprocessing; thing = multiprocessing.Lock()",
        "thing = 1; worker.handler('h', isolate=True)(lambda task: 1); worker.run()",
    ],
)
def test_an_import_may_make_what_no_copy_could_carry(gateway, profile, setup):
    profile.with_name("log").write_text("kept\n")
    with program(profile, judge=f"{setup}\nworker.handler('h', isolate=True)(lambda task: int(bool(thing)))"):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)


@pytest.mark.parametrize(
    ("setup", "said"),
    [
        ("thing = open('HOME/log', 'w'); print('kept', file=thing, flush=True)", "would empty"),
        ("thing = logging.FileHandler('HOME/log', 'w'); thing.stream.write('kept\\n')", "would empty"),
        ("thing = open('HOME/log', 'r+')", "would write over"),
        ("thing = os.getsid(0) == os.getpid() and os._exit(3)", "code 3"),
    ],
)
def test_an_import_that_would_lose_something_is_refused_at_the_start(profile, setup, said):
    profile.with_name("log").write_text("kept\n")
    with program(profile, judge=f"{setup}\nworker.handler('h', isolate=True)(lambda task: thing)") as process:
        error = process.communicate(timeout=20)[1]
    assert process.returncode == 1
    assert "cannot start" in error and said in error
    assert profile.with_name("log").read_text() == "kept\n"


def test_a_modules_logs_get_each_line_once_and_an_edit_changes_no_process(gateway, profile):
    judge = """
        import tempfile
        tempfile.TemporaryDirectory().cleanup()
        rows, log = open("HOME/rows", "a"), logging.getLogger("judge")
        log.addHandler(logging.FileHandler("HOME/log"))
        @worker.handler("h", isolate=True)
        def grade(task):
            log.error(task.round), print(task.round, file=rows)
            return 1 if task.input else os._exit(1)
    """
    with program(profile, judge=judge):
        gateway.accept()
        profile.with_name("judge.py").write_text("raise SystemExit")
        assert [gateway.ask(origin, origin % 2)[1] for origin in range(1, 6)][::2] == [1, 1, 1]
        eventually(lambda: profile.with_name("log").read_text().split() == list("12345"))
    assert profile.with_name("rows").read_text().split() == list("135")
