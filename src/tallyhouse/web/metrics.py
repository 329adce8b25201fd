"""Prometheus metrics. Jobs, workers and zones add no series, and a status lists only so many pools."""

import contextlib
from collections.abc import Iterator

import psutil
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from tallyhouse.config.certs import expiries
from tallyhouse.model.view import CATALOG
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.health import unready
from tallyhouse.web.load import LARGE_BYTES
from tallyhouse.wire.api import Status

MEDIA = "text/plain; version=0.0.4; charset=utf-8"
GATEWAY_EVENTS = "joined", "reconnected", "moved", "drained", "lost", "rejected", "tasks"

# A name that ends in _total is a counter.
HELP = {
    "ready": "1 if /readyz passes.",
    "node_state": "1 for the state in which this node sees each node.",
    "group_has_leader": "1 if this node reaches a leader of the group. Group 0 is the catalog.",
    "live_known": "1 if this node knows the live count.",
    "live_workers": "Live workers in the cluster.",
    "live_age_seconds": "Age of the live count.",
    "suspect_workers": "Connected workers that have gone silent, in the cluster.",
    "benched_workers": "Workers that get only probes because they fail, up to 100.",
    "relayed_workers": "Live workers that are behind relays.",
    "relays": "Relays that carry workers.",
    "lagging_relays": "Those that are behind with their reports, up to 100.",
    "over_packet_budget": "1 if this node gets more packets than its budget, even with its relays slowed.",
    "pool_workers": "Live workers that have the handler and tags.",
    "pool_slots": "Their slots.",
    "pool_free_slots": "Those that could take a task now.",
    "pool_waiting_seats": "Seats with no worker yet, of jobs that need the handler and tags.",
    "pool_longest_wait_seconds": "How long the oldest of those seats has waited.",
    "node_workers": "Live workers connected to this node.",
    "gateway_events": "Sum over the cluster's running gateways. It falls when one stops.",
    "replica_leader": "1 if this node's replica leads its group.",
    "replica_voting": "1 if it votes.",
    "replica_whole": "1 if its history has no gaps.",
    "replica_alarm": "1 if it has trouble with its disk or its history.",
    "replica_applied_index": "Log entries that it has applied.",
    "shard_jobs": "Jobs that are not closed.",
    "shard_seats_per_second": "Seats that the shard's periodic jobs ask for.",
    "shard_open_rounds": "Rounds that are open.",
    "shard_lag_seconds": "How far behind most gateways are, as the shard's leader hears them.",
    "shard_overloaded": "1 while the shard skips starts or holds inputs back because of that lag.",
    "shard_slowed_jobs": "Jobs that have slowed down because their tasks ask to retry or fail.",
    "disk_free_bytes": "Free space under the replica's history.",
    "seals_total": "Rounds that this replica sealed as leader.",
    "overdue_seals_total": "Those sealed more than a second past their deadline.",
    "seal_seconds_total": "Sum of their times from start to seal.",
    "results_total": "Contributions in those seals.",
    "skipped_starts_total": "Starts that were missed before those rounds.",
    "elections_won_total": "Times that this replica became its shard's leader.",
    "certificate_expiry_time_seconds": "The Unix time at which this node's certificate or its CA expires.",
    "http_requests_total": "HTTP requests that ended.",
    "http_connections": "Open HTTP connections.",
    "http_held_bytes": "Bytes that large HTTP requests hold.",
    "process_cpu_seconds_total": "CPU time of each of this node's processes.",
    "process_resident_bytes": "Its resident memory.",
    "process_open_files": "Its open descriptors.",
    "process_max_files": "The most that it may have.",
    "process_start_time_seconds": "The Unix time at which it started.",
}


class Samples:
    def __init__(self) -> None:
        self._families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}

    def add(self, name: str, value: float, **labels: object) -> None:
        if name not in self._families:
            kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            self._families[name] = kind(f"tallyhouse_{name}", HELP[name], labels=list(labels))
        self._families[name].add_metric([str(label) for label in labels.values()], value)

    def collect(self) -> Iterator[Metric]:
        return iter(self._families.values())


async def get_metrics(x: Exchange) -> bytes:
    """This node's metrics, in Prometheus's text format."""
    site, samples = x.site, Samples()
    status = await site.status(x.viewer).get()
    _add_cluster(samples, status)
    _add_pools(samples, status)
    _add_replicas(samples, status)
    if certificates := site.front.config.certificates():
        with contextlib.suppress(ValueError):  # OpenSSL takes some certificates that `cryptography` refuses
            for certificate, expiry in expiries(*certificates).items():
                samples.add("certificate_expiry_time_seconds", expiry, certificate=certificate)
    answered = site.answered
    if x.viewer is not None:
        answered = site.answered_teams[x.viewer] + site.answered_teams[Exchange.claims.team]
    for (operation, code), count in sorted(answered.items()):
        samples.add("http_requests_total", count, operation=operation, code=code)
    samples.add("http_connections", len(site.connections.open))
    samples.add("http_held_bytes", site.load.held_bytes)

    def render() -> bytes:
        _add_processes(samples)
        return generate_latest(samples)

    return await site.load.convert("", LARGE_BYTES, render)


def _add_cluster(samples: Samples, status: Status) -> None:
    live = status.live
    samples.add("ready", not unready(status))
    for node in status.nodes:
        for state in "serving", "recovering", "unreachable":
            samples.add("node_state", node.state == state, node=node.name, state=state)
    for group, leader in enumerate(status.leaders):
        samples.add("group_has_leader", leader is not None, group=group)
    samples.add("live_known", live.count is not None)
    if live.count is not None:
        samples.add("live_workers", live.count)
        samples.add("live_age_seconds", live.age)
        samples.add("suspect_workers", sum(suspect for _, suspect in live.zones.values()))
        samples.add("benched_workers", len(live.benched))
        samples.add("over_packet_budget", status.node in live.over_budget)
        samples.add("node_workers", live.nodes.get(status.node, 0))
    if live.count is not None and not live.hides_relays:
        samples.add("relayed_workers", live.relayed)
        samples.add("relays", live.relays)
        samples.add("lagging_relays", len(live.lagging_relays))
        for event in GATEWAY_EVENTS:
            samples.add("gateway_events", live.counters.get(event, 0), event=event)


def _add_pools(samples: Samples, status: Status) -> None:
    """A figure that is unknown is left out, since a zero would shrink a fleet."""
    for pool in status.pools:
        tags = ",".join(tag.replace("\\", "\\\\").replace(",", "\\,") for tag in pool.tags)
        for name, value in (
            ("pool_workers", pool.workers),
            ("pool_slots", pool.slots),
            ("pool_free_slots", pool.free),
            ("pool_waiting_seats", pool.waiting),
            ("pool_longest_wait_seconds", pool.longest_wait),
        ):
            if value is not None:
                samples.add(name, value, handler=pool.handler, tags=tags)


def _add_replicas(samples: Samples, status: Status) -> None:
    for replica in (each for node in status.nodes if node.name == status.node for each in node.replicas):
        group, member, counted = replica.group, replica.member, replica.counters
        samples.add("replica_leader", member.role == "leader", group=group)
        samples.add("replica_voting", member.voting, group=group)
        samples.add("replica_whole", replica.whole, group=group)
        samples.add("replica_alarm", bool(replica.alarm or member.alarm), group=group)
        samples.add("replica_applied_index", member.applied, group=group)
        if group == CATALOG:
            continue
        samples.add("shard_jobs", replica.jobs, group=group)
        samples.add("shard_seats_per_second", replica.load, group=group)
        samples.add("shard_open_rounds", counted["open_rounds"], group=group)
        for name in "lag_seconds", "overloaded", "slowed_jobs":
            samples.add(f"shard_{name}", counted.get(name, 0), group=group)
        samples.add("disk_free_bytes", counted["disk_free_bytes"], group=group)
        for state in "complete", "partial", "short":
            samples.add("seals_total", counted.get(f"seals_{state}", 0), group=group, status=state)
        for kind in "fresh", "late":
            samples.add("results_total", counted.get(f"results_{kind}", 0), group=group, kind=kind)
        for name in "overdue_seals", "seal_seconds", "skipped_starts", "elections_won":
            samples.add(f"{name}_total", counted.get(name, 0), group=group)


def _add_processes(samples: Samples) -> None:
    """The supervisor's children, which name themselves."""
    for process in psutil.Process(psutil.Process().ppid()).children():
        with contextlib.suppress(psutil.Error), process.oneshot():
            name, times = process.name(), process.cpu_times()
            samples.add("process_cpu_seconds_total", times.user + times.system, process=name)
            samples.add("process_resident_bytes", process.memory_info().rss, process=name)
            samples.add("process_open_files", process.num_fds(), process=name)
            samples.add("process_max_files", process.rlimit(psutil.RLIMIT_NOFILE)[0], process=name)
            samples.add("process_start_time_seconds", round(process.create_time()), process=name)
