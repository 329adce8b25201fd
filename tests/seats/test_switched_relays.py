"""A lost node's relays bring their workers and tasks to other nodes, the dead ones' too."""

import itertools

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse import limits
from tallyhouse.wire import relay, worker
from tallyhouse.wire.frames import HEADER, PROTOCOL, frame
from tests.seats import machines

MACHINES, WORKERS_EACH = 24, 4
SEATS = MACHINES * WORKERS_EACH


class Machine(machines.Machine):
    """It keeps its workers' tasks for its next link. A dead worker acknowledges none."""

    def __init__(self, node, name, size, now):
        self.tickets, self.dead_at, self.identities = [], {}, {}
        super().__init__(node, name, size, now)

    def receive(self, data):
        for kind, count, payload in self._splitter.feed(data):
            told = payload[relay.SERIAL.size :]
            if kind == relay.TELL and HEADER.unpack_from(told)[1] == worker.WELCOME:
                self.identities[count] = decode(told[HEADER.size :], type=worker.Welcome).identity
            elif kind == relay.OFFERS:
                at = 0
                for _ in range(count):
                    at += relay.OFFER_HEAD.size + relay.OFFER_HEAD.unpack_from(payload, at)[0]
                for number, _, ticket in relay.TASK.iter_unpack(payload[at:]):
                    self.tickets.append((number, ticket))
                    self._received[number] += number not in self.dead_at

    def step(self, now):
        if now < self._speak_at:
            return
        self._speak_at, states = now + machines.PROMISE_S / 2, b""
        for number, count in enumerate(self._received.tolist()):
            silent_s = now - self.dead_at.get(number, now)
            flags = machines.LIVE & ~(relay.LIVE if silent_s > 0.3 else 0)
            states += relay.WORKER_STATE.pack(0, count, min(255, int(silent_s / relay.SILENCE_UNIT_S)), flags)
        head = relay.STATE_HEAD.pack(now, machines.PROMISE_S, 1)
        self.send(frame(relay.STATE, head + states, len(self._received)))

    def hello(self, number):
        busy = sum(number == each for each, _ in self.tickets)
        named = {"name": f"{self._name}-{number}", "identity": self.identities[number], "busy": busy}
        return worker.Hello(protocol=PROTOCOL, token="", handlers=[("h", None)], slots=limits.SLOTS, **named)

    def switch(self, bench, node):
        received = self._received
        super().__init__(bench.nodes[node], self._name, len(received) - 1, bench.now)
        self._received = received
        bench.run(0.005, leaders=False)
        for number in self.identities:
            self.send(frame(relay.JOIN, relay.SERIAL.pack(number) + encode(self.hello(number)), number))
        rows = [relay.SENT.pack(ticket, worker.HELD, 2000, number) for number, ticket in self.tickets]
        self.send(frame(relay.ROWS, b"".join(rows), len(rows)))
        self._speak_at = bench.now


@pytest.fixture
def bench_of(monkeypatch):
    monkeypatch.setattr(machines, "Machine", Machine)
    return lambda **spec: machines.Bench(MACHINES, WORKERS_EACH, **{"quorum": 0.9, "deadline": 2} | spec)


def kill_leaders_node(bench):
    """Returns the machines that it had."""
    theirs = list(bench.nodes.pop("a").machines.values())
    bench.shards[1].detach((0, "a"), bench.now)
    for machine, node in zip(theirs, itertools.cycle("bc")):
        machine.switch(bench, node)
    bench.run(0.05, leaders=False)
    bench.elect()
    return theirs


def deal_to_the_dead(bench):
    """One worker of each of a's machines has just died, and spare workers come later."""
    theirs = list(bench.nodes["a"].machines.values())
    for machine in theirs:
        machine.dead_at[1] = bench.now
    bench.submit()
    spare = Machine(bench.nodes["b"], "spare", 20, bench.now)
    bench.run(0.05)
    spare.join(bench.now)
    bench.run(0.3)
    return theirs, spare


def test_the_dead_that_a_relay_brings_stay_silent_and_their_seats_are_not_dealt_again(bench_of):
    bench = bench_of(fanout=SEATS, patience=0.2, late="carry")
    theirs, spare = deal_to_the_dead(bench)
    kill_leaders_node(bench)
    bench.run(0.5)
    assert bench.labels() == {"running": SEATS - len(theirs), "silent": len(theirs)}
    assert not spare.tickets


def test_with_a_longer_patience_their_seats_still_go_to_others(bench_of):
    bench = bench_of(fanout=SEATS, patience=1, deadline=10)
    theirs, spare = deal_to_the_dead(bench)
    kill_leaders_node(bench)
    bench.run(1.5)
    assert len(spare.tickets) == len(theirs)


@pytest.mark.parametrize("is_first", [False, True])
def test_one_that_has_come_back_elsewhere_without_its_task_is_not_silent(bench_of, is_first):
    """Its relay still has its old connection, and brings that."""
    bench = bench_of(fanout=SEATS, patience=0.2, late="carry")
    (mover, *others), _ = deal_to_the_dead(bench)

    def come_back():
        hello, there = mover.hello(1), Machine(bench.nodes["c"], "there", 1, bench.now)
        hello.busy, hello.held, hello.handlers = 0, 0, [("other", None)]
        bench.run(0.01)
        there.send(frame(relay.JOIN, relay.SERIAL.pack(1) + encode(hello), 1))
        there._speak_at = bench.now

    if is_first:
        come_back()
    kill_leaders_node(bench)
    if not is_first:
        come_back()
    bench.run(0.5)
    labels = bench.labels()
    assert labels.pop("silent") == len(others) and labels.keys() <= {"running", "waiting"}


def test_tasks_that_a_killed_node_never_sent_go_out_as_soon_as_its_relays_have_come(bench_of):
    bench = bench_of(fanout=SEATS // 4, patience=0.2, late="carry")
    bench.nodes["a"].freeze()
    bench.submit()
    assert 0 < sum(len(machine.tickets) for machine in bench.machines) < SEATS // 4
    kill_leaders_node(bench)
    bench.run(0.15)
    assert sum(len(machine.tickets) for machine in bench.machines) == SEATS // 4
