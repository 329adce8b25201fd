import re
import subprocess
import sys

import pytest

import tallyhouse as th
from tests.client.conftest import client, crew, shared  # noqa: F401
from tests.client.test_examples import EXAMPLES, run

pytestmark = pytest.mark.slow


def test_each_training_step_has_its_rewards_in_time_but_for_the_one_that_hangs():
    steps = re.findall(r"step \d: (\d+) of 128 rewards in ([\d.]+) s", run("rl_rewards.py"))
    assert [int(count) for count, _ in steps] == [127, 127]
    assert all(float(seconds) < 6 for _, seconds in steps)


def test_a_long_task_outlives_a_drain_and_a_kill():
    out = run("long_task.py")
    first, second, third = map(int, re.findall(r"attempt \d starts at step (\d+)", out))
    assert first == 0 and second >= 10 and third >= 30
    assert 60 <= int(re.search(r"60 steps done and (\d+) paid for, in 3 attempts", out)[1]) <= 71


def test_judges_behind_an_endpoint_score_an_eval_and_their_spend_is_the_bill():
    out = run("openai_judges.py")
    first, again = re.findall(r"accuracy 0.75.* in (\d+) calls", out)
    assert first == again and 80 <= int(first) <= 160
    spent, billed = re.search(r"spent (\d+) tokens, and was billed (\d+)", out).groups()
    assert spent == billed
    assert "and its budget is 100\n" in out and out.endswith("'answer': '5'} is yes\n")


def test_the_scorer_takes_any_answer_and_reports_a_tie_as_half(shared, client, crew):  # noqa: F811
    crew.hire(lambda task, _: "no" if task.input["question"] == "tie" and task.seat % 2 else "yes", 4)
    client.job("judges", **crew.definition(th.Vote(["yes", "no"]), fanout=4, deadline=30))
    answers = {"lines": "Let me think.\nIt is 4.", "long": "x" * 300, "a": "b c", "tie": "4"}
    program = f"import openai_judges; print(openai_judges.evaluate({str(shared.profile())!r}, {answers!r}))"
    done = subprocess.run([sys.executable, "-c", program], cwd=EXAMPLES, capture_output=True, text=True)
    assert done.stdout.split()[-1:] == ["0.875"], done.stderr
