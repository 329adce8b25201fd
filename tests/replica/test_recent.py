from tallyhouse.replica.history.recent import MOST_BYTES, MOST_SEALS, RecentSeals
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.history import Record, Records


def test_recent_seals_are_consecutive_unexpired_and_bounded():
    recent = RecentSeals()
    recent.add([Record(n, records.seal_key(1, n), bytes([n]), 10.0 * n) for n in (1, 2, 4)])
    assert recent.read(1, [1, 2, 3, 4], 100, 0.0) == [b"\1", b"\2"]
    assert (recent.read(1, [1, 2], 0, 0.0), recent.read(1, [1, 2], 100, 10.0)) == ([b"\1"], [])
    recent.add([Record(5, records.seal_key(1, 5), bytes(MOST_BYTES), 50.0)])
    assert recent.read(1, [4], 100, 0.0) == []


def test_it_keeps_one_more_seal_for_each_open_round():
    recent = RecentSeals()
    for first in range(1, MOST_SEALS + 2000, 1000):
        keys = records.seal_keys(1, range(first, first + 1000))
        recent.add([Records(first, keys, [b"seal"] * 1000, 9.0)], open_rounds=3000)
    assert recent.read(1, [1], 100, 0.0) == [b"seal"]
    recent.add([])
    assert recent.read(1, [1], 100, 0.0) == []
