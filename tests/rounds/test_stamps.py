from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.stamps import MOST_STAMPS, SWEEP_S, Stamps
from tallyhouse.wire.calls import new_request, new_requests
from tests.rounds.bench import Bench


def test_only_a_later_stamp_on_its_own_label_makes_a_call_stale():
    stamps = Stamps()
    stamps.stamp(b"a")
    assert [stamps.is_stale(seen, [b"a"]) for seen in (0, 1, 2)] == [True, False, True]
    assert not stamps.is_stale(0, [b"b"])


def test_a_batch_passes_its_own_stamp_only_in_order():
    stamps, batch = Stamps(), new_requests(3)
    stamps.stamp(b"a", batch[1])
    assert [stamps.is_stale(0, [b"a"], each) for each in (*batch, new_request())] == [True, True, False, True]


def test_stamps_are_bounded_and_a_dropped_one_still_counts():
    stamps = Stamps()
    for number in range(2 * MOST_STAMPS):
        stamps.stamp(number.to_bytes(4))
    assert len(stamps.latest) <= MOST_STAMPS and stamps.is_stale(0, [bytes(4)])


def test_stamps_are_in_snapshots_until_they_are_swept():
    bench = Bench()
    bench.change(cancel=["k"])
    for expected in 1, 1, 0:
        stamps = snapshot.restore(bench.follower.snapshot()()).jobs[1].stamps
        assert len(stamps.latest) == expected and stamps.is_stale(0, [b"kk"])
        bench.now += SWEEP_S
        bench.command(None)
