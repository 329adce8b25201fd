"""How little a relay adds to a round's time."""

import random

import pytest
from msgspec.msgpack import encode

from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.presence.relays import Rhythm
from tallyhouse.wire import relay as wire
from tallyhouse.wire.frames import frame
from tallyhouse.wire.mesh import TICK_S
from tallyhouse.wire.spans import Spans
from tests.relay.bench import LINK_HELLO


@pytest.mark.parametrize("trip_s", [0.0002, 0.01])
def test_a_relay_is_asked_to_lead_each_tick_by_its_round_trip_and_no_more(trip_s):
    gateway, now, lead_s = Gateway("a", bytes(32), str, random.Random(0), 16), 100.0, 0.02
    link, on_their_way = gateway.numbers.take(), []
    gateway.connections.connect(link, now)
    gateway.receive(Spans.of([(link, frame(wire.LINK, encode(LINK_HELLO)))]), now)
    gateway.step(now)
    for _ in range(2500):
        now += TICK_S
        on_their_way.append(now - lead_s - 0.003)
        arrived = [stamp for stamp in on_their_way if stamp + trip_s <= now]
        del on_their_way[: len(arrived)]
        states = b"".join(frame(wire.STATE, wire.STATE_HEAD.pack(stamp, 0.1, 1)) for stamp in arrived)
        gateway.receive(Spans.of([(link, states + frame(wire.PING))]), now)
        [(_, written)] = gateway.relays.flush(Rhythm(now + TICK_S, TICK_S), now)
        lead_s = now + TICK_S - wire.PULSE_BODY.unpack(written[-wire.PULSE_BODY.size :])[1]
    assert trip_s - 0.004 < lead_s < trip_s + 0.001
