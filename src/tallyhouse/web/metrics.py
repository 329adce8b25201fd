"""Prometheus metrics. Workers and zones add no series, and only so many jobs and pools are listed."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator

import psutil
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric

from tallyhouse.config.certs import expiries
from tallyhouse.histograms import STEPS, Durations
from tallyhouse.model.job import JobInfo
from tallyhouse.model.teams import Viewer, name_for, sees_job
from tallyhouse.model.view import CATALOG
from tallyhouse.web import job_metrics
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.health import unready
from tallyhouse.web.load import LARGE_BYTES
from tallyhouse.web.site import Site
from tallyhouse.wire.api import Status
from tallyhouse.wire.calls import ReplicaStatus

MEDIA = "text/plain; version=0.0.4; charset=utf-8"
GATEWAY_EVENTS = "joined", "reconnected", "moved", "drained", "lost", "rejected", "tasks"
LISTING_S = 1.0  # after which a scrape goes without its jobs, since a shard may have no leader

# The buckets that each histogram shows: see histograms.py.
BOUNDS = {
    "answer_seconds": range(-8 * STEPS, 10 * STEPS + 1, STEPS // 4),
    "lateness_seconds": range(-8 * STEPS, 6 * STEPS + 1, STEPS // 2),
    "commit_seconds": range(-12 * STEPS, 3 * STEPS + 1, STEPS // 2),
    "sync_seconds": range(-12 * STEPS, 3 * STEPS + 1, STEPS // 2),
}

# A name that ends in _total is a counter.
HELP = {
    "ready": "1 if /readyz passes.",
    "node_state": "1 for the state in which this node sees each node.",
    "node_release": "1 for the release of each node that this one hears of.",
    "format_in_force": "The number of the format that the shards, or the catalog, write.",
    "group_has_leader": "1 if this node reaches a leader of the group. Group 0 is the catalog.",
    "store_alarm": "1 if this node cannot reach the store for large values.",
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
    "pool_wanted_slots": "Its busy slots and waiting seats together, for an autoscaler.",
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
    "full_teams": "Teams that have filled their shares of the disks, and can open no round.",
    "seals_total": "Rounds that this replica sealed as leader.",
    "overdue_seals_total": "Those sealed more than a second past their deadline.",
    "seal_seconds_total": "Sum of their times from start to seal.",
    "answer_seconds": "Their times from start to seal.",
    "lateness_seconds": "How long after its deadline each sealed, or 0.",
    "commit_seconds": "Times from this leader's proposing an entry to its applying it.",
    "sync_seconds": "Times to write and sync this replica's log.",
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
    **job_metrics.HELP,
}


class Samples:
    def __init__(self) -> None:
        self._families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}
        self._histograms = {
            name: HistogramMetricFamily(f"tallyhouse_{name}", HELP[name], labels=["group"]) for name in BOUNDS
        }

    def add(self, name: str, value: float, /, **labels: object) -> None:
        if name not in self._families:
            kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            self._families[name] = kind(f"tallyhouse_{name}", HELP[name], labels=list(labels))
        self._families[name].add_metric([str(label) for label in labels.values()], value)

    def add_histogram(self, name: str, group: int, parts: list[Durations]) -> None:
        counts = sum((Counter(part.buckets) for part in parts), Counter[int]())
        buckets: list[tuple[str, float]] = [
            (f"{2 ** (bound / STEPS):.6g}", sum(count for at, count in counts.items() if at <= bound))
            for bound in BOUNDS[name]
        ]
        total_s = sum(part.total_s for part in parts)
        self._histograms[name].add_metric([str(group)], [*buckets, ("+Inf", counts.total())], total_s)

    def collect(self) -> Iterator[Metric]:
        yield from self._families.values()
        yield from self._histograms.values()


async def get_metrics(x: Exchange) -> bytes:
    """This node's metrics, in Prometheus's text format."""
    site, samples = x.site, Samples()
    status, jobs = await asyncio.gather(site.status(x.viewer).get(), _list_jobs(site))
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
        _add_histograms(samples, status)
        if jobs is not None:
            _add_jobs(samples, jobs, x.viewer)
        return generate_latest(samples)

    return await site.load.convert("", LARGE_BYTES, render)


async def _list_jobs(site: Site) -> list[JobInfo] | None:
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(site.listing.get(), LISTING_S)
    return None


def _add_cluster(samples: Samples, status: Status) -> None:
    live = status.live
    samples.add("ready", not unready(status))
    for node in status.nodes:
        for state in "serving", "recovering", "unreachable":
            samples.add("node_state", node.state == state, node=node.name, state=state)
        if node.release:
            samples.add("node_release", 1, node=node.name, release=node.release.name)
    for kind, number in ("shard", status.formats.shard), ("catalog", status.formats.catalog):
        if number:
            samples.add("format_in_force", number, kind=kind)
    for group, leader in enumerate(status.leaders):
        samples.add("group_has_leader", leader is not None, group=group)
    samples.add("full_teams", len(status.full_teams))
    samples.add("store_alarm", bool(status.store_alarm))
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
        if pool.slots is not None and pool.free is not None and pool.waiting is not None:
            wanted = pool.slots - pool.free + pool.waiting
            samples.add("pool_wanted_slots", wanted, handler=pool.handler, tags=tags)


def _own_replicas(status: Status) -> list[ReplicaStatus]:
    return [each for node in status.nodes if node.name == status.node for each in node.replicas]


def _add_replicas(samples: Samples, status: Status) -> None:
    for replica in _own_replicas(status):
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


def _add_histograms(samples: Samples, status: Status) -> None:
    for replica in _own_replicas(status):
        if replica.syncs:
            samples.add_histogram("sync_seconds", replica.group, [replica.syncs])
        if replica.commits:
            teams = replica.seals.values()
            answers = [Durations(team.seconds, team.counters["seal_seconds"]) for team in teams]
            samples.add_histogram("answer_seconds", replica.group, answers)
            samples.add_histogram("lateness_seconds", replica.group, [team.lateness for team in teams])
            samples.add_histogram("commit_seconds", replica.group, [replica.commits])


def _add_jobs(samples: Samples, jobs: list[JobInfo], viewer: Viewer) -> None:
    seen = [job for job in jobs if job.state != "closed" and sees_job(viewer, job.spec.team)]
    listed = job_metrics.worst(seen)
    samples.add("unlisted_jobs", len(seen) - len(listed))
    for job in listed:
        for metric, value, labels in job_metrics.figures(job):
            samples.add(metric, value, name=name_for(viewer, job.spec.team, job.name), **labels)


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
