import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

EXAMPLES = Path(__file__).parents[2] / "examples"


def run(name):
    done = subprocess.run([sys.executable, EXAMPLES / name], capture_output=True, text=True, timeout=100)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_essays_are_graded_and_the_blank_one_is_explained():
    out = run("grade_essays.py")
    assert re.findall(r"^(\w+): (pass|fail|no grade)", out, re.M) == [
        ("tides", "pass"),
        ("cats", "fail"),
        ("bridges", "pass"),
        ("blank", "no grade"),
    ]
    assert "20 abstained" in out


def test_best_of_n_reaches_its_target():
    assert run("best_of_n.py").endswith("best: counted once\n")


def test_the_mixture_of_agents_keeps_every_fact_and_no_rumour():
    answers = run("mixture_of_agents.py").splitlines()
    assert answers[0] == "tides: the moon pulls the sea; the sun adds to them; there are two a day"
    assert [answer.count(";") for answer in answers] == [2, 2, 2]


def test_averaging_converges_through_a_death_wave():
    before, after = run("average_vectors.py").split("killing 20 workers")
    assert float(re.findall(r"error ([\d.]+)", before)[-1]) > 0.05
    assert float(re.findall(r"error ([\d.]+)", after)[-1]) <= 0.02
    assert after.endswith("converged with 30 workers live\n")


def test_the_autoscaler_grows_from_no_workers_and_ends_with_none():
    out = run("autoscale.py")
    sizes = [int(size) for size in re.findall(r": (\d+) workers", out)]
    assert max(sizes) > 2 * sizes[0] > 0 == sizes[-1]
    assert out.endswith("graded 300 essays\n")
