"""A follower whose leader is late asks the rest of that leader's node."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tallyhouse.replica import leader_probe
from tests.sim.clock import Clock


class Follower:
    """Its leader, on node a, is overdue from the start."""

    def __init__(self, monkeypatch):
        self.clock, self.delay_s = Clock(), 0.0
        self.front, self.other = (
            Mock(greeting=SimpleNamespace(node=node, role="front"), heard=-1.0, least_round_trip_s=0.0)
            for node in "ab"
        )
        self.links, self.host = [self.front, self.other], Mock(overdue_leader=Mock(return_value="a"))
        self.host.latency.trip_s = 0.0
        loop = SimpleNamespace(
            call_later=lambda wait_s, *call: self.clock.after(wait_s + self.delay_s, *call)
        )
        monkeypatch.setattr(leader_probe, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
        monkeypatch.setattr(leader_probe, "monotonic", lambda: self.clock.now)
        self.probe = leader_probe.LeaderProbe(self)

    def gives_up_within(self, seconds):
        self.host.disconnected.reset_mock()
        self.probe.look(self.clock.now)
        self.clock.run(seconds)
        return self.host.disconnected.called

    def hear(self, link, after_s):
        self.clock.after(after_s, lambda: setattr(link, "heard", self.clock.now))


@pytest.fixture
def follower(monkeypatch):
    return Follower(monkeypatch)


def test_a_leader_whose_whole_node_is_silent_is_given_up_at_once_each_time(follower):
    follower.hear(follower.other, 0.001)
    assert follower.gives_up_within(0.025)
    assert follower.front.send.called and not follower.other.send.called
    follower.clock.run(10)
    assert follower.gives_up_within(0.025)


@pytest.mark.parametrize(("trip_s", "answer_s"), [(0, 0.005), (0.05, 0.12)])
def test_a_slow_leader_whose_node_answers_keeps_its_time(follower, trip_s, answer_s):
    follower.front.least_round_trip_s = trip_s
    follower.front.send.side_effect = lambda _: follower.hear(follower.front, answer_s)
    assert not follower.gives_up_within(1)
    assert follower.front.send.call_count <= leader_probe.PROMPT_PROBES


def test_a_follower_that_stalls_itself_concludes_nothing(follower):
    follower.delay_s = 0.05
    assert not follower.gives_up_within(1)


def test_a_follower_that_stalled_once_asks_again(follower):
    follower.delay_s = 0.015
    follower.clock.after(0.001, lambda: setattr(follower, "delay_s", 0.0))
    assert follower.gives_up_within(0.06)


def test_after_a_node_that_had_only_stalled_it_waits_out_the_usual_timeout(follower):
    follower.hear(follower.front, 0.08)
    assert follower.gives_up_within(1)
    assert not follower.gives_up_within(leader_probe.SHY_S)
    assert follower.gives_up_within(1)


def test_a_node_that_is_lost_just_after_it_answered_is_given_up_as_soon(follower):
    follower.hear(follower.front, 0.005)
    assert follower.gives_up_within(0.045)
