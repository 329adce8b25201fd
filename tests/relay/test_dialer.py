"""How a worker chooses between its relay and the nodes."""

from math import inf
from random import Random

import pytest
from msgspec.structs import replace

from tallyhouse.config.profile import RELAY_VARIABLE, Profile
from tallyhouse.errors import Invalid, Unauthorized, Unavailable
from tallyhouse.wire.worker import DRAIN, Hello, Welcome
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.dialer import PROBE, RELAY, Dialer, Moved
from tests.worker.scripted import frames, tasks, welcome

NODES = {"a": "10.0.0.1:7000", "b": "10.0.0.2:7000", "c": "10.0.0.3:7000"}
WELCOME = Welcome(identity=b"i", worker=1, node="a", nodes=NODES)
PROFILE = Profile(cluster="c", token="t", nodes=NODES)


def on_a_node():
    dialer = Dialer(NODES, Random(1), 0.0, "/run/relay.sock")
    assert (dialer.dial.node, dialer.dial.host, dialer.dial.port) == (RELAY, "/run/relay.sock", 0)
    assert dialer.failed(Unavailable(), 0.0).node in NODES
    dialer.welcomed(WELCOME)
    return dialer


def test_a_worker_leaves_its_node_only_for_a_relay_that_answers_the_probe():
    dialer = on_a_node()
    assert not dialer.probed(b"", dialer.probe_at)
    assert dialer.probed(PROBE, now := dialer.probe_at)
    assert dialer.failed(Moved([RELAY]), now).node == RELAY
    dialer.welcomed(WELCOME)
    assert dialer.probe_at == inf


def test_a_relay_that_passes_probes_and_gives_no_welcome_is_tried_ever_less_often():
    dialer, tries = on_a_node(), 0
    while (now := dialer.probe_at) < 300:
        assert dialer.probed(PROBE, now)
        dialer.failed(Moved([RELAY]), now)
        dialer.failed(Unavailable(), now)
        dialer.welcomed(WELCOME)
        tries += 1
    assert 5 < tries < 15


def test_a_returning_worker_stops_its_offers_and_takes_those_on_their_way():
    core = WorkerCore(Hello(protocol=1, token="", name="w", handlers=[]), lambda _: None)
    core.connect(1)
    core.receive(welcome(), 0)
    core.return_to_relay(0)
    assert frames(core.flush(0))[0][0] == DRAIN
    started, _ = core.receive(tasks(1), 0.01)
    assert len(started) == 1 and not core.hangup
    core.flush(core.wake_at + 0.5)  # however late it wakes
    assert core.hangup.nodes == [RELAY]


def test_only_the_nodes_can_refuse_a_worker_for_good():
    dialer = Dialer(NODES, Random(1), 0.0, "127.0.0.1:9000")
    dialer.failed(Unauthorized(), 0.0)
    dialer.failed(Unauthorized(), 0.0)
    with pytest.raises(Unauthorized):
        dialer.failed(Unauthorized(), 0.0)


def test_a_worker_with_no_relay_never_probes():
    dialer = Dialer(NODES, Random(1), 0.0)
    dialer.welcomed(WELCOME)
    assert dialer.probe_at == inf
    assert dialer.failed(Moved([RELAY]), 0.0).node in NODES


def test_the_argument_wins_over_the_variable_and_that_over_the_profile(monkeypatch):
    monkeypatch.delenv(RELAY_VARIABLE, raising=False)
    profile = replace(PROFILE, relay="/profile")
    assert (PROFILE.choose_relay(None), profile.choose_relay(None)) == (None, "/profile")
    monkeypatch.setenv(RELAY_VARIABLE, "/variable")
    assert [profile.choose_relay(given) for given in (None, "/given", "")] == ["/variable", "/given", None]


@pytest.mark.parametrize("where", ["host:", "host:70000", "/" + "x" * 120, "a\0b", 7000])
def test_a_relay_that_names_no_place_is_refused(where):
    with pytest.raises(Invalid, match="relay"):
        PROFILE.choose_relay(where)


def test_a_token_leaves_the_machine_only_under_tls():
    places = "/run/relay.sock", "127.0.0.1:9000", "[::1]:9000", "10.0.0.9:9000", "relay.example:9000"
    assert [PROFILE.relay_tls(where) is not None for where in places] == [False, False, False, True, True]
