"""The install for workers and drivers: no C module, and none of the server's libraries."""

import json
import os
import shutil
import subprocess
import sys
import tomllib
from importlib.metadata import distribution
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from packaging.requirements import Requirement

from tallyhouse.aggregates import _exact, exact_rules
from tallyhouse.cli import COMMANDS, SERVER_COMMANDS

pytestmark = pytest.mark.slow

ROOT = Path(__file__).parents[2]
WHOLE, CLIENT = (
    tomllib.loads((folder / "pyproject.toml").read_text())["project"] for folder in (ROOT, ROOT / "client")
)

PROGRAM = """
import asyncio, sys
import tallyhouse as th

async def main():
    workers = [th.Worker(name=f"w{n}") for n in range(12)]
    for worker in workers:
        worker.handler("number")(lambda task: 0.1)
        worker.handler("text")(lambda task: "x" * task.input)
        worker.handler("vector")(lambda task: [0.5] * task.input)
    serving = [asyncio.create_task(worker.serve()) for worker in workers]
    await asyncio.to_thread(drive)
    for task in serving:
        task.cancel()

def drive():
    with th.connect() as client:
        client.wait_for_workers(12, timeout=60)
        def ask(handler, aggregate, input):
            settings = dict(fanout=12, quorum=1, floor=1, deadline=60, keep_values=True)
            job = client.job(handler, handler=handler, aggregate=aggregate, **settings)
            return job.submit(input).result(70)
        seal = ask("number", th.Stats(lo=0, hi=1), 0)
        assert seal.value.mean == 0.1 and len({each.worker for each in seal.contributors()}) == 12
        assert list(ask("vector", th.VectorMean(3), 3).value) == [0.5] * 3
        seal = ask("text", th.Collect(), 900_000)  # a result this large is combined by its reader
        assert len(seal.value) == 12

asyncio.run(main())
"""


def with_requirements(requirements):
    for requirement in map(Requirement, requirements):
        if not requirement.marker or requirement.marker.evaluate({"extra": ""}):
            found = distribution(requirement.name)
            yield found
            yield from with_requirements(found.requires or [])


@pytest.fixture(scope="module")
def python(tmp_path_factory):
    """Runs a Python that sees only the package's Python files and what client/pyproject.toml requires."""
    site = tmp_path_factory.mktemp("site")
    shutil.copytree(ROOT / "src/tallyhouse", site / "tallyhouse", ignore=shutil.ignore_patterns("*.so"))
    for found in with_requirements(CLIENT["dependencies"]):
        for top in {file.parts[0] for file in found.files} - {"..", *os.listdir(site)}:
            (site / top).symlink_to(found.locate_file(top))

    def run(*arguments, status=0):
        command = [sys.executable, "-S", *map(str, arguments)]
        done = subprocess.run(command, cwd=site, capture_output=True, text=True)
        assert done.returncode == status, done.stderr
        return done.stdout + done.stderr

    return run


def test_it_matches_the_whole_package_but_for_the_servers_libraries():
    assert CLIENT["version"] == WHOLE["version"] + "+client"
    for key in "name", "requires-python", "scripts":
        assert CLIENT[key] == WHOLE[key]
    assert CLIENT["optional-dependencies"].items() <= WHOLE["optional-dependencies"].items()
    differing = {Requirement(each).name for each in {*WHOLE["dependencies"]} ^ {*CLIENT["dependencies"]}}
    assert differing == {"aiohttp", "cryptography", "obstore", "prometheus-client", "psutil"}


def test_workers_a_driver_and_their_commands_run(python, cluster, tmp_path):
    python("-c", PROGRAM)
    assert "serving" in python("-m", "tallyhouse", "status")
    for job in "number", "vector", "text":
        (tmp_path / "seals").write_text(python("-m", "tallyhouse", "job", "export", job, "--contributors"))
        assert json.loads((tmp_path / "seals").read_text())["round"] == 1
        python("-m", "tallyhouse", "verify", tmp_path / "seals")


def test_a_servers_command_says_what_to_install(python):
    listed = {
        line.split()[0] for line in python("-m", "tallyhouse", "-h").split("Commands:\n")[1].splitlines()
    }
    assert listed == COMMANDS.keys() - SERVER_COMMANDS
    for command in SERVER_COMMANDS:
        assert "install the whole package" in python("-m", "tallyhouse", command, status=1)


@given(st.lists(st.floats(allow_nan=False, allow_infinity=False)))
def test_python_adds_floats_as_the_c_does(numbers):
    def in_least_units(digits, unit):
        return int.from_bytes(digits, "little", signed=True) << unit - exact_rules.LEAST_EXPONENT

    array = np.array(numbers, np.float64)
    assert in_least_units(*exact_rules.total(array)) == in_least_units(*_exact.total(array))
    around = np.sort(array), np.abs(array).max(initial=1.0), 0.3
    assert in_least_units(*exact_rules.total_squares(*around)) == in_least_units(
        *_exact.total_squares(*around)
    )
    alike = np.repeat(array[:1], 4097)
    assert in_least_units(*_exact.total(alike)) == 4097 * in_least_units(*exact_rules.total(array[:1]))
