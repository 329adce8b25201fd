"""States at the limits are backed up, restored, snapshotted and replayed."""

import hashlib
import itertools
import time
import tracemalloc
from random import Random

import tallyhouse as th
from tallyhouse.backup import file, take
from tallyhouse.backup.restore import survey
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.backup import ExportInputs, ReadIndex
from tests.operations.helpers import fleet, job_of, restored

WAIT_S = 60


def large(number):
    return Random(number).randbytes(1_000_000)


def checksum(data):
    return int.from_bytes(hashlib.sha256(data).digest()[:4])


async def check(task):
    return checksum(task.input)


def test_capturing_a_snapshot_copies_no_input():
    machine, spec = Machine(), JobSpec(handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
    queue = [Queued(large(number), None, b"r%d" % number) for number in range(9)]
    machine.jobs[1] = Job(1, "queued", spec, spec, "running", large(9), 0.0, queue)
    machine.jobs[2] = Job(2, "empty", spec, spec, "running", None, 0.0)
    tracemalloc.start()
    try:
        finish = snapshot.capture(machine)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 100_000
    assert snapshot.restore(finish()).jobs == machine.jobs


def test_inputs_are_backed_up_in_small_pages_while_rounds_seal_and_more_come(cluster, tmp_path):
    submitted = itertools.count(1)

    def submit():
        number = next(submitted)
        job.submit(large(number), key=str(number))

    def ask(call, reply):
        if isinstance(call, ExportInputs) and call.after:  # a driver that outruns the backup
            for _ in range(3):
                submit()
        if isinstance(call, ReadIndex) and job.info().submitted > 6:
            with fleet(cluster.profile("worker"), 1, handler=check):
                job.seal(1, timeout=WAIT_S)
        return client.call(call, reply)

    with th.connect() as client:
        job = job_of(client, "large", 1, deadline=600, every=600)
        job.pause()
        for _ in range(6):
            submit()
        job.resume(start_at=time.time())
        file.write(tmp_path / "backup", take.parts(ask))
        assert job.info().submitted > 6
    ((_, kept),) = survey(tmp_path / "backup").jobs
    assert (kept.sealed, len(kept.queue), len(kept.labels)) == (1, 5, 5)
    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new:
        new.start()
        with fleet(new.profile("worker"), 1, handler=check), th.connect(new.profile()) as client:
            job = client.job("large")
            job.update(every=None)
            assert job.submit(large(7), key="7").round == 7
            for number in range(1, 8):
                seal = job.seal(number, timeout=WAIT_S)
                assert (seal.key, seal.value) == (str(number), checksum(large(number)))
