"""A link that is seen to queue takes no seat from its workers, though their gateway hears others well."""

from collections import deque

import pytest

from tallyhouse.wire.frames import PACED_PROTOCOL, TIMED_PROTOCOL
from tests.seats.bench import TICK_S, Bench
from tests.seats.test_roll_call import outcome

WHOLE = ("complete", {"fresh": 20})
WITHOUT_THE_DEAD = ("complete", {"fresh": 11, "silent": 9})


class Link:
    """One queue to gateway a, for nine of a round's twenty workers."""

    def __init__(self, **spec):
        self.bench = bench = Bench(**{"fanout": 20, "deadline": 2, "needs": ["t"]} | spec)
        self.near = bench.hire("a" * 11, work_s=0, tags=["t"], up_to=TIMED_PROTOCOL)
        self.far = bench.hire("a" * 9, work_s=0.6, tags=["t"], up_to=TIMED_PROTOCOL)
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
def test_small_values_that_fill_it_show_their_delay_at_any_gateway(node):
    link = Link()
    link.carry(senders := link.bench.hire(node * 40, up_to=TIMED_PROTOCOL))
    link.bench.witness(node)
    link.submit()
    for sender in senders:
        link.fill(0.03)
        sender.send(sender.core.flush(link.bench.now))
    link.run(1.6)
    assert outcome(link.bench) == [WHOLE]


def test_foreign_traffic_shows_in_the_frames_that_pass_as_its_queue_grows():
    link = Link()
    for _ in range(5):  # so that their beats come at different times
        link.carry(link.bench.hire("a", up_to=TIMED_PROTOCOL))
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
def test_one_that_has_lately_been_full_may_be_so_again_with_no_sign(elects):
    link = lately_full()
    link.submit()
    link.fill(1.3)
    link.run(0.7)
    if elects:
        link.bench.elect()
    link.run(0.9)
    assert outcome(link.bench) == [WHOLE]


def test_a_round_that_starts_meanwhile_waits_for_its_workers():
    link = lately_full()
    link.fill(1.3)
    link.run(0.8)
    link.submit()
    link.run(1.4)
    assert outcome(link.bench) == [WHOLE]


@pytest.mark.parametrize(("patience", "seconds"), [(0.2, 3), (6, 6)])
def test_its_dead_are_awaited_for_one_way_back_or_the_patience(patience, seconds):
    link = lately_full(deadline=20, patience=patience)
    link.kill(link.far)
    link.run(seconds - 0.3)
    assert not link.bench.seals
    link.run(0.5)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


def test_a_death_wave_is_not_awaited_after_one_hiccup():
    link = lately_full(times=1)
    link.kill(link.far)
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


def test_the_dead_of_other_links_are_not_awaited():
    link = lately_full()
    for worker in link.far + link.near:
        worker.work_s = None if worker in link.near[:9] else 0
    link.kill(link.near[:9])
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


@pytest.mark.parametrize("paused", ["workers", "gateway"])
def test_a_pause_at_either_end_is_not_taken_for_a_full_link(paused):
    link = Link()
    for is_frozen, seconds in (True, 1), (False, 4):
        for each in link.far if paused == "workers" else [link.bench.nodes["a"]]:
            each.frozen = is_frozen
        link.run(seconds)
    link.kill(link.far)
    link.run(1.2)
    assert outcome(link.bench) == [WITHOUT_THE_DEAD]


def test_a_worker_is_welcomed_in_the_newest_version_that_both_speak():
    bench = Bench(fanout=4)
    workers = [bench.hire("a", work_s=0, up_to=version)[0] for version in (1, 2, 3, 99)]
    bench.submit()
    assert [each.core.welcome.protocol for each in workers] == [1, PACED_PROTOCOL, *[TIMED_PROTOCOL] * 2]
    assert outcome(bench) == [("complete", {"fresh": 4})]
