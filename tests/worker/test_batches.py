import asyncio
import contextlib
import threading
import time

import pytest

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tests.client.conftest import client  # noqa: F401
from tests.worker.hosts import eventually, serving

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """One node has no election, which may lose a seat that has only one attempt."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), nodes=1, shards=2, gateways=1) as cluster:
        yield cluster


@pytest.fixture
def hire(shared, client, request):  # noqa: F811
    """Serves a handler, and gives its job."""

    def hire(handler, batch=8, wait=0.05, **settings):
        name, worker = request.node.name, th.Worker(shared.profile("worker"), grace=60)
        worker.handler(name, batch=batch, batch_wait=wait)(handler)
        stack.enter_context(serving(worker))
        client.wait_for_workers(1, handler=name, timeout=30)
        hire.worker = worker
        return client.job(name, handler=name, aggregate=th.Sum(), fanout=1, deadline=60, **settings)

    with contextlib.ExitStack() as stack:
        yield hire


def as_async(handler):
    async def handle(tasks):
        return handler(tasks)

    return handle


@pytest.mark.parametrize("kind", [lambda plain: plain, as_async], ids=["plain", "async"])
def test_ten_bad_rows_in_a_thousand_fail_only_themselves(hire, kind):
    sizes = []

    def score(tasks):
        sizes.append(len(tasks))
        numbers = [task.input.pop() for task in tasks]  # which a second call must not see
        if bad := [number for number in numbers if number % 100 == 50]:
            raise ValueError(f"bad {bad} of {len(tasks)}")
        return numbers

    job = hire(kind(score), attempts=1)
    seals = list(job.map({str(number): [number] for number in range(1000)}, retry=False))
    for number, seal in enumerate(seals):
        if number % 100 == 50:
            [error] = seal.record.errors
            assert error.count("bad [") == 1 and error.endswith(f"bad [{number}] of 1")
        else:
            assert seal.value == number
    assert max(sizes) == 8 and len(sizes) < 500 and not job.info().blocked


def test_each_task_has_its_own_abstention_retry_and_spend(hire):
    calls = []

    def score(tasks):
        calls.append(sorted(task.input for task in tasks))
        if len(calls) == 1:
            raise th.Retry(after=0.01)
        for task in tasks:
            task.spend(tokens=task.input)
        return [th.Abstain("not mine") if task.input == 2 else task.input for task in tasks]

    job = hire(score, batch=3, wait=30, attempts=1)
    first, second, third = (each.result(30) for each in [job.submit(number) for number in (1, 2, 3)])
    assert (first.value, second.record.failures, third.value) == (1, {"abstained": 1}, 3)
    assert calls == [[1, 2, 3]] * 2
    eventually(lambda: job.info().spent == {"tokens": 6})


@pytest.mark.parametrize(("returned", "error"), [([], "each task: 1, not 0"), ("a", "a list, not str")])
def test_what_is_not_a_result_for_each_task_is_an_error(hire, returned, error):
    assert error in hire(lambda tasks: returned, attempts=1).submit(0).result(30).record.errors[0]


def test_a_call_outlives_one_cancel_and_ends_with_the_last(hire):
    called, ended, go = [], [], threading.Event()

    async def score(tasks):
        called.append(tasks)
        try:
            while not go.is_set():
                await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            ended.append(tasks)
            raise
        return [7] * len(tasks)

    job = hire(score, batch=2, wait=30)
    pending = {key: job.submit(0, key=key) for key in "ab"}
    eventually(lambda: called)
    pending |= {key: job.submit(0, key=key) for key in "cd"}
    eventually(lambda: len(called) == 2)
    job.cancel(keys=["a", "c", "d"], running=True)
    eventually(lambda: ended == called[1:] and sum(task.cancelled for task in called[0]) == 1)
    go.set()
    assert pending["b"].result(30).value == 7 and len(ended) == 1


def test_a_hung_call_times_out_each_of_its_tasks(hire):
    go = threading.Event()
    job = hire(lambda tasks: go.wait(60) and [1] * len(tasks), batch=2, attempts=1, task_timeout=0.5)
    seals = [each.result(30) for each in [job.submit(number) for number in range(2)]]
    go.set()
    assert all("task_timeout of 0.5 s" in seal.record.errors[0] for seal in seals)


def test_a_drain_finishes_the_call_and_the_tasks_behind_it(hire):
    called, go = [], threading.Event()

    def score(tasks):
        called.append(tasks)
        go.wait(60)
        return [int(task.draining) for task in tasks]

    job = hire(score, batch=2, attempts=1)
    pending = [job.submit(number) for number in range(5)]
    eventually(lambda: called and all(job.progress(each.round).seats.get("running") for each in pending))
    eventually(lambda: len(hire.worker._hub.on_app_loop) == 5)
    hire.worker.drain()
    go.set()
    assert [each.result(30).value for each in pending] == [1] * 5


@pytest.mark.parametrize(
    ("options", "cure"),
    [
        ({"batch": 33}, "as many slots"),
        ({"batch": 0}, "whole number"),
        ({"batch": 2, "batch_wait": -1}, "number of seconds"),
        ({"batch": 2, "isolate": True}, "either batch or isolate"),
    ],
)
def test_bad_settings_are_refused(shared, options, cure):
    with pytest.raises(th.Invalid, match=cure):
        th.Worker(shared.profile("worker")).handler("h", **options)


def test_a_handler_that_sorts_its_list_gives_no_task_anothers_result(hire):
    def score(tasks):
        tasks.sort(key=lambda task: -task.input)
        return [task.input for task in tasks]

    job = hire(score, batch=4, wait=30, attempts=1)
    assert [each.result(30).value for each in [job.submit(number) for number in range(4)]] == [0, 1, 2, 3]


@pytest.mark.parametrize("kind", ["plain", "async"])
def test_a_timeout_leaves_out_other_tasks_calls_and_those_that_were_split(hire, kind):
    def results(tasks):
        return [1 / (task.input != 0) for task in tasks]

    def plain(tasks):
        time.sleep(0.5)
        return results(tasks)

    async def overlapping(tasks):
        await asyncio.sleep(0.5)
        return results(tasks)

    job = hire(plain if kind == "plain" else overlapping, batch=16, wait=1, attempts=1, task_timeout=2)
    bad, *good = job.map({str(number): number for number in range(32)}, retry=False, window=32)
    assert "ZeroDivisionError" in bad.record.errors[0]
    assert [seal.record.errors for seal in good if seal.status != "complete"] == []


def test_a_half_that_hangs_holds_up_no_other_async_call(hire):
    async def score(tasks):
        if len(tasks) == 2:
            raise ValueError("too many")
        order.append(tasks[0].input)
        try:
            await asyncio.sleep(60 if len(order) == 1 else 0)
        finally:
            ended.append(tasks[0].input)
        return [7]

    order, ended, job = [], [], hire(score, batch=2, wait=30, attempts=1)
    pending = {key: job.submit(key, key=key) for key in "ab"}
    eventually(lambda: ended)
    job.cancel(keys=order[:1], running=True)
    eventually(lambda: len(ended) == 2)
    assert pending[order[1]].result(30).value == 7


def sorted_in_pieces(tasks):
    tasks.sort(key=lambda task: -task.input)
    return [tasks.pop(0).input for _ in range(len(tasks))]


def popped(tasks):
    return [tasks.pop().input for _ in range(len(tasks))]


@pytest.mark.parametrize("score", [sorted_in_pieces, popped])
def test_emptying_its_list_hides_no_change_of_order(hire, score):
    job = hire(score, batch=4, wait=30, attempts=1)
    assert [each.result(30).value for each in [job.submit(number) for number in range(4)]] == [0, 1, 2, 3]


def test_a_handler_may_pad_its_list(hire):
    sizes = []

    def score(tasks):
        sizes.append(count := len(tasks))
        tasks += [tasks[-1]] * (8 - count)
        return [task.input for task in tasks][:count]

    job = hire(score, batch=3, wait=30, attempts=1)
    assert [each.result(30).value for each in [job.submit(number) for number in range(3)]] == [0, 1, 2]
    assert sizes == [3]


def test_a_drain_waits_for_no_more_tasks(hire):
    job = hire(lambda tasks: [1] * len(tasks), batch=4, wait=600, attempts=1)
    pending = job.submit(0)
    eventually(lambda: hire.worker._hub.on_app_loop)
    hire.worker.drain()
    assert pending.result(30).value == 1


def test_a_hung_plain_call_keeps_the_slots_of_the_tasks_that_end_behind_it(hire, client):  # noqa: F811
    def free():
        return client.capacity(handler=job.spec.handler).free

    go = threading.Event()
    job = hire(lambda tasks: go.wait(60) and [1] * len(tasks), batch=2, attempts=1, task_timeout=0.2)
    slots = hire.worker.slots
    for number in range(3):
        assert job.submit(number).result(30).status == "short"
    eventually(lambda: free() == slots - 3, 30)
    go.set()
    eventually(lambda: free() == slots, 30)


def test_a_call_is_not_split_past_its_jobs_budget(hire):
    sizes, called, go = [], threading.Event(), threading.Event()

    def score(tasks):
        sizes.append(len(tasks))
        for task in tasks:
            task.spend(usd=1)
        if len(sizes) == 1:
            called.set()
            go.wait(60)
            raise ValueError("an unparsable reply")
        return [1] * len(tasks)

    job = hire(score, batch=4, wait=600, attempts=1)
    pending = [job.submit(number) for number in range(4)]
    assert called.wait(30)
    job.update(budget={"usd": 4})
    go.set()
    eventually(lambda: len(sizes) > 1 or not hire.worker._hub.on_app_loop, 30)
    assert sizes == [4]
    job.update(budget={"usd": 100})
    assert [each.result(30).value for each in pending] == [1] * 4
