"""An outage among a run's last inputs fails too few rounds in a row to slow the job."""

import asyncio
import subprocess
import time
from collections import Counter

import pytest

import tallyhouse as th

pytestmark = pytest.mark.slow


def through_an_outage(crew, error, rows=16, lasting_s=0.0):
    """The statuses, and each row's asks. The provider goes down while the odd rows are running."""
    asks, began = Counter(), []

    async def grade(task, number):
        asks[task.input] += 1
        if task.input % 2:
            while len(asks) < rows:
                await asyncio.sleep(0.02)
            await asyncio.sleep(0.2)
            began.append(time.monotonic())
            if asks[task.input] == 1 or time.monotonic() < began[0] + lasting_s:
                raise error  # this line's connection and timeout are no part of the error
        return 1

    crew.hire(grade, 1, slots=rows)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=20)
    return [seal.status for seal in job.map({str(n): n for n in range(rows)})], asks


@pytest.mark.parametrize(
    ("error", "rows", "lasting_s"),
    [(ConnectionError("no route"), 16, 0), (RuntimeError("Error code: 503"), 4, 2)],
)
def test_the_rows_that_it_failed_are_asked_again(crew, error, rows, lasting_s):
    statuses, asks = through_an_outage(crew, error, rows, lasting_s)
    assert statuses == ["complete"] * rows and asks == {n: 1 + n % 2 for n in range(rows)}


def test_one_that_does_not_end_costs_two_more_asks(crew):
    statuses, asks = through_an_outage(crew, ConnectionError(), 8, lasting_s=1000)
    assert statuses == ["complete", "short"] * 4 and asks.total() == 10


@pytest.mark.parametrize(
    "error", [ValueError("expected 500 connected"), subprocess.TimeoutExpired("a.py", 1)]
)
def test_bad_rows_are_asked_once(crew, error):
    statuses, asks = through_an_outage(crew, error, 4)
    assert statuses == ["complete", "short"] * 2 and set(asks.values()) == {1}
