"""A file of 3,000 items goes through a roll-out, a broken version and a roll-back, as the grading guide says.

It uses only commands and a worker program, so it also runs against an installed package.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

pytestmark = pytest.mark.slow

ITEMS = 3000
FANOUT = 3
JUDGES = """
import asyncio, sys
import tallyhouse as th

VERSION = sys.argv[1]
calls = open(f"calls-{VERSION}", "a", buffering=1)

async def mark(task):
    if VERSION == "broken":
        raise ImportError("the new image lacks a module")
    print(task.key, file=calls)
    await asyncio.sleep(0.02)
    return {"r1": 1, "r2": 2}[VERSION]

async def main():
    workers = [th.Worker(slots=16) for _ in range(5)]
    for worker in workers:
        worker.handler("mark", version=VERSION)(mark)
    await asyncio.gather(*(worker.serve() for worker in workers))

asyncio.run(main())
"""
WAIT_FOR = """
import sys, time
import tallyhouse as th

with th.connect() as client:
    while client.live(handler="mark", version=sys.argv[1]).count != int(sys.argv[2]):
        time.sleep(0.05)
"""


class Team:
    def __init__(self, folder, cleanup):
        self.folder, self._cleanup, self._judges = folder, cleanup, {}
        environment = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
        environment.pop("TALLYHOUSE_PROFILE", None)
        self._options = {"cwd": folder, "env": environment, "text": True}

    def start(self, *arguments, **streams):
        process = subprocess.Popen([sys.executable, *arguments], **self._options, **streams)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.terminate)
        return process

    def run(self, *arguments, status=0):
        done = subprocess.run([sys.executable, *arguments], capture_output=True, timeout=90, **self._options)
        assert done.returncode == status, done.stderr
        return done

    def deploy(self, version):
        self._judges[version] = self.start("-c", JUDGES, version, stderr=subprocess.DEVNULL)
        self.run("-c", WAIT_FOR, version, "5")

    def retire(self, version):
        self._judges.pop(version).terminate()
        self.run("-c", WAIT_FOR, version, "0")

    def submit(self, file):
        """The version of its grades, and how many were new and reused."""
        done = self.run(*submit_command(file))
        [(version, _)] = grades(done.stdout.splitlines())
        new, reused = re.search(f"version '{version}': (.*) new and (.*) reused", done.stderr).groups()
        return version, int(new.replace(",", "")), int(reused.replace(",", ""))

    def write(self, file, keys):
        (self.folder / file).write_text("id,text\n" + "".join(f"{key},essay {key}\n" for key in keys))


@pytest.fixture
def team(tmp_path):
    with contextlib.ExitStack() as cleanup:
        team = Team(tmp_path, cleanup)
        up = team.start("-m", "tallyhouse", "up", "cluster", "--shards=1", stdout=subprocess.DEVNULL)
        while not (tmp_path / "state/tallyhouse/up.toml").exists():
            assert up.poll() is None
            time.sleep(0.1)
        yield team


def submit_command(file):
    return "-m", "tallyhouse", "submit", "marks", file, "--key", "id", "--json"


def grades(lines):
    return {(seal["version"], seal["value"]["mean"]) for seal in map(json.loads, lines)}


def roll_out_in_the_middle(team):
    """Returns the lines that the interrupted command printed."""
    submit = team.start(*submit_command("essays.csv"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    lines = [submit.stdout.readline() for _ in range(500)]
    team.deploy("r2")  # the command stands still meanwhile, once its pipe is full
    lines += [submit.stdout.readline() for _ in range(1000)]
    team.retire("r1")
    with ThreadPoolExecutor(1) as pool:
        rest = pool.submit(submit.stdout.readlines)
        try:
            assert any("Live: 5 with version 'r2'" in line for line in submit.stderr)
        finally:
            submit.send_signal(signal.SIGINT)
            try:
                submit.wait(60)
            finally:
                submit.kill()
        return lines + rest.result()


@pytest.mark.timeout(300)
def test_each_call_gives_one_versions_grades_and_none_is_paid_for_twice(team):
    team.write("essays.csv", (f"essay-{n}" for n in range(ITEMS)))
    team.write("more.csv", (f"more-{n}" for n in range(100)))
    team.write("few.csv", (f"essay-{n}" for n in range(5)))
    job = "marks", "--handler=mark", "--aggregate=Stats", f"--fanout={FANOUT}", "--deadline=5"
    team.run("-m", "tallyhouse", "job", "create", *job)

    team.deploy("r1")
    printed = roll_out_in_the_middle(team)
    assert grades(printed) == {("r1", 1)} and 1500 <= len(printed) < ITEMS
    assert team.submit("essays.csv") == ("r2", ITEMS, 0)

    team.deploy("broken")
    assert team.submit("essays.csv") == ("r2", 0, ITEMS)
    assert team.submit("more.csv") == ("r2", 100, 0)
    team.retire("r2")
    assert "5 short" in team.run(*submit_command("few.csv"), status=3).stderr

    team.deploy("r1")
    version, new, reused = team.submit("essays.csv")
    assert (version, new + reused) == ("r1", ITEMS) and reused >= len(printed)
    team.retire("r1")
    team.deploy("r2")
    assert team.submit("essays.csv") == ("r2", 0, ITEMS)

    export = team.run("-m", "tallyhouse", "job", "export", "marks", "--no-contributors").stdout
    seals = [json.loads(line) for line in export.splitlines()]
    for version, count in ("r1", ITEMS), ("r2", ITEMS + 100):
        theirs = [seal for seal in seals if seal["version"] == version]
        graded = Counter(seal["key"] for seal in theirs if seal["status"] != "short")
        assert len(graded) == graded.total() == count
        calls = Counter((team.folder / f"calls-{version}").read_text().split())
        cut_short = {seal["key"] for seal in theirs if seal["fresh"] < FANOUT}
        assert {calls[key] for key in graded.keys() - cut_short} == {FANOUT}
