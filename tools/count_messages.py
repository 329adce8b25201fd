"""Counts what shards' leaders and gateways cost as a cluster grows, with its load in proportion.

Run `python tools/count_messages.py [NODES ...]`. It joins the real cores on a made-up clock, so it needs one
core, and prints a Markdown table. Each node has one gateway and leads one shard, with the storm's rate of
rounds and a twentieth of its workers and results. Entries commit at once, and sockets cost nothing.
"""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from random import Random
from time import thread_time

import click
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.gateway.core import Gateway
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.presence.gateways import Name
from tallyhouse.rounds.leading.seating.homes import LEAST_RELAYS
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import CreateJob, Submit
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.mesh import Report, Update
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore

GATEWAYS, WORKERS, REPLICAS = 1, 672, 3  # for each node, gateway and shard
JOBS, FANOUT, PERIOD_S = 167, 100, 2.0  # for each shard
WORK_S = 0.1, 0.7  # the least and the most
SLOTS = {None: 256, "rate": 256, "slots": 5}  # for each worker, by what queued inputs wait for
QUEUED = 6  # inputs for each job
STEP_S, JOIN_S, WARM_S, TIMED_S = 0.002, 0.6, 5.0, 2.4

_report, _update, _one = Decoder(Report), Decoder(Update), results.of_value(1)


class Workers:
    """One gateway's. Their work is not counted."""

    def __init__(self, gateway: Gateway, name: Name, slots: int, now: float) -> None:
        self.unread: dict[int, bytes] = defaultdict(bytes)
        self._cores: dict[int, WorkerCore] = {}
        self._timers: list[tuple[float, int, int, object]] = []
        self._wakes: dict[int, float] = {}
        self._rng, self._serials = Random(str(name)), itertools.count()
        for number in range(1, WORKERS + 1):
            hello = Hello(
                protocol=PROTOCOL, token="", name=f"{name}{number}", handlers=[("h", None)], slots=slots
            )
            self._cores[number] = WorkerCore(hello, lambda welcome: None)
            gateway.connections.connect(number, now)
            self.unread[number] = self._cores[number].connect(now + 60)

    def kill_one(self) -> None:
        del self._cores[self._rng.choice(list(self._cores))]

    def receive(self, number: int, data: bytes, now: float) -> None:
        if core := self._cores.get(number):
            for task in core.receive(data, now)[0]:
                self._at(task.starts + self._rng.uniform(*WORK_S), number, task)
            self._plan(number, now)

    def step(self, now: float) -> None:
        while self._timers and self._timers[0][0] <= now:
            at, _, number, task = heapq.heappop(self._timers)
            if not (core := self._cores.get(number)) or (task is None and at != self._wakes.get(number)):
                continue
            if task is None:
                del self._wakes[number]
            else:
                core.finish(task, _one, now)  # type: ignore[arg-type]
            if core.wake_at <= now:
                self.unread[number] += core.flush(now)
            self._plan(number, now)

    def _plan(self, number: int, now: float) -> None:
        at = max(self._cores[number].wake_at, now + STEP_S / 2)
        if at < self._wakes.get(number, math.inf):
            self._wakes[number] = at
            self._at(at, number, None)

    def _at(self, at: float, number: int, task: object) -> None:
        heapq.heappush(self._timers, (at, next(self._serials), number, task))


class Cluster:
    def __init__(self, nodes: int, relayed: bool, queued: str | None) -> None:
        self.now, self._relayed, self._queued = 100.0, relayed, queued
        self.counts: dict[str, float] = defaultdict(float)
        self.statuses: Counter[str] = Counter()
        names = [(index, f"n{node:02}") for node in range(nodes) for index in range(GATEWAYS)]
        self._gateways = {
            name: Gateway(name[1], b"secret", lambda token: None, Random(str(name)), 1024) for name in names
        }
        self._workers = {
            name: Workers(each, name, SLOTS[queued], self.now) for name, each in self._gateways.items()
        }
        self._steps = dict.fromkeys(names, (0.0, 0.0))  # the soonest and the latest time of its next
        self._updates: dict[Name, list[tuple[int, bytes]]] = defaultdict(list)
        self._reports: dict[int, list[tuple[Name, bytes]]] = defaultdict(list)
        self._shards, self._rng = {}, Random(0)
        for index in range(nodes):
            place = Surroundings(lambda name: False, node=f"n{index:02}", nodes=nodes, place=(index, nodes))
            shard = self._shards[index + 1] = Shard("count", ShardClock(0.0), place, Random(index))
            for name in names:
                shard.attach(name, self.now)
            shard.lead(1, self.now)

    def create_jobs(self) -> None:
        spec = JobSpec(handler="h", aggregate=Sum(), fanout=FANOUT, every=PERIOD_S, deadline=PERIOD_S)
        if self._queued:
            spec = replace(spec, every=None, rate=FANOUT / PERIOD_S if self._queued == "rate" else None)
        for index in range(JOBS):
            for number, shard in self._shards.items():
                assert shard.leader
                job, input = number * JOBS + index, values.encode(0)
                standing = {} if self._queued else {"input": input, "start_in": 0.5}
                shard.leader.command(CreateJob(job=job, name=f"j{job}", spec=spec, **standing), id)
            self.run(PERIOD_S / JOBS)
            for (number, shard), turn in itertools.product(
                self._shards.items(), range(QUEUED if self._queued else 0)
            ):
                assert shard.leader
                request = f"{index} {turn}".encode()
                submit = Submit(job=number * JOBS + index, input=values.encode(turn), request=request)
                shard.leader.command(CheckedSubmit(submit, 1 << 30), id)

    def run(self, seconds: float, deaths: float = 0.0) -> None:
        """`deaths` is the share of the workers that fall silent each second."""
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for name, workers in self._workers.items():
                if self._rng.random() < deaths * WORKERS * STEP_S:
                    workers.kill_one()
                workers.step(self.now)
                soonest, latest = self._steps[name]
                if self.now >= (soonest if workers.unread or self._updates[name] else max(soonest, latest)):
                    self._step_gateway(name, workers)
            for number, shard in self._shards.items():
                self._step_leader(number, shard)

    def _step_gateway(self, name: Name, workers: Workers) -> None:
        gateway, now = self._gateways[name], self.now
        reads = Spans.of([(number, data) for number, data in workers.unread.items() if data])
        workers.unread.clear()
        began = thread_time()
        for shard, data in self._updates.pop(name, ()):
            gateway.update(shard, _update.decode(data), now)
        gateway.receive(reads, now)
        for shard, report in gateway.step(now):
            if self._relayed:
                report.load = report.load._replace(relayed=report.load.workers, relays=LEAST_RELAYS)
            self._reports[shard].append((name, self._sent("reports", report)))
        gateway.send(now)
        writes, _ = gateway.take_writes()
        self._steps[name] = gateway.next_step(now), gateway.wake_at
        self.counts["gateways"] += thread_time() - began
        for number, data in itertools.chain(*writes):
            workers.receive(number, data, now)

    def _step_leader(self, number: int, shard: Shard) -> None:
        now, began = self.now, thread_time()
        poked = [
            shard.report(name, _report.decode(data), now) for name, data in self._reports.pop(number, ())
        ]
        if any(poked) or now >= shard.wake_at():
            if entry := shard.propose(now):
                shard.apply(entry, now)
            assert shard.leader
            for name, update in shard.leader.updates(shard.clock.read(now)):
                self._updates[name].append((number, self._sent("updates", update)))
        self.counts["leaders"] += thread_time() - began
        for seal in shard.seals:
            self.counts["results"] += seal.fresh
            self.counts["elapsed"] += seal.elapsed
            self.statuses[seal.status] += 1
        shard.seals, shard.machine.records = [], []

    def _sent(self, kind: str, message: Report | Update) -> bytes:
        data = encode(message)
        self.counts[kind] += 1
        self.counts["bytes"] += len(data)
        return data


def measure(sizes: tuple[int, ...], relayed: bool, deaths: float, queued: str | None) -> list[list[Cluster]]:
    """All run in step, with copies of the small ones, so that all sizes find the host alike."""
    copies = [[Cluster(nodes, relayed, queued) for _ in range(max(sizes) // nodes)] for nodes in sizes]
    clusters = list(itertools.chain(*copies))
    for cluster in clusters:
        cluster.run(JOIN_S)
        cluster.create_jobs()
        cluster.run(WARM_S)
        cluster.counts.clear()
        cluster.statuses.clear()
    for _ in range(round(TIMED_S / STEP_S)):
        for cluster in clusters:
            cluster.run(STEP_S, deaths)
    return copies


def describe(nodes: int, copies: list[Cluster]) -> list[str]:
    cluster, seals = copies[0], copies[0].statuses.total()
    counts = {name: sum(each.counts[name] for each in copies) / len(copies) for name in cluster.counts}
    each = {name: count / counts["results"] for name, count in counts.items()}
    return [
        str(nodes),
        f"{GATEWAYS * nodes * REPLICAS:,}",
        *(f"{counts[kind] / TIMED_S / nodes:,.0f}" for kind in ("reports", "updates")),
        f"{each['reports'] + each['updates']:.3f}",
        f"{each['bytes']:,.0f}",
        *(f"{each[part] * 1e6:.1f}" for part in ("leaders", "gateways")),
        f"{counts['elapsed'] / seals * 1000:.0f}",
        f"{cluster.statuses['complete'] / seals:.1%}",
    ]


@click.command()
@click.argument("sizes", nargs=-1, type=click.IntRange(REPLICAS))
@click.option("--direct", is_flag=True, help="Deal as to direct workers, and not as behind relays.")
@click.option("--deaths", type=click.FloatRange(0, 0.1), default=0.0, help="The share that die each second.")
@click.option("--queued", type=click.Choice(["rate", "slots"]), help="Submit inputs, which wait for that.")
def main(sizes: tuple[int, ...], direct: bool, deaths: float, queued: str | None) -> None:
    heads = [
        "Nodes", "Gateways' links a node", "Reports a second a node", "Updates", "Messages a result",
        "Bytes", "Leaders' µs", "Gateways' µs", "Mean round, ms", "Complete",
    ]  # fmt: skip
    sizes = sizes or (3, 12, 24)
    rows = map(describe, sizes, measure(sizes, not direct, deaths, queued))
    for row in itertools.chain([heads, ["---"] * len(heads)], rows):
        print(f"| {' | '.join(row)} |", flush=True)


if __name__ == "__main__":
    main()
