"""A team that has used up a shard's jobs, seats or disk leaves room for another."""

import contextlib
from unittest.mock import Mock

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.catalog.commands import Adopt
from tallyhouse.catalog.service import CatalogService
from tallyhouse.errors import Overloaded
from tallyhouse.replica.history.unspooling import RESERVE_BYTES, spool_refusal
from tallyhouse.rounds.leading.starting import capacity
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.parts.spool import Terms
from tallyhouse.wire.api import OpenJob
from tallyhouse.wire.calls import CreateJob
from tests.catalog.test_service import VIEW
from tests.rounds.test_inputs import Log
from tests.teams.rig import profile_of
from tests.teams.test_shared_shard import MODEST

GREEDY = replace(MODEST, team="")


def restored(machine):
    return snapshot.restore(snapshot.capture(machine, lambda: None)())


@pytest.mark.parametrize(("format", "room"), [(7, 0), (8, 3)])
def test_a_shards_jobs(monkeypatch, format, room):
    monkeypatch.setattr(limits, "JOBS", 40)
    log = Log(50, format)
    log.machine = restored(log.machine)
    for job in range(51, 60):
        log.command(CreateJob(job=job, name=f"j{job}", spec=MODEST))
    assert [job.spec.team for job in log.machine.jobs.values()] == [""] * 40 + ["modest"] * room


@pytest.mark.parametrize(("format", "room"), [(6, 0), (7, 3)])
def test_the_catalogs_jobs(monkeypatch, format, room):
    monkeypatch.setattr(limits, "JOBS", 40)
    service, shards = CatalogService(), len(VIEW.groups) - 1
    service.apply(encode((format, [Adopt(view=VIEW, tokens=[])])), 0)
    for spec in GREEDY, MODEST:
        service.restore(service.snapshot()(), 0)
        service.apply(encode((format, [OpenJob(name=f"{spec.team}{n}", spec=spec) for n in range(200)])), 0)
    teams = [job.spec.team for job in service.catalog.stored.jobs.values()]
    assert teams == [""] * 40 * shards + ["modest"] * room * shards


def test_open_seats(monkeypatch):
    monkeypatch.setattr(capacity, "SEATS_HELD", 1000)
    log = Log(400)
    log.command(CreateJob(job=401, name="j", spec=MODEST))

    def fill(job):
        while not capacity.memory_refusal(log.machine.jobs, log.machine.jobs[job]):
            log.submit(job, b"", opens=True)
        return log.machine.jobs.seats[job]

    assert 1000 <= sum(map(fill, range(1, 401))) <= 1003
    log.machine = restored(log.machine)
    assert 20 < fill(401) < 80 and fill(400) == 0


def test_disk_for_queues():
    log = Log(1)
    log.command(CreateJob(job=2, name="j", spec=MODEST))
    jobs = log.machine.jobs

    def refusal(job, size, free=RESERVE_BYTES + 800_000):
        jobs[job].spool.append(b"label", size, 0, Terms((), None))
        jobs.recount()
        return spool_refusal(jobs, Mock(is_behind=False), jobs[job].spec.team, (free, "a"))

    assert "of disk free" in refusal(1, 1_000_000)
    assert not refusal(2, 90_000)
    assert refusal(2, 0, free=RESERVE_BYTES - 1)
    assert refusal(2, 20_000)


@pytest.mark.slow
def test_periodic_seats(cluster):
    def room(team, fanout):
        spec = {"handler": "h", "aggregate": th.Sum(), "fanout": fanout, "every": 1, "deadline": 1}
        count = 0
        with th.connect(profile_of(cluster, "submitter", team)) as client, contextlib.suppress(Overloaded):
            for count in range(100):
                client.job(f"{fanout}-{count}", **spec)
        return count

    assert room("greedy", 49_200) >= 14 and room("greedy", 9200) == 0
    assert room("modest", 9200) >= 5


@pytest.mark.slow
def test_a_job_that_its_shard_has_no_room_for_goes_to_another(cluster):
    spec = {"handler": "h", "aggregate": th.Sum(), "fanout": 49_200}
    with th.connect(cluster.profile()) as client:
        idle = client.job("idle", **spec, deadline=0.01).info()
        shards = (client.job(str(n), **spec, every=1, deadline=1).info().shard for n in range(50))
        assert next(shards) != idle.shard and idle.shard in shards
