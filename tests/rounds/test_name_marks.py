import hashlib

import numpy as np

from tallyhouse.model.seal import SERIAL_BITS, name_mark
from tallyhouse.rounds.leading.closing import name_marks
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.replicated.names import GENERATION_S, Names

FLEET = {prefix << SERIAL_BITS | n: f"w{prefix}-{n}" for prefix in (0, 7, 1 << 42) for n in range(2000)}


def hashed(marks, workers, just_told, told):
    pieces = marks.hashing(np.array(workers, "<u8"), just_told, told)
    try:
        while True:
            next(pieces)
    except StopIteration as end:
        return end.value


def expected(workers):
    return hashlib.sha256(b"".join(name_mark(each, FLEET[each]) for each in workers)).digest()


def test_the_table_gives_each_worker_its_own_mark_as_it_grows():
    marks, told, rng = NameMarks(), Names(), np.random.default_rng(1)
    told.tell(FLEET, 0.0)
    for size in 257, 300, 1000, 9000, 400, 9000:
        workers = rng.choice(list(FLEET), size).tolist()
        assert hashed(marks, workers, {}, told) == expected(workers)


def test_a_name_that_was_never_logged_or_is_forgotten_is_not_hashed():
    marks, told, workers = NameMarks(), Names(), list(FLEET)[1:400]
    assert hashed(marks, workers, FLEET, told) == expected(workers)
    assert hashed(marks, workers, {}, told) is None
    told.tell(FLEET, 0.0)
    assert hashed(marks, workers, {}, told) == expected(workers)
    for turn in 1, 2:
        told.age(turn * (GENERATION_S + 1), float("inf"))
    assert hashed(marks, workers, {}, told) is None


def test_a_replica_that_has_followed_the_log_makes_no_mark_for_its_first_seal(monkeypatch):
    marks, told, workers = NameMarks(), Names(), list(FLEET)
    told.tell(FLEET, 0.0)
    for just_logged in [FLEET, *[()] * (len(FLEET) // name_marks.PIECE_MARKS)]:
        marks.prepare(just_logged, told)
    told.age(GENERATION_S + 1, float("inf"))
    monkeypatch.delattr(name_marks, "name_mark")
    assert hashed(marks, workers, {}, told) == expected(workers)


def test_logging_only_the_news_leaves_the_same_names():
    whole, brief, rng, left_out = Names(), Names(), np.random.default_rng(2), 0
    for clock in range(0, 5000, 20):
        names = {int(worker): f"w{rng.integers(20) > 0}" for worker in rng.choice(30, 3)}
        news = brief.news(names, clock)
        left_out += len(names) - len(news)
        assert brief.tell(news, clock) == whole.tell(names, clock)
        for each in whole, brief:
            each.age(clock, float("inf"))
        assert brief == whole
    assert left_out > 100
