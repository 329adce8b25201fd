"""A team that fills a gateway leaves room for another."""

from random import Random

import pytest
from msgspec.msgpack import encode

from tallyhouse.config import tokens
from tallyhouse.gateway.core import Gateway
from tallyhouse.wire.frames import PROTOCOL, frame
from tallyhouse.wire.relay import LINK, RELAY_PROTOCOL, LinkHello
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HELLO, Hello


def worker(token):
    return frame(HELLO, encode(Hello(protocol=PROTOCOL, token=token, name="w", handlers=[("h", None)])))


def relay(token):
    return frame(LINK, encode(LinkHello(protocol=RELAY_PROTOCOL, token=token, name="r")))


def fill(gateway, greeting, team):
    """The connections that it let in."""
    token, joined = tokens.issue(b"secret", "0" * 16, "worker", team=team), []
    while connection := gateway.numbers.take():
        gateway.connections.connect(connection, 1.0)
        gateway.receive(Spans.of([(connection, greeting(token))]), 1.0)
        gateway.step(1.0)
        if gateway.take_writes()[1]:
            gateway.numbers.give_back(connection)
            break
        joined.append(connection)
    return joined


@pytest.mark.parametrize(("greeting", "size", "links"), [(worker, 480, 4095), (relay, 4096, 480)])
def test_its_last_connections_go_to_teams_that_have_few(monkeypatch, greeting, size, links):
    monkeypatch.setattr("tallyhouse.limits.RELAY_LINKS", links)
    gateway = Gateway("a", b"secret", lambda token: None, Random(0), size=size)
    greedy = fill(gateway, greeting, "greedy")
    assert [len(fill(gateway, greeting, team)) for team in ("modest", "", "greedy")] == [10, 6, 0]
    gateway.connections.close_all(greedy)
    for connection in greedy:
        gateway.numbers.give_back(connection)
    assert (len(greedy), len(fill(gateway, greeting, "greedy"))) == (450, 434)
