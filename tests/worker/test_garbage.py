"""A task that has ended is freed at once. To leave that to the collector took 40% of a busy worker's CPU."""

import gc
import weakref

import pytest

from tallyhouse.worker.offshoots import thread_calls
from tallyhouse.worker.task import Task
from tests.worker.hosts import eventually, serving
from tests.worker.test_worker import worker_of

TASKS = 50


@pytest.fixture
def no_collector():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


def tasks_alive():
    return sum(type(each) is Task for each in gc.get_objects())


@pytest.mark.parametrize("kind", ["plain", "async", "decorated"])
def test_no_task_waits_for_the_collector(gateway, no_collector, kind):
    contexts = weakref.WeakValueDictionary()

    async def answer(task):
        contexts[task.round] = thread_calls.get()
        return 1

    handler = {"plain": lambda task: 1, "async": answer, "decorated": lambda task: answer(task)}[kind]
    with serving(worker_of(gateway, handler)):
        gateway.accept()
        before = tasks_alive()
        for origin in range(1, TASKS + 1):
            gateway.ask(origin)
        eventually(lambda: tasks_alive() - before <= 2 and len(contexts) <= 2)
