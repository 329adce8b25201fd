"""The signals that size a fleet, on a real cluster and by every way of asking."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import threading
import time
from operator import itemgetter

import pytest

import tallyhouse as th
from tallyhouse.front.capacity import POOLS, list_pools, needed_tags
from tallyhouse.liveness.listing import KindRoll
from tallyhouse.liveness.slots import add_slots_and_relays
from tallyhouse.wire.api import CountLive, Live, WorkerGroup
from tallyhouse.wire.calls import Waiting
from tallyhouse.wire.census import LiveWorkers, TeamCensus
from tests.client.conftest import client, crew, shared  # noqa: F401
from tests.web.api import JOB, ROUND, Api, until
from tests.web.test_monitoring import scrape

pytestmark = pytest.mark.slow

# ruff: noqa: F811


def figures(capacity):
    return capacity.workers, capacity.slots, capacity.free, capacity.waiting


def known(read):
    """A figure is unknown while a leader or a gateway is slow to answer."""
    return until(lambda: None not in (found := read()) and found)


def command(cluster, *words):
    line = [sys.executable, "-m", "tallyhouse", *words, "--profile", cluster.profile()]
    done = subprocess.run(line, capture_output=True, text=True, env=os.environ | {"COLUMNS": "200"})
    assert done.returncode == 0, done.stderr
    return done.stdout


def held_until(gate):
    async def answer(task, _):
        while task.input == "slow" and not gate.is_set():
            await asyncio.sleep(0.02)
        return 1

    return answer


def test_a_full_pool_shows_its_waiting_seats_beside_an_idle_one(shared, client, crew):
    gate, handler = threading.Event(), crew.handler
    crew.hire(held_until(gate), count=3, slots=2, tags=["a", "gpu"])
    crew.hire(held_until(gate), count=2, slots=5, tags=["b"])
    until(lambda: figures(client.capacity(handler=handler)) == (5, 16, 16, 0))
    jobs = [crew.job(th.Sum(), fanout=3, quorum=1, deadline=60, needs=["a"]) for _ in range(2)]
    assert len({job.info().shard for job in jobs}) == 2
    began = time.monotonic()
    rounds = [job.submit("slow") for job in jobs for _ in range(5)]

    until(lambda: figures(client.capacity(handler=handler, tags=["a"])) == (3, 6, 0, 24))
    assert known(lambda: figures(client.capacity(handler=handler, tags=["b"]))) == (2, 10, 10, 0)
    assert known(lambda: figures(client.capacity(handler=handler))) == (5, 16, 10, 24)
    assert known(lambda: figures(client.capacity(handler="another"))) == (0, 0, 0, 0)
    waited_s = until(lambda: (s := client.capacity(tags=["a"]).longest_wait or 0) > 1 and s)
    assert waited_s < time.monotonic() - began

    async def ask():
        async with th.aio.connect(shared.profile("reader")) as other:
            return await other.capacity(handler=handler, tags=["a"])

    api, fields = Api(shared, "reader"), itemgetter("workers", "slots", "free", "waiting")
    for read in (
        lambda: figures(asyncio.run(ask())),
        lambda: fields(api("GET", "/v1/capacity", handler=handler, tags=["a"])),
        lambda: fields(json.loads(command(shared, "capacity", "--handler", handler, "--tag", "a", "--json"))),
    ):
        assert known(read) == (3, 6, 0, 24)
    until(lambda: f"{handler} a 3 6 0 24" in " ".join(command(shared, "status").split()))
    series = "tallyhouse_pool_waiting_seats", ("handler", handler), ("tags", "a")
    assert known(lambda: [scrape(api).get(series)]) == [24]

    gate.set()
    assert [each.result(20).value for each in rounds] == [3] * 10
    until(lambda: figures(client.capacity(handler=handler)) == (5, 16, 16, 0))
    assert known(lambda: [client.capacity(handler=handler).longest_wait]) == [0]


def test_a_map_with_no_workers_asks_for_some_and_a_paused_job_does_not(client, crew):
    paused = crew.job(th.Sum(), fanout=7, paused=True)
    paused.submit(0)
    assert "the job is paused" in str(paused.progress())
    job, seals = crew.job(th.Sum(), fanout=3, quorum=1), []
    driver = threading.Thread(target=lambda: seals.extend(job.map({"k": 0})), daemon=True)
    driver.start()
    until(lambda: (client.capacity(handler=crew.handler).longest_wait or 0) > 2)
    assert known(lambda: figures(client.capacity(handler=crew.handler))) == (0, 0, 0, 3)
    crew.hire(lambda task, _: 1, count=3)
    driver.join(20)
    assert len(seals) == 1
    crew.leave()
    assert known(lambda: [client.capacity(handler=crew.handler).waiting]) == [0]  # the map wants none back


def test_an_open_rounds_waiting_seats_count_under_their_own_tag(client, crew):
    gate = threading.Event()
    crew.hire(lambda task, _: 1, count=2, tags=["a"])
    crew.hire(held_until(gate), count=3, slots=1, tags=["b"])
    hog = crew.job(th.Sum(), fanout=3, needs=["b"], deadline=60).submit("slow")
    until(lambda: client.capacity(handler=crew.handler, tags=["b"]).free == 0)
    job = crew.job(th.Sum(), fanout=5, panel={"a": 2, "b": 3}, every=600, deadline=60, input=0)
    until(lambda: [client.capacity(handler=crew.handler, tags=[tag]).waiting for tag in "ab"] == [0, 3])
    gate.set()
    hog.result(20)
    job.delete()


def test_a_panels_seats_wait_for_their_own_tags(client, crew):
    def waiting():
        return [client.capacity(handler=crew.handler, tags=[tag]).waiting for tag in "ab"]

    gate, seals = threading.Event(), []
    crew.hire(lambda task, _: 1, count=2, slots=50, tags=["a"])
    job = client.job("panel", handler=crew.handler, aggregate=th.Sum(), panel={"a": 2, "b": 1}, deadline=60)
    driver = threading.Thread(
        target=lambda: seals.extend(job.map(dict.fromkeys("wxyz", "slow"))), daemon=True
    )
    driver.start()
    until(lambda: waiting() == [0, 1])
    crew.hire(held_until(gate), count=1, slots=1, tags=["b"])
    until(lambda: waiting() == [2 * (4 - job.info().opened), 3])
    until(lambda: (job.progress().seats["fresh"], job.progress().seats["running"]) == (2, 1))
    pools = {(), ("a",), ("b",)}
    until(lambda: {pool.tags for pool in client.status().pools if pool.handler == crew.handler} == pools)
    gate.set()
    driver.join(20)
    assert [seal.value for seal in seals] == [3] * 4


def test_explain_names_the_round_that_holds_up_the_rest(shared, client, crew):
    gate = threading.Event()
    crew.hire(held_until(gate), count=3, slots=2)
    job = crew.job(th.Sum(), fanout=3, quorum=1, deadline=60, late="carry")  # so that no round settles
    job.submit("quick").result(20)
    for key, input in ("stuck", "slow"), ("done", "quick"):
        job.submit(input, key=key)
    until(lambda: job.progress(3).seats.get("fresh") == 3)
    for number in range(20):
        job.submit("slow", key=f"later-{number}")

    oldest = until(lambda: (found := job.progress()).seats["running"] == 3 and found)
    assert (oldest.round, oldest.key, oldest.behind) == (2, "stuck", None) and oldest.holds_up >= 1
    told = command(shared, "explain", job.name, "--key", "done")
    assert "Its seats: 3 fresh." in told and "held up by round 2" in told and "Its seats: 3 running." in told
    assert "(key 'stuck') is open" in command(shared, "explain", job.name)
    queued = Api(shared, "reader")("GET", ROUND + "/progress", job=job.name, round=23)
    assert (queued["state"], queued["seats"], queued["behind"]["round"]) == ("queued", {"waiting": 3}, 2)
    assert "waits for free slots" in queued["cause"]
    for sealed_or_unasked in 1, 24:
        with pytest.raises(th.NotFound):
            job.progress(sealed_or_unasked)
    gate.set()
    job.seal(23, timeout=20)


def test_the_latest_short_round_is_found_after_a_restart_too(shared, client, crew):
    def answer(task, _):
        if task.input == 5:
            raise th.Abstain
        return 1

    crew.hire(answer, count=1, slots=64)
    job = crew.job(th.Sum(), fanout=1, deadline=30)
    with pytest.raises(th.NotFound):
        job.latest_short()
    list(job.map({str(number): number for number in range(1200)}, retry=False))
    assert job.latest_short().key == "5"
    for name in shared.names:
        shared.restart(name)
    shared.wait()
    assert Api(shared, "reader")("GET", JOB + "/latest-short", job=job.name)["key"] == "5"


def test_with_every_gateway_frozen_no_node_is_ready_and_slots_are_unknown(cluster):
    api = Api(cluster)
    gateways = [
        pid for name in cluster.names for what, pid in cluster.pids(name).items() if "gateway" in what
    ]
    with th.connect(cluster.profile()) as client:
        until(lambda: {(node.state, node.workers) for node in client.status().nodes} == {("serving", 0)})
        for pid in gateways:
            os.kill(pid, signal.SIGSTOP)
        try:
            until(lambda: figures(client.capacity()) == (None, None, None, 0))
            until(lambda: {node.state for node in client.status().nodes} == {"recovering"})
            until(lambda: scrape(api)["tallyhouse_ready",] == 0)
            assert "gateways are not heard" in api("GET", "/readyz", expect=503)["message"]
            assert client.live().count is None
        finally:
            for pid in gateways:
                os.kill(pid, signal.SIGCONT)
        until(lambda: {node.state for node in client.status().nodes} == {"serving"})
        cluster.pause("b")
        cluster.pause("c")
    with th.connect(cluster.profile(), node="a") as alone:
        until(lambda: figures(alone.capacity()) == (None, None, None, None))


def test_a_status_lists_only_the_pools_in_most_need():
    waiting = [Waiting(f"h{number}", (f"t{number}",), number, 1.0) for number in range(1000)]
    groups = [WorkerGroup(frozenset([f"idle{number}"]), frozenset(), 1, 1, 1) for number in range(1000)]
    pools = list_pools(Live(count=1000, age=0, groups=groups), waiting)
    assert len(pools) == POOLS and min(pool.waiting for pool in pools) == 1000 - POOLS // 2
    assert set(needed_tags(waiting)) == {tag for pool in pools for tag in pool.tags}


def test_workers_that_have_left_a_frozen_node_do_not_count_twice():
    def gateway(ids):
        pools, size = [([("h", None)], ["own-tag"], len(ids))], len(ids)
        teams = {"": TeamCensus(pools=pools, slots=[(4 * size, size)])}
        return LiveWorkers(stamp=0.0, teams=teams, relayed=size, relays=size // 10)

    live, frozen, other = Live(count=30, age=0), gateway(range(10)), gateway(range(30))
    groups = [(frozenset([KindRoll((("h", None),), ("own-tag",), "")]), 30)]
    add_slots_and_relays(live, [frozen, other], groups, CountLive(detail=True, group_by=()))
    assert live.groups == [WorkerGroup(frozenset("h"), frozenset(), 30, 120, 30)]
    assert (live.relayed, live.relays) == (30, 3)
