import re

import pytest

from tests.client.test_examples import run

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
