from time import monotonic, sleep

from tallyhouse.drill.fleet.loop import DIGESTED, INBOX_S, Loop


class Watcher:
    def __init__(self):
        self.digested = 0

    def digest(self, line, data, now):
        self.digested += 1


def test_a_burst_of_reads_yields_to_timers_but_an_old_read_does_not():
    loop, watcher = Loop(lambda worker, now: None, ()), Watcher()
    loop.inbox += [(watcher, None, b"", monotonic() - 2 * INBOX_S)] * (3 * DIGESTED)
    loop.inbox += [(watcher, None, b"", monotonic() + 60)] * DIGESTED
    loop.turn()
    assert watcher.digested == 3 * DIGESTED


def test_a_timer_that_is_set_too_late_counts_once_with_all_its_lag():
    loop = Loop(lambda worker, now: None, ())
    loop.waking.at(monotonic() - 5, None)
    sleep(0.05)
    loop.waking.fire()
    (lag_ms,) = loop.lag_ms.elements()
    assert lag_ms >= 5050
