"""This has a cluster to itself, since workers that leave soon after a freeze get a longer grace."""

import asyncio
import contextlib
import os
import signal

import tallyhouse as th
from tests.client.test_explanations import exported
from tests.worker.hosts import eventually


def test_seats_that_the_cluster_could_not_judge_do_not_blame_the_handler(shared, crew):
    started = []
    crew.hire(lambda task, number: started.append(number) or asyncio.sleep(60), 4)
    job = crew.job(th.Sum(), fanout=4, deadline=2)
    asked = job.submit(0)
    eventually(lambda: len(started) == 4)
    gateways = [shared.pids(name)["gateway-0"] for name in shared.names]
    with contextlib.ExitStack() as thaw:
        for pid in gateways:
            os.kill(pid, signal.SIGSTOP)
            thaw.callback(os.kill, pid, signal.SIGCONT)
        told = asked.result(20).explain()
    assert (told.running, told.waiting, told.unknown) == (0, 0, 4)
    assert "4 seats unknown" in told.causes[0] and "handler" not in " ".join(told.causes)
    assert exported(shared, job)["unknown"] == 4
