"""A leader that keeps stalling must still tell a gateway that it cannot hear it."""

from types import SimpleNamespace

import pytest

from tallyhouse.replica import server
from tallyhouse.replica.server import Server


class Silent:
    heard = 0.0


@pytest.mark.parametrize(("stalls", "stall_s", "hears"), [(10, 0.13, False), (1, 5.0, True)])
def test_only_the_time_that_it_was_stalled_is_excused(monkeypatch, stalls, stall_s, hears):
    link, now = Silent(), 0.01
    leader = SimpleNamespace(links={link}, _told=1, _listened_s={}, _listening_since=0.0, _unheard_s=0.35)
    leader.app = SimpleNamespace(leeway_s=lambda link: 0.0)
    monkeypatch.setattr(server, "monotonic", lambda: now)
    for _ in range(stalls):
        Server._note_silences(leader, now, 0.2)
        now += 0.2 + stall_s
        leader._listening_since = now
    assert Server._hears(leader, link) == hears
    link.heard = now
    assert Server._hears(leader, link)
