"""A fleet of real worker processes that is short of slots stays full, and is shared as the jobs ask."""

import contextlib
import itertools
import os
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

import tallyhouse as th
from tests.client.judges import Judges

pytestmark = [pytest.mark.slow, pytest.mark.timed]


@pytest.fixture
def judges(shared, crew, tmp_path):
    with contextlib.closing(Judges(tmp_path, shared.profile("worker"), crew.handler)) as judges:
        yield judges


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["warned", "killed"])
def test_panels_are_full_and_the_scarcest_pool_is_busy_while_judges_fail_and_are_preempted(
    client, crew, judges, ending
):
    """A tenth of real time: calls of 1 to 30 s, and a sixth of the fleet preempted every 25 s."""
    slots, done, rng = {"a": 64, "b": 48, "c": 32}, threading.Event(), Random(0)

    def start(tag):
        return judges.start(tag, slots[tag], 0.1, 3, failing=0.07)

    pools = {tag: [start(tag) for _ in range(6)] for tag in slots}

    def preempt():
        while not done.wait(2.5):
            for tag, pool in pools.items():
                os.kill(pool.pop(rng.randrange(6)), ending)
                pool.append(start(tag))

    client.wait_for_workers(18, handler=crew.handler, timeout=60)
    job = client.job(
        crew.handler, handler=crew.handler, aggregate=th.Sum(), panel=dict.fromkeys(slots, 1), deadline=30
    )
    with ThreadPoolExecutor(1) as threads:
        preempting = threads.submit(preempt)
        try:
            seals = list(job.map({str(n): n for n in range(3000)}))
        finally:
            done.set()
        preempting.result()
    first_calls = {item: at for at, _, item in reversed(judges.notes("c", "call"))}.values()
    began, ended = min(first_calls), max(first_calls)
    samples = [(int(busy), int(size)) for at, busy, size in judges.notes("c", "busy") if began < at < ended]
    busy, size = map(sum, zip(*samples, strict=True))
    full = sum(seal.fresh == 3 for seal in seals)
    print(
        f"{full} full panels in {job.info().sealed} rounds; {busy / size:.1%} busy for {ended - began:.0f} s"
    )
    assert full >= 0.99 * 3000
    assert busy >= 0.85 * size


def on_different_shards(client, crew, *settings):
    jobs = []
    for each in settings:
        made = (crew.job(th.Sum(), **each) for _ in range(200))
        jobs.append(next(job for job in made if all(job.info().shard != o.info().shard for o in jobs)))
    return jobs


def drive(job, until):
    """Keeps it supplied with inputs, and returns the statuses of its seals."""
    numbers = itertools.takewhile(lambda _: time.monotonic() < until, itertools.count())
    return {seal.status for seal in job.map((str(n), n) for n in numbers)}


def calls_by_job(judges, began, ended):
    return Counter(job for at, job, _ in judges.notes("any", "call") if began < at < ended)


@pytest.mark.parametrize(("longest", "deadline"), [(0.1, 10), (1, 10), (1, 2.5)])
def test_weights_hold_between_shards(client, crew, judges, longest, deadline):
    for _ in range(8):
        judges.start("any", 8, longest / 5, longest)
    client.wait_for_workers(8, handler=crew.handler, timeout=60)
    usual = {"fanout": 3, "quorum": 1, "deadline": deadline}
    heavy, light = on_different_shards(client, crew, usual | {"weight": 3}, usual | {"weight": 1})
    began = time.monotonic()
    with ThreadPoolExecutor(2) as threads:
        statuses = list(threads.map(drive, (heavy, light), [began + 14] * 2))
    calls = calls_by_job(judges, began + 2, began + 14)
    busy = calls.total() * 0.6 * longest / (64 * 12)
    print(f"{calls[heavy.name] / calls[light.name]:.2f} to 1 in {calls.total()} calls; {busy:.0%} busy")
    assert calls[heavy.name] / calls[light.name] == pytest.approx(3, rel=0.1)
    assert statuses == [{"complete"}] * 2


def test_a_higher_priority_on_another_shard_waits_only_for_the_next_free_slots(client, crew, judges):
    for _ in range(8):
        judges.start("any", 8, 0.2, 1)
    client.wait_for_workers(8, handler=crew.handler, timeout=60)
    usual = {"fanout": 3, "quorum": 1, "deadline": 10}
    low, high = on_different_shards(client, crew, usual, usual | {"priority": 5})
    with ThreadPoolExecutor(1) as threads:
        low_statuses = threads.submit(drive, low, time.monotonic() + 12)
        time.sleep(4)
        began = time.monotonic()
        assert drive(high, began + 7) == low_statuses.result() == {"complete"}
    first = min(at for at, job, _ in judges.notes("any", "call") if job == high.name)
    calls = calls_by_job(judges, first, began + 7)
    print(
        f"its first call came after {first - began:.2f} s, and it had {calls[high.name] / calls.total():.1%}"
    )
    assert first - began < 0.5
    assert calls[high.name] > 0.9 * calls.total()


def test_items_on_which_every_judge_abstains_hold_nothing_up(crew):
    def answer(task, number):
        if task.input % 100 == 0:
            raise th.Abstain
        return 1

    crew.hire(answer, 6)
    job = crew.job(th.Sum(), fanout=5, quorum=1, deadline=60)
    seals = list(job.map({str(n): n for n in range(1000)}))
    assert [seal.record.closed_by for seal in seals if seal.status == "short"] == ["exhausted"] * 10
    assert max(seal.record.elapsed for seal in seals) < 10
