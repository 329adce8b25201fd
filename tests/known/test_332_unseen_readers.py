import pytest

from tallyhouse.wire import worker as wire
from tests.known.symptom import known, shows
from tests.worker.test_sharing import isolated


@pytest.mark.slow
@known("a queue whose reader cannot be seen to wait on it looks like one for the process's own use")
@pytest.mark.parametrize("kind", ["SimpleQueue", "Queue"])
def test_an_item_for_the_workers_thread_arrives_or_is_refused(gateway, profile, kind):
    setup = f"""
import queue, threading
items = queue.{kind}()
def read():
    while "{kind}" == "Queue" and items.empty():
        time.sleep(0.01)
    print(items.get(), flush=True)
threading.Thread(target=read, daemon=True).start()
"""
    with isolated(profile, setup, "items.put('arrived') or time.sleep(0.2)") as process:
        gateway.accept()
        code, _ = gateway.ask(1)
        process.terminate()
        shows(code != wire.ERROR and "arrived" not in process.communicate(timeout=10)[0])
