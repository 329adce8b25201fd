"""Workers die in the middle of their uploads, and nodes as well. Every receipt's value can still be read."""

import contextlib
import random

import pytest

import tallyhouse as th
from tests.operations.helpers import job_of
from tests.transfers.rig import MB, digest, noise
from tests.worker.hosts import eventually, program_of

pytestmark = pytest.mark.slow


def make(task):
    task.save(noise(task.key, MB))
    is_resumed_right = task.saved == noise(task.key, MB)
    return digest(task.input).encode() + bytes([is_resumed_right]) + noise(f"{task.key} {task.seat}", 8 * MB)


def worker_of(profile):
    worker = th.Worker(profile, slots=2)
    worker.handler("h")(make)
    return worker


@pytest.mark.timeout(400)
def test_no_receipt_names_a_value_that_cannot_be_read(cluster, cache):
    draw, inputs = random.Random(1), {f"k{n}": noise(n, 2 * MB) for n in range(24)}
    with contextlib.ExitStack() as stack, th.connect(timeout=120) as client:

        def hire():
            return stack.enter_context(program_of(worker_of, cluster.profile("worker")))

        def uploads():
            return {path for path in cache.glob("spool/*") if path.suffix != ".lock"}

        workers = [hire() for _ in range(4)]
        job = job_of(client, "j", 2, aggregate=th.Collect(), quorum=1, deadline=200, attempts=16)
        client.wait_for_workers(4, timeout=120)
        for count, seal in enumerate(job.map(inputs, window=4)):
            assert seal.status == "complete", seal.explain()
            for each in seal.load():
                made = noise(f"{seal.key} {each.seat}", 8 * MB)
                assert each.item == digest(inputs[seal.key]).encode() + b"\1" + made
            if count in (2, 8, 14):
                job.submit(b"", key=f"more{count}")
                with contextlib.suppress(AssertionError):  # all may have gone already
                    eventually(lambda before=uploads(): uploads() - before, 2)  # noqa: B008
                workers.pop(draw.randrange(4)).kill()
                workers.append(hire())
                cluster.restart(cluster.names[count // 6])
