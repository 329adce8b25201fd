"""What an operator can see of relays."""

import asyncio
import socket
import urllib.error
import urllib.request

import pytest

import tallyhouse as th
from tallyhouse.config.addresses import relay_endpoint
from tests.front.test_capacity import command
from tests.relay.test_processes import WORKERS, client, fleet, path, relay  # noqa: F401
from tests.web.api import Api, until
from tests.web.test_monitoring import scrape
from tests.wire.test_sockets import Port

# ruff: noqa: F811


def health(relay):
    try:
        return urllib.request.urlopen(f"http://{relay._ports.address}/healthz", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def test_a_relay_with_no_link_fails_its_health_check(cluster, relay):
    assert health(relay) == 200
    for name in cluster.names:
        cluster.kill(name)
    until(lambda: health(relay) == 503)
    assert relay.metric("linked") == 0


def test_status_counts_relayed_workers_and_names_a_relay_that_lags(cluster, client, relay, fleet):
    until(lambda: ((live := client.status().live).count, live.relayed, live.relays) == (WORKERS, WORKERS, 1))
    until(lambda: f"Relayed workers: {WORKERS}, through 1 relay" in command(cluster, "status"))
    until(lambda: not client.status().live.lagging_relays)
    relay.freeze()
    until(lambda: client.status().live.lagging_relays == [socket.gethostname()])
    until(lambda: scrape(Api(cluster)).get(("tallyhouse_lagging_relays",)) == 1)
    until(lambda: f"Lagging relays: {socket.gethostname()}" in command(cluster, "status"))


def test_a_bare_port_is_not_taken_for_a_path():
    with pytest.raises(th.Invalid, match=r"127\.0\.0\.1:22811"):
        relay_endpoint("22811")
    assert relay_endpoint("./22811") == ("./22811", 0)


def test_a_worker_names_the_relay_that_it_cannot_use(cluster, path, caplog):
    async def serve():
        worker = th.Worker(cluster.profile("worker"), relay=f"{path}-mistyped")
        worker.handler("h")(lambda task: 1)
        async with th.aio.connect(cluster.profile()) as driver:
            serving = asyncio.create_task(worker.serve())
            await driver.wait_for_workers(1, timeout=20)
            worker.drain()
            await serving

    asyncio.run(serve())
    assert f"cannot use its relay at '{path}-mistyped'" in caplog.text


def test_a_worker_past_the_limit_on_open_files_is_logged(caplog):
    port = Port(None)
    port.sockets._most = 0
    with port.dial():
        until(lambda: port.sockets.poll(0.0) is None or "limit on open files" in caplog.text)
    port.sockets.close_all()
