"""A large value on a slow link keeps its worker live for as long as that runs, and no longer."""

from collections import deque

import pytest

from tallyhouse.aggregates import Collect
from tallyhouse.errors import ProtocolError, Unavailable
from tallyhouse.wire.frames import PACED_PROTOCOL, Splitter, frame
from tallyhouse.wire.worker import READ, READ_BODY, TASKS, VALUES
from tests.seats.bench import TICK_S, Bench

MBIT = 125_000


class Uploader:
    """A worker with a task whose value is 1 MB, on a link with unbounded buffers."""

    def __init__(self, rate, back_s=0.0, up_to=PACED_PROTOCOL):
        self.bench = bench = Bench(fanout=1, aggregate=Collect(), deadline=60, patience=0.2)
        [self.worker] = bench.hire("a", value=bytes(1_000_000), up_to=up_to, wrap_core=Delayed)
        bench.submit()
        self.rate, self.buffer, self.worker.core.delay_s = rate, bytearray(), back_s
        self._deliver, self.worker.send = self.worker.send, self.buffer.extend
        self.worker.answer()

    def run(self, seconds):
        """Until the seal, if that is sooner. Returns whether the worker was live at each step."""
        lives = []
        while len(lives) * TICK_S < seconds and not self.bench.seals:
            if data := bytes(self.buffer[: round(self.rate * TICK_S)]):
                self._deliver(data)
                del self.buffer[: len(data)]
            self.bench.run(TICK_S)
            self.worker.core.deliver(self.bench.now)
            lives.append(bool(self.worker.node.gateway.roster.live[self.worker.connection]))
        return lives


class Delayed:
    """A core that gets its gateway's bytes late."""

    def __init__(self, core):
        self.core, self.delay_s, self._coming = core, 0.0, deque()

    def __getattr__(self, name):
        return getattr(self.core, name)

    def receive(self, data, now):
        self._coming.append((now + self.delay_s, data))
        return self.deliver(now), []

    def deliver(self, now):
        started = []
        while self._coming and self._coming[0][0] <= now:
            started += self.core.receive(self._coming.popleft()[1], now)[0]
        return started


@pytest.mark.parametrize("rate", [MBIT / 4, MBIT, 2 * MBIT])
@pytest.mark.parametrize("after_s", [0.01, 0.3, 1.5])
@pytest.mark.parametrize("back_s", [0.05, 0.15])
def test_a_worker_that_freezes_during_an_upload_is_soon_silent(rate, after_s, back_s):
    uploader = Uploader(rate, back_s)
    assert all(uploader.run(after_s))
    uploader.worker.freeze()
    assert not uploader.run(1.6)[-1]


@pytest.mark.parametrize(
    ("up_to", "rate", "back_s", "within_s"),
    [
        (PACED_PROTOCOL, MBIT, 0, 8.2),
        (PACED_PROTOCOL, MBIT, 0.3, 8.6),
        (PACED_PROTOCOL, 100 * MBIT, 0.05, 0.4),
        (1, 100 * MBIT, 0.05, 0.4),
        (1, 12 * MBIT, 0, 0.8),
    ],
)
def test_a_live_uploader_stays_live_and_fills_its_link(up_to, rate, back_s, within_s):
    uploader = Uploader(rate, back_s, up_to)
    assert all(uploader.run(within_s))
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


@pytest.mark.parametrize("rate", [MBIT / 4, MBIT, 4 * MBIT])
def test_an_unpaced_worker_that_freezes_during_an_upload_is_soon_silent(rate):
    uploader = Uploader(rate, up_to=1)
    uploader.run(0.1)
    uploader.worker.freeze()
    assert not uploader.run(1)[-1]


def test_an_unpaced_worker_on_a_slow_link_is_told_the_cure_and_keeps_its_seat():
    uploader = Uploader(MBIT, up_to=1)
    uploader.run(1)
    assert isinstance(error := uploader.worker.core.hangup, Unavailable)
    assert "does not pace its bytes. Upgrade it" in str(error)
    assert uploader.bench.labels() == {"unknown": 1}


def test_one_stall_does_not_send_an_unpaced_worker_away():
    uploader = Uploader(40 * MBIT, up_to=1)
    uploader.run(0.05)
    uploader.bench.run(0.9)
    uploader.run(0.3)
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


def test_one_that_thaws_is_live_again_and_its_value_counts():
    uploader = Uploader(4 * MBIT)
    uploader.run(0.3)
    uploader.worker.freeze()
    uploader.run(1)
    uploader.worker.frozen = False
    assert all(uploader.run(3)[5:])
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


def test_one_whose_reports_are_held_up_stays_live():
    uploader = Uploader(100 * MBIT, back_s=1.2)
    assert all(uploader.run(5))
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


@pytest.mark.parametrize("back_s", [0.15, 1.0])
def test_a_distant_or_busy_one_on_a_fast_link_waits_for_only_two_reports(back_s):
    uploader = Uploader(1000 * MBIT, back_s)
    uploader.run(2 * back_s + 0.1)
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


def test_one_that_keeps_stalling_writes_a_value_at_once():
    uploader = Uploader(100 * MBIT)
    for _ in range(2):
        uploader.worker.freeze()
        uploader.run(0.5)
        uploader.worker.frozen = False
        uploader.run(TICK_S)
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


def test_but_not_on_a_link_that_it_has_found_slow():
    uploader = Uploader(MBIT)
    for _ in range(3):
        uploader.worker.frozen = False
        assert uploader.run(0.5)[-1]
        uploader.worker.freeze()
        assert not uploader.run(1.6)[-1]


def test_a_long_download_ahead_of_the_reports_does_not_stop_an_upload():
    uploader = Uploader(100 * MBIT, back_s=60)
    download = frame(TASKS, bytes(2_000_000))
    for at in range(0, 1_500_000, 50_000):
        uploader.worker.core.core.receive(download[at : at + 50_000], uploader.bench.now)
        uploader.run(0.1)
    assert [seal.fresh for seal in uploader.bench.seals] == [1]


def test_a_value_that_is_resent_on_a_new_connection_is_paced_too():
    uploader = Uploader(MBIT)
    uploader.run(1)
    uploader.worker.hang_up()
    uploader.buffer.clear()
    uploader.worker.connect("b")
    assert uploader.run(0.5)[-1]
    uploader.worker.freeze()
    assert not uploader.run(1.6)[-1]


def test_a_worker_that_leaves_writes_all_that_it_held_back():
    uploader = Uploader(0)
    uploader.run(0.1)
    splitter = Splitter(1 << 30)
    frames = splitter.feed(bytes(uploader.buffer) + uploader.worker.core.flush(uploader.bench.now, True))
    assert VALUES in [kind for kind, *_ in frames] and not splitter.rest


@pytest.mark.parametrize("payload", [b"", READ_BODY.pack(0, 0), READ_BODY.pack(1 << 40, 0)])
def test_a_false_report_ends_the_connection(payload):
    uploader = Uploader(MBIT)
    uploader.worker.core.receive(frame(READ, payload), uploader.bench.now)
    assert isinstance(uploader.worker.core.hangup, ProtocolError)
