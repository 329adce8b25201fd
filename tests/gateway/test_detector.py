from random import Random

import numpy as np

from tallyhouse.liveness import _detector
from tallyhouse.liveness.detector import CAP_S, Detector
from tallyhouse.timers import BEAT_S

TICK_S = 0.02


class Fleet:
    def __init__(self, size, jitter_s=0.0):
        self.detector, self.now, self.silent = Detector(size), 0.0, 0  # the first `silent` send nothing
        self.live = np.ones(size, bool)
        self._random, self._jitter_s = Random(0), jitter_s
        self._beat_at = np.linspace(0, BEAT_S, size)
        self.run(10)

    def run(self, seconds):
        """The fewest workers that were live at any time."""
        fewest = len(self.live)
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            due = np.flatnonzero(self._beat_at <= self.now)
            due = due[due >= self.silent]
            self._beat_at[due] = [self.now + BEAT_S + self._random.uniform(0, self._jitter_s) for _ in due]
            self.detector.hear(due, self.now)
            self.live = self.detector.judge(np.ones(len(self.live), bool), self.live, self.now)
            fewest = min(fewest, int(self.live.sum()))
        return fewest


def test_one_worker_is_forgiven_a_missed_beat_but_never_past_the_cap():
    fleet = Fleet(100)
    fleet.silent = 1
    assert fleet.run(2 * BEAT_S) == 100
    assert fleet.run(CAP_S - 2 * BEAT_S) == 99


def test_a_wave_is_believed_sooner_than_one_silence():
    fleet = Fleet(100)
    fleet.silent = 30
    assert fleet.run(2 * BEAT_S) == 70


def test_a_short_pause_of_many_workers_is_not_a_wave():
    fleet = Fleet(1000)  # so that a crowd's beats are due within the pause
    fleet.run(60)
    fleet.silent = 300
    assert fleet.run(0.08) == 1000
    assert fleet.run(0.06) < 1000


def test_a_suspect_is_live_again_when_next_heard():
    fleet = Fleet(100)
    fleet.silent = 30
    fleet.run(2)
    fleet.silent = 0
    assert fleet.run(TICK_S) == 100


def test_late_beats_widen_the_margin_and_cause_no_suspicion():
    fleet = Fleet(100, jitter_s=0.2)
    assert fleet.detector.margin > Fleet(100).detector.margin
    assert fleet.run(10) == 100


def test_after_its_own_stall_it_gives_workers_a_beat_to_be_heard():
    fleet = Fleet(100)
    fleet.now, fleet.silent = fleet.now + 0.5, 90
    assert fleet.run(0.2) == 100
    assert fleet.run(0.2) == 10


def test_a_gateway_that_hears_nobody_suspects_its_network_until_the_cap():
    fleet = Fleet(1000)
    fleet.silent = 1000
    assert fleet.run(0.4) == 1000
    fleet.silent = 500  # half of the lost frames are resent later than the rest
    assert fleet.run(0.2) == 1000
    fleet.silent = 0
    assert fleet.run(1) == 1000
    fleet.silent = 1000
    assert fleet.run(CAP_S + TICK_S) == 0


def test_workers_that_missed_a_beat_are_live():
    fleet = Fleet(100)
    fleet.silent = 3
    assert fleet.run(0.4) == 100


def test_the_native_passes_agree_with_their_plain_statements():
    rng = np.random.default_rng(0)
    for _ in range(200):
        heard, (connected, live) = rng.uniform(8.8, 10, 50), rng.random((2, 40)) < 0.8
        silence, (overdue_s, other_s) = 10 - heard[:40], rng.uniform(0, 1, 2)
        overdue, alive = silence > overdue_s, np.empty(40, bool)
        counts = live, live & overdue & (silence < other_s), connected & overdue & (silence < 1)
        assert _detector.count(heard, connected, live, 10, overdue_s, other_s, 1) == tuple(map(sum, counts))
        _detector.judge(heard, connected, live, alive, 10, overdue_s, other_s)
        assert (alive == connected & (~overdue | live & (silence <= other_s))).all()
        gaps = np.frombuffer(_detector.hear(heard, np.flatnonzero(live), 10, overdue_s, 1))
        assert gaps.tolist() == silence[live & overdue & (silence < 1)].tolist()
        assert ((heard[:40] == 10) == live).all()
