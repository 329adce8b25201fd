"""A team that fills a shard's room for inputs or saved states leaves some for another."""

from unittest.mock import Mock

from tallyhouse import limits
from tallyhouse.aggregates import Sum
from tallyhouse.config.tokens import issue
from tallyhouse.model.job import JobSpec
from tallyhouse.replica.history.unspooling import spool_refusal
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.parts.spool import Terms
from tallyhouse.wire.calls import CreateJob
from tests.rounds.test_inputs import Log
from tests.seats.bench import Bench
from tests.seats.test_notes import save

MODEST = JobSpec(handler="h", aggregate=Sum(), fanout=1, deadline=10, team="modest")


def test_inputs_in_memory_from_format_7_and_the_same_after_a_snapshot(monkeypatch):
    monkeypatch.setattr(limits, "SHARD_INPUT_BYTES", 4 * limits.MIB)

    def room(format, is_restored=False):
        log = Log(200, format)
        log.command(CreateJob(job=201, name="j", spec=MODEST))
        log.submit(201, bytes(100_000))
        for job in range(1, 201):
            log.fill(job, bytes(2000))
        if is_restored:
            log.machine = snapshot.restore(snapshot.capture(log.machine, lambda: None)())
        return log.fill(201, bytes(20_000)), log.fill(1, bytes(20_000))

    assert room(6) == (0, 0)
    assert room(7) == room(7, is_restored=True) > (10, 0)


def test_inputs_on_disk(monkeypatch):
    monkeypatch.setattr(limits, "SHARD_SPOOLED_INPUTS", 100)
    jobs, archive = Log(1).machine.jobs, Mock(is_behind=False)
    room = 1 << 40, "a"
    for _ in range(100):
        jobs[1].spool.append(b"label", 1, 0, Terms((), None))
    jobs.recount()
    assert "100 inputs" in spool_refusal(jobs, archive, "", room)
    assert not spool_refusal(jobs, archive, "modest", room)


def test_saved_states():
    bench = Bench(fanout=3, deadline=600, team="greedy")
    bench.surroundings.memory_bytes = limits.MIB * 4 // 3  # one job may hold three quarters
    bench.job(2, fanout=1, team="modest", deadline=600)
    workers = bench.hire("abc", notes=True, slots=16, token=issue(b"secret", "cluster", "worker", team="*"))
    for job, rounds in (1, 8), (2, 1):
        bench.submit(rounds, job=job)
        bench.run(1)
        for worker in workers:
            for task in worker.tasks:
                if task.job == f"j{job}":
                    save(bench, worker, bytes(60_000), task)
        bench.run(2)
    *greedy, modest = (len(round_.asked.saved or {}) for round_ in bench.shards[1].machine.open.values())
    assert (sum(greedy), modest) == (17, 1)
