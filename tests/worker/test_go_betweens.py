"""A slow or talkative proxy keeps nobody out, and nor does a balancer's one stale backend."""

import asyncio
import contextlib
from random import Random

import pytest

import tallyhouse as th
from tallyhouse.config.tokens import OTHER_CLUSTER
from tallyhouse.node.local import LocalCluster
from tallyhouse.relay.server import RelayServer, listen_for_workers
from tallyhouse.worker.dialer import Dialer
from tests.worker.test_balancer_race import welcomed

BALANCER = {"balancer": "lb:7000"}


@pytest.mark.parametrize("has_joined", [False, True])
def test_behind_a_balancer_a_refusal_is_final_only_from_most_of_its_backends(has_joined):
    dialer = welcomed(BALANCER) if has_joined else Dialer(BALANCER, Random(1), 0.0)
    refusal, down = th.Unauthorized(OTHER_CLUSTER), th.Unavailable("down")
    for why in [refusal] * 5 + [down, down, down, refusal] * 100:
        dialer.failed(why, dialer.dial.at)
    with pytest.raises(th.Unauthorized):
        for why in [down, refusal, refusal] * 25:
            dialer.failed(why, dialer.dial.at)


class Proxy:
    def __init__(self, delay_s, interim):
        self.delay_s, self.interim, self.tunnels = delay_s, interim, []

    async def serve(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
            writer.write(self.interim)
            await asyncio.sleep(self.delay_s)
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(self.interim + b"HTTP/1.1 200 OK\r\n\r\n")
            self.tunnels.append(writer)
            await asyncio.gather(self._pump(reader, far_writer), self._pump(far_reader, writer))

    async def _pump(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("delay_s", "interim"), [(3.2, b""), (0.01, b"HTTP/1.1 100 Continue\r\n\r\n")], ids=["slow", "interim"]
)
def test_a_driver_a_relay_and_a_worker_get_through_a_proxy_and_back(tmp_path, monkeypatch, delay_s, interim):
    async def main(cluster):
        proxy = Proxy(delay_s, interim)
        server = await asyncio.start_server(proxy.serve, "127.0.0.1", 0)
        monkeypatch.setenv("https_proxy", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        monkeypatch.chdir(tmp_path)
        relay = RelayServer(cluster.profile("worker"), listen_for_workers("./relay"))
        relay.start()
        worker = th.Worker(cluster.profile("worker"), relay="")

        @worker.handler("h")
        async def answer(task):
            for writer in proxy.tunnels if task.attempt == 1 else ():
                writer.transport.abort()
            return 1

        serving = asyncio.create_task(worker.serve())
        with contextlib.closing(server), contextlib.closing(relay):
            async with asyncio.timeout(90), th.aio.connect(cluster.profile("admin"), timeout=60) as client:
                await client.wait_for_workers(1)
                job = await client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=600)
                assert (await (await job.submit(0)).result()).value == 1
                while not relay.node:
                    await asyncio.sleep(0.05)
            serving.cancel()
            await asyncio.wait([serving])

    with LocalCluster(tmp_path / "cluster", tls=True, shards=1, gateways=1) as cluster:
        asyncio.run(main(cluster))
