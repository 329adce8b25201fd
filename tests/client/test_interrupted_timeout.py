"""Ctrl-C in `submit --timeout` closes its map, and then withdraws its inputs."""

import asyncio

import pytest

import tallyhouse as th
from tallyhouse.client.sync import Run


@pytest.mark.slow
def test_its_started_rounds_finish(crew):
    crew.hire(lambda task, number: asyncio.sleep(task.input, 1), 1, slots=2)
    run = Run(crew.job(th.Sum(), fanout=1, deadline=60), ["slow", "quick"], lambda: None)
    run.submit(0).result(30)
    answers = run.map({"slow": 7, "quick": 0}, ordered=False, timeout=6)
    assert next(answers).key == "quick"
    answers.close()
    run.withdraw()
    assert run.seal(key="slow", timeout=60).status == "complete"
