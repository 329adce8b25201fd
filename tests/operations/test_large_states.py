"""States at the limits are backed up, restored, snapshotted and replayed."""

import hashlib
import itertools
import shutil
import time
import tracemalloc
from random import Random

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.backup import file, take
from tallyhouse.backup.survey import survey
from tallyhouse.model.job import JobSpec
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.backup import ExportInputs, ReadIndex
from tests.known.symptom import known, shows
from tests.operations.helpers import fleet, is_ready, job_of, restored, run
from tests.operations.tenure import watching_elections
from tests.worker.hosts import eventually, serving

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


@pytest.mark.slow
@pytest.mark.timed
@pytest.mark.timeout(300)
@known("a step with a large entry, and a stall of the machine, together outlast a follower", strict=False)
def test_a_shard_at_its_limits_keeps_its_leader_and_is_backed_up(tmp_path):
    """Two jobs hold all the inputs that they may, and three rounds have nearly all the values."""

    async def vector(task):
        return np.random.default_rng(task.seat).random(250_000, np.float32)

    def snapshot_sizes():
        return [path.stat().st_size for path in cluster.dir.glob("*/data/group-1/snapshot")]

    cluster = LocalCluster(tmp_path / "old", shards=1, gateways=1)
    with (
        cluster,
        fleet(cluster.profile("worker"), 66, handler=vector),
        th.connect(cluster.profile()) as client,
    ):
        client.wait_for_workers(66, timeout=WAIT_S)
        eventually(lambda: all(client.status().leaders), WAIT_S)
        with watching_elections(cluster, tmp_path) as elections:
            for name, number in itertools.product(["first", "second"], range(1, 67)):
                job_of(client, name, 1, handler="later", deadline=3600).submit(large(number), key=str(number))
            settings = {"aggregate": th.VectorMean(250_000), "close": "deadline", "keep_values": True}
            vectors = job_of(client, "vectors", 66, deadline=20, **settings)
            rounds = [vectors.submit(number) for number in range(3)]
            eventually(lambda: len(sizes := snapshot_sizes()) == 3 and min(sizes) > 150e6, WAIT_S)
            seals = [each.result(WAIT_S) for each in rounds]
            assert [seal.fresh for seal in seals] == [66] * 3
            run("backup", tmp_path / "backup", "--profile", cluster.profile("admin"), "--rate", 1000)

        cluster.kill("c")
        shutil.rmtree(cluster.config("c").data)
        cluster.restart("c")
        cluster.restart("a")  # one replica is sent the snapshot, and another replays its log
        eventually(lambda: is_ready(cluster, "a") and is_ready(cluster, "c"), WAIT_S)

    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new:
        new.start()
        worker = th.Worker(new.profile("worker"))
        worker.handler("later")(check)
        with serving(worker), th.connect(new.profile()) as client:
            assert list(client.job("vectors").seals(follow=False)) == seals
            assert len(client.job("vectors").seal(3).values()) == 66
            for name, number in itertools.product(["first", "second"], range(1, 67)):
                assert client.job(name).seal(number, timeout=WAIT_S).value == checksum(large(number))
    shutil.rmtree(tmp_path)
    shows(elections)
