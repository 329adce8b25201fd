import asyncio
import threading

import pytest

import tallyhouse as th
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("an outage that fails no six rounds in a row looks like bad rows")
def test_the_last_rows_that_an_outage_ends_among_quicker_ones_are_asked_again(crew):
    asked, is_down = set(), threading.Event()

    async def grade(task, number):
        if task.input not in asked:
            asked.add(task.input)
            if len(asked) == 16:
                is_down.set()
            while task.input % 2:
                await asyncio.sleep(0.2)
                if is_down.is_set():
                    raise ConnectionError("the provider is down")
        return 1

    crew.hire(grade, 1, slots=16)
    job = crew.job(th.Sum(), fanout=1, attempts=1, deadline=20)
    statuses = [seal.status for seal in job.map({str(n): n for n in range(16)})]
    shows(statuses == ["complete", "short"] * 8)
    assert statuses == ["complete"] * 16
