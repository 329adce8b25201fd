"""A relay's Prometheus metrics and health checks. They are read on other threads, and change nothing."""

from collections.abc import Iterable, Iterator
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

import numpy as np
from prometheus_client import CollectorRegistry, ProcessCollector, make_wsgi_app, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tallyhouse.config.addresses import check_address
from tallyhouse.errors import Invalid
from tallyhouse.model.view import endpoint
from tallyhouse.relay.core import Relay

PREFIX = "tallyhouse_relay_"
HEALTH_PATHS = "/healthz", "/readyz"
WORKER_EVENTS = "joined", "drained", "lost", "moved", "rejected"
LINK_EVENTS = "lost", "moved"


class RelayCollector(Collector):
    def __init__(self, relay: Relay) -> None:
        self._workers, self._links = relay.workers, relay.links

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
        for name, text, events, counters in (
            ("worker_events", "Workers that came and went.", WORKER_EVENTS, workers.counters),
            ("link_events", "Active links that were given up.", LINK_EVENTS, links.counters),
        ):
            family = CounterMetricFamily(PREFIX + name, text, labels=["event"])
            for event in events:
                family.add_metric([event], counters[event])
            yield family


def serve_metrics(relay: Relay, where: str) -> None:
    check_address("--metrics", where, 65535)
    registry = CollectorRegistry()
    registry.register(RelayCollector(relay))
    ProcessCollector(registry=registry)
    host, port = endpoint(where, 0)
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise Invalid(f"cannot serve metrics on {where}: {error.strerror}") from None
    server.set_app(_with_health(relay, make_wsgi_app(registry)))


def _with_health(relay: Relay, metrics: WSGIApplication) -> WSGIApplication:
    def answer(request: WSGIEnvironment, start: StartResponse) -> Iterable[bytes]:
        if request["PATH_INFO"] not in HEALTH_PATHS:
            return metrics(request, start)
        is_linked = relay.links.active is not None
        start("200 OK" if is_linked else "503 Service Unavailable", [("Content-Type", "text/plain")])
        return [b"ok\n" if is_linked else b"linked to no node\n"]

    return answer
