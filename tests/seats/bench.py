"""The real leader, gateway and worker cores, joined by queues on a made-up clock.

A test reads as a story: it starts workers, submits an input, makes a fault and asks for the labels.
When one fails, pytest shows the trace: each message about seats, each fault and each seal, with its time.
Entries commit at once, and every message is encoded and decoded as on a real link.
"""

import itertools
from collections import Counter, deque
from random import Random

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.gateway.core import Gateway
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.shard import Shard
from tallyhouse.timers import default_patience_s, grace_s
from tallyhouse.wire import bitmaps
from tallyhouse.wire.calls import CreateJob, Submit
from tallyhouse.wire.frames import PROTOCOL
from tallyhouse.wire.mesh import Report, Update, round_key
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import ABSTAINED, ERROR, Hello
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore

TICK_S = 0.005
FAIL = ERROR, results.NO_WORD, b"it went wrong"
ABSTAIN = ABSTAINED, results.NO_WORD, b"it cannot be answered"


class Worker:
    """It answers each task after `work_s`, or only when told to if that is None."""

    def __init__(self, bench, name, work_s, value, hello):
        self.name, self.work_s, self.value = name, work_s, value
        self.core = WorkerCore(hello, lambda welcome: None)
        self.tasks = []  # all that it has been given
        self.frozen = False
        self.node = self.connection = None
        self._bench = bench

    def connect(self, node):
        """Any connection that it had is left half open."""
        self._bench.note(f"{self.name} connects to {node}")
        self.node = self._bench.nodes[node]
        self.connection = self.node.accept(self)
        self.node.unread[self.connection] = self.core.connect(self._bench.now + 60)

    def hang_up(self):
        self._bench.note(f"{self.name} closes its connection")
        self.node.closed.append(self.connection)
        self.node = None
        self.core.disconnect()

    def freeze(self):
        self._bench.note(f"{self.name} freezes")
        self.frozen = True

    def answer(self, task=None):
        result = self.value if self.value is FAIL or self.value is ABSTAIN else results.of_value(self.value)
        self.core.finish(task or self.tasks[-1], result, self._bench.now)

    def send(self, data):
        self.node.unread[self.connection] = self.node.unread.get(self.connection, b"") + data

    def step(self, now):
        for task in list(self.core.tasks.values()):
            if not task.row and self.work_s is not None and now >= task.starts + self.work_s:
                self.answer(task)
        if self.node and self.core.wake_at <= now and (data := self.core.flush(now)):
            self.send(data)


class Node:
    """One gateway, and its links to the shards' leaders."""

    is_busy = False  # see the fixture `busy_gateways`

    def __init__(self, bench, name):
        self.name = name
        self.gateway = Gateway(name, b"secret", lambda token: None, Random(name), size=256)
        self.unread, self.closed = {}, []
        self.reports, self.updates = deque(), deque()  # on their way, each with its shard
        self.lagging = False  # its reports are held up
        self.frozen = self.gone = False  # the second is the followers' view of it
        self._bench, self._workers, self._numbers = bench, {}, itertools.count(1)

    def accept(self, worker):
        connection = next(self._numbers)
        self._workers[connection] = worker
        self.gateway.connections.connect(connection, self._bench.now)
        return connection

    def lag(self):
        self._bench.note(f"{self.name}'s reports are held up")
        self.lagging = True

    def freeze(self, gone=False):
        self._bench.note(f"{self.name} freezes" + (", with its whole node" if gone else ""))
        self.frozen, self.gone = True, gone

    def recover(self):
        self._bench.note(f"{self.name} recovers")
        self.lagging = self.frozen = self.gone = False

    def kill(self):
        self._bench.note(f"{self.name} is killed")
        del self._bench.nodes[self.name]
        for shard in self._bench.shards.values():
            shard.detach((0, self.name), self._bench.now)
        for worker in self._workers.values():
            if worker.node is self:
                worker.node = None
                worker.core.disconnect()

    def step(self, now):
        """As its server does: when something has arrived, or at the time that it asked for."""
        gateway = self.gateway
        if not (self.is_busy or self.unread or self.closed or self.updates or gateway.wake_at <= now):
            return
        while self.updates:
            gateway.update(*self.updates.popleft(), now)
        gateway.receive(Spans.of(self.unread.items()), now)
        for connection in self.closed:
            gateway.connections.close(connection)
        self.unread, self.closed = {}, []
        self.reports += [(shard, decode(encode(report), type=Report)) for shard, report in gateway.step(now)]
        gateway.send(now)
        for connection, data in itertools.chain(*gateway.outbox.writes):
            worker = self._workers[connection]
            if (worker.node, worker.connection) == (self, connection):
                worker.tasks += worker.core.receive(data, now)[0]
        gateway.outbox.writes, gateway.connections.drops = [], []


class Bench:
    """Gateways a, b and c of a cluster that has been up for a while, and job 1 on shard 1."""

    def __init__(self, shards=1, **spec):
        self.now, self.workers, self.inputs_sent = 100.0, [], Counter()
        self.nodes = {name: Node(self, name) for name in "abc"}
        self.shards = {number: self._new_shard(shards) for number in range(1, shards + 1)}
        self._homes, self._terms, self._requests = {}, itertools.count(1), itertools.count()
        self.elect()
        self.job(1, **spec)
        self.run(3.1)

    @property
    def seals(self):
        return [seal for shard in self.shards.values() for seal in shard.seals]

    def note(self, text):
        print(f"{self.now - 100:7.3f}  {text}")

    def job(self, job, shard=1, input=None, **fields):
        """Unless a story names a patience, it is the shortest default and one grace at most.

        So a long wait hides no mistake. A story that gives None has the job's own default.
        """
        defaults = {"handler": "h", "aggregate": Sum(), "fanout": 3, "quorum": 1.0, "deadline": 10}
        defaults["patience"] = grace_s(default_patience_s(fields.get("deadline", 10), is_only_chance=False))
        spec, standing = JobSpec(**defaults | fields), None if input is None else values.encode(input)
        self._homes[job] = self.shards[shard]
        self._homes[job].leader.command(CreateJob(job=job, name=f"j{job}", spec=spec, input=standing), id)

    def hire(self, nodes, work_s=None, value=1, version=None, wrap_core=None, token="", **fields):
        """One worker on each of these nodes, which may repeat."""
        hired = []
        for node in nodes:
            name = f"w{len(self.workers) + 1}"
            hello = Hello(protocol=PROTOCOL, token=token, name=name, handlers=[("h", version)], **fields)
            hired.append(Worker(self, name, work_s, value, hello))
            if wrap_core:
                hired[-1].core = wrap_core(hired[-1].core)
            self.workers.append(hired[-1])
            hired[-1].connect(node)
        self.run(0.05)
        return hired

    def witness(self, node):
        """A worker of no job, whose beats show that the node can hear."""
        hello = Hello(protocol=PROTOCOL, token="", name="witness", handlers=[("other", None)])
        self.workers.append(Worker(self, hello.name, None, 1, hello))
        self.workers[-1].connect(node)

    def submit(self, count=1, job=1, input=0, key=None):
        for _ in range(count):
            request = next(self._requests).to_bytes(4)
            call = Submit(job=job, input=values.encode(input), request=request, key=key)
            self._homes[job].leader.command(CheckedSubmit(call, 1 << 30), id)
        self.run(0.1)

    def enqueue(self, count, job=1, **fields):
        """A backlog, with keys. It names no version unless it is given one."""
        for _ in range(count):
            number = next(self._requests)
            call = Submit(job=job, input=values.encode(0), request=number.to_bytes(4), key=f"in-{number}")
            call = replace(call, **{"is_backlog": True, "is_chosen": "version" not in fields} | fields)
            self._homes[job].leader.command(CheckedSubmit(call, 1 << 30), id)
        self.run(0.1)

    def blocked(self, job=1):
        shard = self._homes[job]
        return shard.leader.why_blocked(shard.machine.jobs[job])

    def elect(self):
        """A new leader for each shard, which has only what a snapshot holds."""
        self.note("a new leader takes over")
        term = next(self._terms)
        for shard in self.shards.values():
            shard.follow(self.now)
            shard.restore(shard.snapshot()(), self.now)
            shard.lead(term, self.now)

    def restart(self, name):
        self.note(f"{name} starts")
        self.nodes[name] = Node(self, name)
        for shard in self.shards.values():
            shard.attach((0, name), self.now)

    def labels(self, number=1, job=1):
        """How many seats of an open round have each label, leaving out those that none has."""
        leader = self._homes[job].leader
        open_round = leader.rounds[round_key(job, number)]
        labels = leader._tending.offers_for(open_round).labels(open_round)
        return {name: seats.bit_count() for name, seats in labels._asdict().items() if seats}

    def run(self, seconds, leaders=True):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for worker in self.workers:
                if not worker.frozen:
                    worker.step(self.now)
            for node in self.nodes.values():
                if not node.frozen:
                    node.step(self.now)
            if leaders:
                self._step_leaders()

    def _new_shard(self, shards=1):
        surroundings = Surroundings(lambda name: self.nodes[name[1]].gone, nodes=len(self.nodes))
        self.surroundings, surroundings.place = surroundings, (0, shards)
        shard = Shard("test", ShardClock(0.0), surroundings, Random(0))
        for name in self.nodes:
            shard.attach((0, name), self.now)
        return shard

    def _step_leaders(self):
        for node in self.nodes.values():
            while node.reports and not node.lagging:
                shard, report = node.reports.popleft()
                for seats in report.rounds:
                    for key in (seats.key, *seats.alike):
                        self.note(f"{node.name} says of {_round(key)}: {_told(seats)}")
                self.shards[shard].report((0, node.name), report, self.now)
        for number, shard in self.shards.items():
            sealed = len(shard.seals)
            if entry := shard.propose(self.now):
                shard.apply(entry, self.now)
            for seal in shard.seals[sealed:]:
                self.note(
                    f"sealed {_round(round_key(seal.job_id, seal.round))}: {seal.status}, {counts(seal)}"
                )
            for (_, name), update in shard.leader.updates(self.now):
                for order in (each for some in update.fills for each in some.one_by_one()):
                    self.inputs_sent[order.key, name] += order.terms is not None
                    self.note(f"{name} is told of {_round(order.key)}: {_shown(order, 'add withdraw')}")
                self.nodes[name].updates.append((number, decode(encode(update), type=Update)))


def counts(seal):
    """As `Bench.labels` gives them."""
    labels = {
        name: getattr(seal, name) for name in ("fresh", "waiting", "unknown", "silent", "failed", "unoffered")
    }
    labels["running"] = seal.owed - seal.waiting - seal.unknown
    return {name: count for name, count in labels.items() if count}


def _round(key):
    return f"job {key >> 32} round {key & 0xFFFFFFFF}"


def _told(seats):
    parts = [_shown(seats, "waiting running withdrawn")]
    for each in seats.progress:
        parts.append(f"in attempt {each.attempt}, {_shown(each, 'sent reached dropped handed_back')}")
    for each in seats.absences:
        parts.append(f"{'excused' if each.is_excused else 'absent'} {_shown(each, 'seats')}")
    return "; ".join(parts)


def _shown(message, names):
    seats = {name: bitmaps.numbers(bitmaps.unpack(getattr(message, name))).tolist() for name in names.split()}
    return ", ".join(f"{name} {numbers}" for name, numbers in seats.items() if numbers) or "nothing"
