"""Behind a load balancer, any connection may lead to the node that has just frozen."""

import asyncio
import contextlib
from random import Random

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import WORKER_PORT, endpoint
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.worker import Welcome
from tallyhouse.worker.dialer import Broken, Dialer, Lost, NoWelcome
from tallyhouse.worker.race import race

NODES = {name: f"{name}:7000" for name in "abc"}
UNLUCKY = 3  # connections in a row, which one after another would take far longer than a grace


def welcomed(profile):
    dialer = Dialer(profile, Random(1), 0.0)
    dialer.welcomed(Welcome(identity=b"", worker=1, node="a", nodes=NODES))
    return dialer


def test_only_the_way_back_from_a_silent_node_behind_a_balancer_is_raced():
    assert welcomed(NODES).failed(Lost("silent"), 10).race_gap_s is None
    assert welcomed({"balancer": "lb:7000"}).failed(Broken("reset"), 10).race_gap_s is None
    dialer = welcomed({"balancer": "lb:7000"})
    assert dialer.failed(Lost("silent"), 10).race_gap_s
    assert dialer.failed(NoWelcome(), 11).race_gap_s
    assert dialer.failed(NoWelcome(), 10.1 + LONGEST_GRACE_S).race_gap_s is None


def test_a_race_keeps_one_result_and_discards_the_others():
    async def main():
        started, discarded, all_started = [], [], asyncio.Event()

        async def attempt():
            started.append(number := len(started))
            if number == 2:
                all_started.set()
            with contextlib.suppress(asyncio.CancelledError):
                await all_started.wait()
            return number

        kept = await race(attempt, 0.001, discarded.append)
        for _ in range(5):
            await asyncio.sleep(0)
        assert sorted([kept, *discarded]) == started

    asyncio.run(main())


class Balancer:
    """After `freeze`, the open connection and the next few carry nothing."""

    def __init__(self, node):
        self._node, self._frozen, self._count = node, range(0), 0
        self.stuck, self.most_stuck = 0, 0

    def freeze(self):
        self._frozen = range(self._count + UNLUCKY)

    async def serve(self, reader, writer):
        number, self._count = self._count, self._count + 1
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if number in self._frozen:
                self.stuck += 1
                self.most_stuck = max(self.most_stuck, self.stuck)
                await reader.read()
                self.stuck -= 1
                return
            far_reader, far_writer = await asyncio.open_connection(*self._node)
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    self._pump(number, reader, far_writer), self._pump(number, far_reader, writer)
                )

    async def _pump(self, number, reader, writer):
        while data := await reader.read(1 << 16):
            if number not in self._frozen:
                writer.write(data)
        writer.close()


@pytest.mark.slow
@pytest.mark.parametrize("tls", [True, False])
def test_a_worker_does_not_wait_out_each_connection_that_leads_to_a_frozen_node(tmp_path, tls):
    async def main(cluster, block):
        profile = load_profile(cluster.profile("worker"))
        balancer = Balancer(endpoint(profile.nodes["a"], WORKER_PORT))
        server = await asyncio.start_server(balancer.serve, "127.0.0.1", block.port + WORKER_PORT)
        worker = th.Worker(replace(profile, nodes={"balancer": block.address}), relay="")

        @worker.handler("h")
        async def answer(task):
            balancer.freeze()
            return 1

        serving = asyncio.create_task(worker.serve())
        with contextlib.closing(server):
            async with th.aio.connect(cluster.profile("admin")) as client:
                await client.wait_for_workers(1, timeout=30)
                job = await client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=600)
                assert (await (await job.submit(0)).result(60)).value == 1
            serving.cancel()
            await asyncio.wait([serving])
        assert balancer.most_stuck > 1

    cluster = LocalCluster(tmp_path, tls=tls, shards=1, gateways=1)
    with cluster, contextlib.closing(free_block()) as block:
        asyncio.run(main(cluster, block))
