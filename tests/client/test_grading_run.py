"""A grading team's bad day, with an installed package and only what the grading guide shows.

Run it with `-s` to see its figures.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from importlib.metadata import distributions

import pytest

from tests.client.test_manual import ROOT, blocks
from tests.worker.hosts import eventually

ITEMS, POISON, JUDGES, OUTAGE_S = 3000, "item-1700", 8, 15
AGGREGATE = '{"score": Stats(lo=0, hi=10), "verdict": Vote(["pass", "fail"])}'
MODEL = """
    import os, time
    time.sleep(0.1 + task.seed % 100 / 250)
    if words == ["poison"]:
        os._exit(137)
"""


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    """The `bin` of an environment outside the checkout, with the package installed from a copy."""
    folder = tmp_path_factory.mktemp("installed")
    source = folder / "source"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for name in "pyproject.toml", "README.md":
        shutil.copy(ROOT / name, source)
    subprocess.run([sys.executable, "-m", "venv", folder / "venv"], check=True)
    programs = folder / "venv" / "bin"
    # The versions that this Python runs. Those of requirements.txt may have no wheels for it.
    versions = folder / "versions.txt"
    versions.write_text("".join(f"{each.name}=={each.version}\n" for each in distributions()))
    subprocess.run([programs / "pip", "install", "-q", "-c", versions, source], check=True)
    shutil.rmtree(source)
    return programs


class Judges:
    """The guide's judge, in processes that are started again when they die, as an orchestrator would."""

    def __init__(self, programs, folder, version):
        code = blocks("docs/guide-grading.md", "python")[0].replace("rubric-1", version)
        script = folder / f"{version}.py"
        script.write_text(code.replace("\n    if not words:", MODEL + "    if not words:"))
        self.deaths = 0
        self._command = [programs / "python", script]
        self._processes = [subprocess.Popen(self._command) for _ in range(JUDGES)]
        self._lost = threading.Event()
        self._keeper = threading.Thread(target=self._keep)
        self._keeper.start()

    def _keep(self):
        while not self._lost.wait(0.5):
            for index, process in enumerate(self._processes):
                if process.poll() is not None:
                    self.deaths += 1
                    self._processes[index] = subprocess.Popen(self._command)

    def close(self):
        self._lost.set()
        self._keeper.join()
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()


class Team:
    def __init__(self, programs, folder, cleanup):
        self._programs, self._folder, self._cleanup = programs, folder, cleanup

    def start(self, *arguments, output="output"):
        command = [self._programs / "tallyhouse", *arguments]
        with (self._folder / output).open("w") as out, (self._folder / f"{output}.err").open("w") as err:
            process = subprocess.Popen(command, cwd=self._folder, stdout=out, stderr=err)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.terminate)
        return process

    def run(self, *arguments):
        assert self.start(*arguments).wait(60) == 0, self.read("output.err")
        return self.read("output")

    def read(self, name):
        return (self._folder / name).read_text()

    def hire(self, version):
        return self._cleanup.enter_context(contextlib.closing(Judges(self._programs, self._folder, version)))

    def submit(self):
        return self.start("submit", "marks", "essays.json", "--key", "id", "--json", output="marks")

    def wait_for_marks(self, count):
        eventually(lambda: self.read("marks").count("\n") >= count, timeout=120)

    def finish(self, driver, version):
        """Every item but the poison has a complete grade of that version. Returns the panels by size."""
        assert driver.wait(400) == 3
        marks = [json.loads(line) for line in self.read("marks").splitlines()]
        assert [mark["key"] for mark in marks] == [f"item-{number}" for number in range(ITEMS)]
        graded = [mark for mark in marks if mark["key"] != POISON]
        assert Counter((mark["status"], mark["version"]) for mark in graded) == {
            ("complete", version): ITEMS - 1
        }
        for mark in graded:
            words = int(mark["key"].removeprefix("item-")) % 9 + 1
            assert words <= mark["value"]["score"]["mean"] <= words + 1
        assert f"Short: '{POISON}'." in self.read("marks.err")
        return Counter(mark["fresh"] for mark in graded)

    def rounds(self):
        return json.loads(self.run("job", "show", "marks", "--json"))["sealed"]


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.xdist_group("grading-run")  # so the package is installed once
@pytest.mark.parametrize("floor", [0.5, 1], ids=["default floor", "whole panels"])
def test_a_file_is_finished_through_an_outage_a_killed_driver_poison_and_a_new_version(
    programs, tmp_path, floor
):
    essays = {f"item-{number}": "word " * (number % 9 + 1) for number in range(ITEMS)} | {POISON: "poison"}
    records = [{"id": key, "text": text} for key, text in essays.items()]
    (tmp_path / "essays.json").write_text(json.dumps(records, indent=2))
    with contextlib.ExitStack() as cleanup:
        team = Team(programs, tmp_path, cleanup)
        team.start("up", output="up")
        eventually(lambda: "are up" in team.read("up"), timeout=60)
        settings = f"--handler mark --version rubric-1 --needs judge --fanout 5 --deadline 5 --floor {floor}"
        if floor < 1:  # or a thin panel whose judges died in its last 3 s would rightly be partial
            settings += " --patience 0.75"
        team.run("job", "create", "marks", "--aggregate", AGGREGATE, *settings.split())
        judges, began = team.hire("rubric-1"), time.monotonic()

        driver = team.submit()
        team.wait_for_marks(400)
        driver.kill()
        driver.wait()
        driver = team.submit()
        team.wait_for_marks(1000)
        judges.close()
        time.sleep(OUTAGE_S)
        assert "is waiting: its floor needs" in team.read("marks.err")
        judges = team.hire("rubric-1")
        first = team.finish(driver, "rubric-1")
        rounds, took_s = team.rounds(), time.monotonic() - began
        print(f"\nrubric-1: {took_s:.0f} s, {rounds} rounds, panels {dict(first)}, {judges.deaths} deaths")

        judges, began = team.hire("rubric-2"), time.monotonic()
        team.run("job", "update", "marks", "--version", "rubric-2")
        second = team.finish(team.submit(), "rubric-2")
        rounds, took_s = team.rounds() - rounds, time.monotonic() - began
        print(f"rubric-2: {took_s:.0f} s, {rounds} rounds, panels {dict(second)}, {judges.deaths} deaths")
        assert "The workers that took this input" in team.run("explain", "marks", "--key", POISON)
        assert min(*first, *second) >= 5 * floor
        exported = map(json.loads, team.run("job", "export", "marks", "--no-contributors").splitlines())
        grades = Counter((seal["key"], seal["version"]) for seal in exported if seal["status"] == "complete")
        assert len(grades) == 2 * (ITEMS - 1) and set(grades.values()) == {1}
