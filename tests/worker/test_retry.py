"""`Retry` and `task.key`, in every kind of handler."""

import json
import sys
import time

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.transfers.store import StoreDown
from tallyhouse.wire import worker as wire
from tallyhouse.wire.objects import OUTAGE
from tests.worker.hosts import job_for, program_of, serving
from tests.worker.scripted import outcomes, tasks

KINDS = ["async", "plain", "isolated", "command"]
PROGRAM = """
import json, sys, time
for line in sys.stdin:
    task = json.loads(line)
    order = task["input"]
    with open(order["runs"], "a+") as runs:
        print(time.monotonic(), file=runs)
        runs.seek(0)
        early = len(runs.readlines()) <= order["failures"]
    reply = {"retry": order["after"], "error": "429"} if early else {"value": task["key"]}
    print(json.dumps(reply), flush=True)
"""


def limited(task):
    order = task.input
    with open(order.pop("runs"), "a+") as runs:  # a second run must not see this change
        print(time.monotonic(), file=runs)
        runs.seek(0)
        if len(runs.readlines()) <= order["failures"]:
            raise th.Retry("429", after=order["after"])
    return task.key


async def limited_async(task):
    return limited(task)


def worker_of(profile, kind, **options):
    worker = th.Worker(profile, **options)
    if kind == "command":
        worker.command("h", [sys.executable, "-c", PROGRAM])
    else:
        worker.handler("h", isolate=kind == "isolated")(limited_async if kind == "async" else limited)
    return worker


@pytest.mark.parametrize("kind", KINDS)
def test_a_task_runs_again_while_the_deadline_allows(cluster, client, tmp_path, kind):
    def ask(key, **order):
        seal = job.submit({"runs": str(tmp_path / str(key)), **order}, key=key).result(20)
        return seal, list(map(json.loads, (tmp_path / str(key)).read_text().split()))

    with program_of(worker_of, cluster.profile("worker"), kind):
        job = job_for(client, 1, aggregate=th.Collect(), deadline=4)
        seal, runs = ask(None, failures=2, after=0.2)
        assert (seal.status, seal.value[0].item, len(runs)) == ("complete", None, 3)
        assert min(runs[1] - runs[0], runs[2] - runs[1]) > 0.19
        seal, runs = ask("hopeless", failures=1, after=5)
        assert (seal.record.failures, len(runs)) == ({"handler_error": 1}, 1)
        assert seal.record.errors[0].endswith("429\nThe deadline left no time for a retry after 5 s.")


def test_a_drain_does_not_wait_for_a_retry_that_comes_after_it(gateway, tmp_path):
    worker = worker_of(gateway.profile, "plain", grace=100)
    with serving(worker):
        gateway.accept()
        order = {"runs": str(tmp_path / "runs"), "failures": 1, "after": 200}
        gateway.send(tasks(1, input=order, remaining_ms=300_000, expires_ms=300_000))
        assert gateway.row()[:2] == (1, wire.RETRYING)
        worker.drain()
        assert gateway.row() == (1, wire.RELEASED, 0)


@pytest.mark.parametrize(
    "make", [lambda: th.Retry(2), lambda: th.Retry(after=-1), lambda: th.Retry(after="nan")]
)
def test_a_bad_wait_is_refused(make):
    with pytest.raises(th.Invalid):
        make()


@pytest.mark.parametrize("kind", KINDS)
def test_a_task_has_its_rounds_key(cluster, client, tmp_path, kind):
    order = {"runs": str(tmp_path / "runs"), "failures": 0, "after": 0}
    with program_of(worker_of, cluster.profile("worker"), kind):
        job = job_for(client, 1, aggregate=th.Collect(), deadline=10)
        keys = ["essay 7", None, "é" * limits.NAME_CHARS]
        assert [job.submit(order, key=key).result(20).value[0].item for key in keys] == keys


def misses_the_store(task):
    raise StoreDown(f"{OUTAGE}: 503")


def test_a_task_that_misses_the_store_with_no_time_to_try_again_keeps_its_seat(gateway):
    worker = th.Worker(gateway.profile, grace=100)
    worker.handler("h")(misses_the_store)
    with serving(worker):
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=500, expires_ms=300_000))
        _, kind, text = gateway.row()
        assert kind == wire.RETRYING and OUTAGE.encode() in text
        worker.drain()
        assert gateway.row() == (1, wire.RELEASED, 0)


def test_such_a_task_ends_once_no_round_could_take_its_result(gateway):
    worker = th.Worker(gateway.profile)
    worker.handler("h")(misses_the_store)
    with serving(worker):
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=100, expires_ms=100))
        assert gateway.row_after_retries()[1] in (wire.ERROR, wire.RELEASED)
        gateway.send(outcomes(1, 1))
