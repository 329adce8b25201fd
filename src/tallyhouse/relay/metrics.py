"""A relay's Prometheus metrics and health checks."""

import asyncio
import socket
from collections.abc import Iterator

import numpy as np
from aiohttp import web
from prometheus_client import CollectorRegistry, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.exposition import choose_encoder
from prometheus_client.registry import Collector

from tallyhouse.config.addresses import check_address
from tallyhouse.errors import Invalid
from tallyhouse.model.view import endpoint
from tallyhouse.relay.core import Relay
from tallyhouse.web.connection import Connection, Connections
from tallyhouse.wire.transport.sockets import listen_tcp

PREFIX = "tallyhouse_relay_"
HEALTH_PATHS = "/healthz", "/readyz"
WORKER_EVENTS = "joined", "drained", "lost", "moved", "rejected"
LINK_EVENTS = "lost", "moved"


class RelayCollector(Collector):
    def __init__(self, relay: Relay, replaced: int) -> None:
        self._workers, self._links, self._replaced = relay.workers, relay.links, replaced

    def collect(self) -> Iterator[Metric]:
        workers, links = self._workers, self._links
        standby = links.standby
        for name, text, value in (
            ("linked", "1 if it has an active link to a gateway.", links.active is not None),
            ("standby", "1 if it has a standby link too.", standby is not None and standby.node is not None),
            ("workers", "Workers that are connected to it.", len(workers.hellos)),
            ("live_workers", "Those of them that are live.", np.count_nonzero(workers.live)),
            ("kept_bytes", "Memory for tasks and results that await outcomes.", workers.kept_bytes),
        ):
            yield GaugeMetricFamily(PREFIX + name, text, float(value))
        yield CounterMetricFamily(PREFIX + "rows", "Rows that workers sent.", workers.counters["rows"])
        yield CounterMetricFamily(
            PREFIX + "replaced", "Serving processes that died or froze.", self._replaced
        )
        for name, text, events, counters in (
            ("worker_events", "Workers that came and went.", WORKER_EVENTS, workers.counters),
            ("link_events", "Active links that were given up.", LINK_EVENTS, links.counters),
        ):
            family = CounterMetricFamily(PREFIX + name, text, labels=["event"])
            for event in events:
                family.add_metric([event], counters[event])
            yield family


def listen_for_scrapes(where: str) -> socket.socket:
    check_address("--metrics", where, 65535)
    try:
        return listen_tcp(endpoint(where, 0), shared=False)
    except OSError as error:
        raise Invalid(f"cannot serve metrics on {where}: {error.strerror}") from None


async def serve_metrics(relay: Relay, listener: socket.socket, replaced: int) -> asyncio.Server:
    """No caller shows a token, so each has a stranger's limits: see web/connection.py."""
    registry = CollectorRegistry()
    registry.register(RelayCollector(relay, replaced))
    ProcessCollector(registry=registry)

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path not in HEALTH_PATHS:
            encode, media = choose_encoder(request.headers.get("Accept", ""))
            response = web.Response(body=encode(registry), headers={"Content-Type": media})
        elif relay.links.active:
            response = web.Response(text="ok\n")
        else:
            response = web.Response(text="linked to no node\n", status=503)
        response.force_close()
        return response

    server, connections = web.Server(answer), Connections()
    loop = asyncio.get_running_loop()
    return await loop.create_server(lambda: Connection(server, connections), sock=listener)
