"""A link that stalls looks like its workers' deaths, so each gets the round's patience and no more."""

from collections import deque

import pytest

from tallyhouse.wire.frames import BUDGET_PROTOCOL, PACED_PROTOCOL, frame
from tallyhouse.wire.worker import BEAT
from tests.seats.bench import TICK_S, Bench
from tests.seats.test_roll_call import outcome

WHOLE = ("complete", {"fresh": 20})
WITHOUT_THE_DEAD = ("complete", {"fresh": 11, "silent": 9})


class Link:
    """One queue to gateway a, for nine of a round's twenty workers."""

    def __init__(self, **spec):
        self.bench = bench = Bench(**{"fanout": 20, "deadline": 2, "needs": ["t"], "patience": None} | spec)
        self.near = bench.hire("a" * 11, work_s=0, tags=["t"])
        self.far = bench.hire("a" * 9, work_s=0.6, tags=["t"])
        self._queue, self._free_at = deque(), 0.0
        self.carry(self.far)
        self.run(1)

    def carry(self, workers):
        for worker in workers:
            worker.send = lambda data, send=worker.send: self._queue.append((self._free_at, send, data))

    def fill(self, seconds):
        self._free_at = max(self._free_at, self.bench.now) + seconds

    def run(self, seconds, load=0):
        for _ in range(round(seconds / TICK_S)):
            self.fill(load * TICK_S)
            self.bench.run(TICK_S)
            while self._queue and self._queue[0][0] <= self.bench.now:
                _, send, data = self._queue.popleft()
                send(data)

    def submit(self):
        self.bench.run = lambda seconds: None
        self.bench.submit()
        del self.bench.run
        self.run(0.3)

    def kill(self, workers):
        self.submit()
        for worker in workers:
            worker.freeze()


@pytest.mark.parametrize("node", "ab")
def test_small_values_that_fill_it_take_no_seat(node):
    link = Link()
    link.carry(senders := link.bench.hire(node * 40))
    link.bench.witness(node)
    link.submit()
    for sender in senders:
        link.fill(0.03)
        sender.send(sender.core.flush(link.bench.now))
    link.run(1.6)
    assert outcome(link.bench) == [WHOLE]


def test_foreign_traffic_that_fills_it_takes_no_seat():
    link = Link()
    for _ in range(5):  # so that their beats come at different times
        link.carry(link.bench.hire("a"))
        link.run(0.25)
    link.submit()
    link.run(0.4, load=4)
    link.run(1.25)
    assert outcome(link.bench) == [WHOLE]


def lately_full(times=2, **spec):
    link = Link(**spec)
    for _ in range(times):
        link.fill(0.8)
        link.run(4)
    return link


@pytest.mark.parametrize("elects", [False, True])
def test_one_that_stops_with_no_sign_takes_no_seat(elects):
    link = Link()
    link.submit()
    link.fill(1.3)
    link.run(0.7)
    if elects:
        link.bench.elect()
    link.run(0.9)
    assert outcome(link.bench) == [WHOLE]


def test_a_round_that_starts_meanwhile_waits_for_its_workers():
    link = Link()
    link.fill(1.3)
    link.run(0.8)
    link.submit()
    link.run(1.4)
    assert outcome(link.bench) == [WHOLE]


@pytest.mark.parametrize(("patience", "seconds"), [(None, 5), (1.5, 1.5), (6, 6)])
def test_its_dead_are_awaited_for_the_patience(patience, seconds):
    link = lately_full(deadline=20, patience=patience)
    link.kill(link.far)
    link.run(seconds - 0.3)
    assert not link.bench.seals
    link.run(0.5)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


@pytest.mark.parametrize("hiccups", [1, 2])
def test_a_brief_patience_is_taken_at_its_word_after_hiccups(hiccups):
    link = lately_full(times=hiccups, patience=0.2)
    link.kill(link.far)
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


def test_the_dead_of_other_links_are_not_awaited():
    link = lately_full(patience=0.2)
    for worker in link.far + link.near:
        worker.work_s = None if worker in link.near[:9] else 0
    link.kill(link.near[:9])
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


@pytest.mark.parametrize("paused", ["workers", "gateway"])
def test_a_pause_at_either_end_is_not_taken_for_a_full_link(paused):
    link = Link(patience=0.2)
    for is_frozen, seconds in (True, 1), (False, 4):
        for each in link.far if paused == "workers" else [link.bench.nodes["a"]]:
            each.frozen = is_frozen
        link.run(seconds)
    link.kill(link.far)
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


AWAITED = ("partial", {"fresh": 11, "unknown": 9})


@pytest.mark.parametrize(
    ("job", "is_submitted", "sealed"),
    [
        ({}, True, AWAITED),
        ({"late": "carry"}, True, AWAITED),
        ({"every": 4}, True, AWAITED),
        ({"every": 4, "input": 0}, True, AWAITED),
        ({"every": 4, "input": 0, "late": "refuse"}, False, AWAITED),
        ({"every": 4, "input": 0}, False, AWAITED),
        ({"every": 4, "input": 0, "late": "carry"}, False, WITHOUT_THE_DEAD),
        ({"every": 4, "late": "carry"}, True, WITHOUT_THE_DEAD),
    ],
)
def test_the_dead_are_awaited_where_a_round_is_its_inputs_only_chance(job, is_submitted, sealed):
    bench = Bench(fanout=20, deadline=2, patience=None, **job)
    bench.hire("a" * 11, work_s=0)
    far = bench.hire("a" * 9, work_s=0.6)
    bench.run(2.5)
    earlier, had = len(bench.seals), len(far[0].tasks)
    if is_submitted:
        bench.submit()
    while len(far[0].tasks) == had:
        bench.run(0.05)
    bench.run(0.3)
    for worker in far:
        worker.freeze()
    bench.run(1.8)
    assert outcome(bench)[earlier:] == [sealed]


def test_spare_workers_complete_a_short_round_whose_dead_are_awaited_past_its_deadline():
    link = Link(quorum=0.9)
    link.submit()
    link.bench.hire("b" * 9, work_s=0.1, tags=["t"])
    for worker in link.far:
        worker.freeze()
    link.run(1.6)
    assert outcome(link.bench) == [WHOLE]


def test_a_beat_of_protocol_3_acknowledges_tasks_though_it_has_its_workers_clock():
    bench = Bench()
    [worker] = bench.hire("a", up_to=3)
    worker.send(frame(BEAT, bytes([7, 0, 255, 255])))
    bench.run(TICK_S)
    assert worker.node.gateway.roster.received[worker.connection] == 7


def test_a_worker_is_welcomed_in_the_newest_version_that_both_speak():
    bench = Bench(fanout=4)
    workers = [bench.hire("a", work_s=0, up_to=version)[0] for version in (1, 2, 3, 99)]
    bench.submit()
    assert [each.core.welcome.protocol for each in workers] == [
        1,
        PACED_PROTOCOL,
        3,
        BUDGET_PROTOCOL,
    ]
    assert outcome(bench) == [("complete", {"fresh": 4})]
