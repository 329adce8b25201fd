import asyncio
import threading

from tallyhouse import values
from tests.known.symptom import known, shows
from tests.worker.hosts import serving
from tests.worker.test_worker import worker_of


@known("a lasting task that a handler has waited on looks like one that it abandoned")
def test_a_lasting_task_that_a_handler_once_waited_on_takes_no_slot(gateway):
    uploaders, is_up, over = [], threading.Event(), threading.Event()

    async def upload():
        while not await asyncio.to_thread(lambda: is_up.set() or over.wait(20)):
            pass

    async def handler(task):
        uploaders.append(asyncio.create_task(upload()))
        await asyncio.wait(uploaders, timeout=0.01)  # to see that it starts well
        while not is_up.is_set():
            await asyncio.sleep(0.01)
        return 1

    with serving(worker_of(gateway, handler, slots=1)):
        try:
            gateway.accept()
            assert gateway.ask(1) == (values.INT, 1)
            freed = [gateway.frame()[1] for _ in range(3)]
        finally:
            over.set()
    shows(not any(freed))
