"""Which threads a handler runs on, and which of its calls on other threads keep its slot."""

import asyncio
import threading
from contextlib import suppress

import pytest

from tallyhouse import values
from tests.worker.hosts import eventually, serving
from tests.worker.test_worker import worker_of


@pytest.mark.parametrize("slots", [1, 32])
def test_tasks_that_come_one_at_a_time_run_on_one_thread(gateway, slots):
    with serving(worker_of(gateway, lambda task: threading.get_native_id(), slots=slots)):
        gateway.accept()
        assert len({gateway.ask(origin) for origin in range(1, 21)}) == 1


async def in_a_loop(block):
    while await asyncio.to_thread(block) is None:
        pass


async def gathering(block):
    await asyncio.gather(asyncio.to_thread(block))


async def start_a_task(block):
    return asyncio.create_task(in_a_loop(block))


async def start_a_task_that_gathers(block):
    return asyncio.create_task(gathering(block))


async def start_a_task_from_another(block):
    return await asyncio.gather(start_a_task(block))


async def start_a_task_with_a_callback(block):
    (task := asyncio.create_task(in_a_loop(block))).add_done_callback(lambda _: None)
    return task


async def start_a_call(block):
    return asyncio.get_running_loop().run_in_executor(None, block)


async def gather_and_go_on(block):
    return asyncio.gather(in_a_loop(block), in_a_loop(block))


async def shield_and_go_on(block):
    return asyncio.shield(in_a_loop(block))


async def wait_in_the_background(block):
    return asyncio.create_task(asyncio.wait([await start_a_task(block)]))


async def gather_twice_until_an_error(block):
    with suppress(TimeoutError):
        await asyncio.gather(asyncio.gather(in_a_loop(block)), asyncio.wait_for(asyncio.Event().wait(), 0.01))


async def wait_a_while(block):
    return await asyncio.wait([await start_a_task(block)], timeout=0.01)


async def wait_a_while_for_a_call(block):
    return await asyncio.wait([await start_a_call(block)], timeout=0.01)


async def shield_a_task(block):
    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.shield(gathering(block)), 0.01)


def handler_that(begin, free):
    entered, kept = threading.Event(), []

    def block():
        entered.set()
        return free.wait(20)

    async def handler(task):
        if not kept:
            kept.append(await begin(block))
        while not entered.is_set():
            await asyncio.sleep(0.01)
        return 1

    return handler


@pytest.mark.parametrize(
    "begin",
    [
        start_a_task,
        start_a_task_that_gathers,
        start_a_task_from_another,
        start_a_task_with_a_callback,
        start_a_call,
        gather_and_go_on,
        shield_and_go_on,
        wait_in_the_background,
    ],
)
def test_what_a_handler_leaves_in_the_background_takes_no_slot(gateway, begin):
    free = threading.Event()
    with serving(worker_of(gateway, handler_that(begin, free), slots=1)):
        try:
            gateway.accept()
            assert gateway.ask(1) == (values.INT, 1)
            assert gateway.frame()[1] == 1
            assert gateway.ask(2) == (values.INT, 1)
        finally:
            free.set()


@pytest.mark.parametrize(
    "begin", [wait_a_while, wait_a_while_for_a_call, shield_a_task, gather_twice_until_an_error]
)
def test_a_call_that_a_handler_has_stopped_waiting_for_keeps_its_slot(gateway, begin):
    free = threading.Event()
    with serving(worker_of(gateway, handler_that(begin, free), slots=1)):
        try:
            gateway.accept()
            assert gateway.ask(1) == (values.INT, 1)
            assert [gateway.frame()[1] for _ in range(2)] == [0, 0]
        finally:
            free.set()
        eventually(lambda: gateway.frame()[1] == 1)
