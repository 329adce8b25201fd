"""Ordinary programs serve one handler with and without `isolate=True`, and the answers must be the same.

Each file in programs/ holds many, each under `=== its name`. A program is a script that defines `grade`, and
then any other files, each under `--- its path`. One with a file `refused` must be refused with that text.
"""

import re
import select
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tallyhouse.wire import worker as wire
from tests.worker.hosts import running
from tests.worker.scripted import outcomes, tasks

pytestmark = pytest.mark.slow

SERVE = """
def serve():
    import sys, tallyhouse
    worker = tallyhouse.Worker(sys.argv[1], slots=1)
    worker.handler("plain")(grade)
    worker.handler("isolated", isolate=True)(grade)
    worker.on_start(globals().get("load", int))
    worker.run()
serve()
"""


def sections(mark, text):
    first, *rest = re.split(rf"^{mark} (.+)\n", text, flags=re.M)
    return first, dict(zip(rest[::2], rest[1::2], strict=True))


PROGRAMS = {
    f"{file.stem}: {name}": sections("---", text)
    for file in sorted(Path(__file__).with_name("programs").glob("*.txt"))
    for name, text in sections("===", file.read_text())[1].items()
}
REFUSED = [name for name, (_, files) in PROGRAMS.items() if "refused" in files]


def started(profile, name):
    script, files = PROGRAMS[name]
    for path, text in {"main.py": script + SERVE, **files}.items():
        (profile.parent / path).parent.mkdir(exist_ok=True)
        (profile.parent / path).write_text(text)
    return running(sys.executable, profile.with_name("main.py"), profile)


def answers(gateway, handler, origins):
    found = []
    for origin, given in zip(origins, "ab", strict=True):
        gateway.send(tasks(origin, input=given, handler=handler))
        found.append(gateway.row()[1:])
        gateway.send(outcomes(origin, origin))
    return found


@pytest.mark.parametrize("name", [name for name in PROGRAMS if name not in REFUSED])
def test_isolation_changes_no_answer(gateway, profile, name):
    with ThreadPoolExecutor() as pool, started(profile, name) as process:
        pool.submit(lambda: print(process.stderr.read()) or gateway.listener.shutdown(socket.SHUT_RDWR))
        gateway.listener.settimeout(50)
        gateway.accept()
        plain, isolated = answers(gateway, "plain", (1, 2)), answers(gateway, "isolated", (3, 4))
    assert [value for kind, value in plain if kind == wire.ERROR] == []
    assert isolated == plain, f"{isolated} for {plain}"


@pytest.mark.parametrize("name", REFUSED)
def test_set_up_that_cannot_repeat_is_refused_at_the_start(gateway, profile, monkeypatch, name):
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    with started(profile, name) as process:
        error = process.communicate(timeout=20)[1].partition("cannot start")[2]
    assert not select.select([gateway.listener], [], [], 0)[0]
    assert all("kept" in log.read_text() for log in profile.parent.rglob("main.py.log"))
    assert PROGRAMS[name][1]["refused"].strip() in error and "if not th.is_isolated():" in error
