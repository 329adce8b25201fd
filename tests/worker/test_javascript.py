"""The example worker in JavaScript keeps its seats through a lost connection and a frozen node."""

import contextlib
import select
import shutil
import time
from pathlib import Path

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import timers, values
from tallyhouse.config.profile import write_profile
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, frame
from tests.worker.hosts import running
from tests.worker.scripted import Gateway, outcomes, rows_in, tasks, welcome

JS_WORKER = Path(__file__).parents[2] / "examples/worker.js"
WORDS = {"handler": "words", "input": {"text": "two words"}}

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


def next_write(gateway):
    """The origins and kinds of the rows before the next BEAT, and the tasks that it acknowledges."""
    rows = []
    while True:
        kind, _, payload = gateway.frame()
        if kind == wire.BEAT:
            return rows, wire.RECEIVED.unpack(payload)[0]
        rows += [row[:2] for row in rows_in(kind, payload)]


def next_rows(gateway):
    return next(write for write in (next_write(gateway) for _ in range(40)) if write[0])


def test_it_acknowledges_tasks_and_begins_a_new_connection_with_its_inventory(gateway, profile):
    with running("node", JS_WORKER, profile):
        assert gateway.accept().held == 0
        assert next_write(gateway) == ([], 0)
        gateway.send(tasks(1, **WORDS))
        assert next_rows(gateway) == ([(1, values.FLOAT)], 1)
        gateway.send(outcomes(1, 1) + tasks(2, start_ms=60_000, **WORDS) + tasks(3, **WORDS))
        assert next_rows(gateway) == ([(3, values.FLOAT)], 3)
        hello = gateway.accept()
        assert (hello.busy, hello.held) == (1, 2)
        assert next_write(gateway) == ([(2, wire.HELD), (3, wire.HELD)], 1)
        assert next_write(gateway) == ([(3, values.FLOAT)], 1)


def test_it_is_back_within_its_grace_when_two_nodes_of_five_are_frozen(gateway, tmp_path):
    with contextlib.closing(Gateway()) as frozen:  # it takes connections, and says nothing
        nodes = {"a": gateway.address, "b": frozen.address, "c": frozen.address}
        nodes |= {"d": gateway.address, "e": gateway.address}
        write_profile(tmp_path / "js.toml", replace(gateway.profile, nodes=nodes))
        with running("node", JS_WORKER, tmp_path / "js.toml"):
            gateway.accept()
            for _ in range(4):  # a whole pass over the nodes
                next_write(gateway)
                lost_at = time.monotonic()
                gateway.accept()
                assert time.monotonic() - lost_at < timers.LONGEST_GRACE_S - timers.GATEWAY_SILENT_S


def test_what_is_no_number_is_an_error_and_not_a_score(gateway, profile, tmp_path):
    write_profile(profile, replace(gateway.profile, token="the-token"))
    echoing = JS_WORKER.read_text().replace("return input.text", "return input.score; input.text")
    (tmp_path / "worker.js").write_text(echoing.replace("async words", "async h"))
    with running("node", tmp_path / "worker.js", profile):
        gateway.accept()
        for origin, given in enumerate([{}, {"score": None}, {"score": "6"}, {"score": True}], 1):
            assert b"must return a number" in gateway.ask(origin, given)[1]
        assert gateway.ask(9, {"score": 0}) == (values.FLOAT, 0)


@contextlib.contextmanager
def behind_a_balancer(gateway, tmp_path):
    """The gateway stands for the balancer. Yields a listener at the nodes' own address."""
    with contextlib.closing(Gateway()) as node:
        write_profile(tmp_path / "js.toml", replace(gateway.profile, nodes={"balancer": gateway.address}))
        nodes = dict.fromkeys("abc", node.address)
        with running("node", JS_WORKER, tmp_path / "js.toml"):
            gateway.accept(welcome(nodes, echoes=True))
            next_write(gateway)
            yield node.listener


def test_behind_a_balancer_it_dials_nothing_else_and_outlasts_a_stale_backend(gateway, tmp_path):
    refusal = frame(wire.REJECT, encode({"error": "Unauthorized", "message": "another cluster's token"}))
    with behind_a_balancer(gateway, tmp_path) as nodes:
        for _ in range(8):
            gateway.accept(refusal)
        assert not select.select([nodes], [], [], 0)[0]


def test_it_races_a_balancers_connections_that_lead_to_the_silent_node(gateway, tmp_path):
    with behind_a_balancer(gateway, tmp_path), contextlib.ExitStack() as stack:
        gateway.beating = False
        first, *others = (stack.enter_context(gateway.listener.accept()[0]) for _ in range(4))
        assert [each.recv(100) for each in (first, *others)] == [frame(wire.BEAT)] * 4
        first.sendall(frame(wire.BEAT))
        assert HEADER.unpack_from(first.recv(1000))[1] == wire.HELLO
        assert [each.recv(100) for each in others] == [b""] * 3
