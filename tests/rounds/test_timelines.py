"""What a shard records of stalls and queues, and what a timeline makes of that."""

import pytest
from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse.model.explaining.timeline import Stall, Times, timeline
from tallyhouse.rounds.replicated import times
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.rounds.stall_log import StallLog
from tallyhouse.wire.history import one_by_one
from tests.rounds.bench import Bench


def stored(bench, kind):
    return [each for each in one_by_one(bench.follower.machine.records) if each.key[4:5] == kind]


def account(*stalls, queued_at=None, is_recorded=True, **fields):
    """Of a round that ran from 100 to 110, when its last result came."""
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    usual = {"started": 100.0, "elapsed": 10.0, "deadline": 20.0, "arrivals": [0] * 10 + [10] + [0] * 9}
    seal = replace(bench.seals[0], **usual | fields)
    return timeline(seal, Times(is_recorded, queued_at, [Stall(*each) for each in stalls]))


@pytest.mark.parametrize(
    ("stalls", "fields", "parts"),
    [
        ([], {"queued_at": 70}, (30, 10, 0, 0)),
        ([(80, 90, "no_leader"), (85, 102, "paused")], {"queued_at": 70}, (10, 8, 0, 22)),
        ([(110, 115, "no_leader")], {}, (0, 10, 0, 5)),
        ([(110.001, 115, "no_leader"), (90, 100, "no_leader")], {}, (0, 10, 0, 0)),
        ([(100 + n / 2, 100.5 + n / 2, "slow_commit") for n in range(30)], {}, (0, 9, 0, 1.5)),
        ([(102, 105, "slow_commit")], {}, (0, 7, 0, 3)),
        ([(102, 104, "unheard"), (108, 130, "unheard")], {}, (0, 10, 0, 0)),
        ([(104, 109.95, "unheard")], {}, (0, 4.05, 0, 5.95)),
        ([(101, 103, "unheard"), (101, 109, "no_gateway")], {}, (0, 2, 0, 8)),
        ([(108, 130, "no_gateway")], {}, (0, 8, 0, 2)),
        ([(105, 165, "down"), (104, 166, "no_leader")], {}, (0, 8, 0, 62)),
        ([], {"arrivals": [10] + [0] * 19}, (0, 1, 9, 0)),
    ],
)
def test_each_moment_goes_to_one_part(stalls, fields, parts):
    found = account(*stalls, **fields)
    assert (found.queue, found.workers, found.closing, found.cluster) == pytest.approx(parts)
    assert found.total == pytest.approx(sum(span.seconds for span in found.spans)) == sum(parts)


def test_an_earlier_releases_round_gets_no_verdict():
    found = account(is_recorded=False)
    assert found.largest is None and "were not recorded" in str(found)


def test_the_calm_logs_and_stores_nothing():
    bench = Bench(input=0, every=0.5)
    for number in range(1, 9):
        bench.run(0.47)
        bench.send(number, range(10))
    assert len(bench.seals) == 8 and not any(decode_entry(entry).stalls for entry in bench.entries)
    assert not stored(bench, b"t") + stored(bench, b"a")


def test_a_slow_commit_reaches_every_replicas_history():
    bench = Bench(deadline=60)
    bench.submit()
    bench.shard.leader.command(None, lambda _: None)
    entry = bench.shard.propose(made_at := bench.now + 0.05)
    bench.now = made_at + 0.4
    for shard in bench.shard, bench.follower:
        shard.apply(entry, bench.now)
    bench.run(1.5)
    bench.send(1, range(10))
    logged = [stall for each in stored(bench, b"t") for stall in decode(each.body, type=list[Stall])]
    assert [each[:2] for each in logged if each.trouble == "slow_commit"] == [
        pytest.approx((made_at, made_at + 0.4))
    ]
    assert not bench.shard.stalls.known(bench.now)


def test_a_time_with_no_gateway_lasts_past_the_wait_for_them():
    bench = Bench(deadline=60)
    bench.submit()
    stalls, began = bench.shard.stalls, bench.now
    for name in [each.name for each in bench.shard.leader.sessions]:
        bench.shard.leader.sessions.detach(name, began)
    for _ in range(80):
        bench.now += 0.05
        if entry := bench.shard.propose(bench.now):
            bench.shard.apply(entry, bench.now)
    (stall,) = [each for each in stalls.known(bench.now) if each.trouble == "no_gateway"]
    assert stall.end - stall.start == pytest.approx(4, abs=0.2)
    stalls.hear(False, False, bench.now)
    assert stall in stalls.known(bench.now + 9)


def test_a_gap_counts_unless_the_log_shows_a_leader_within_it():
    for entry_at, start in (None, 10), (15, 20):
        log = StallLog()
        for at in filter(None, (10, 20, entry_at)):
            log.sign(at, is_own=False)
        log.lead(20.5)
        assert log.known(21) == [(start, 20.5, "no_leader")]


@pytest.mark.parametrize(("applied_at", "is_held_up"), [(10.01, False), (14.9, True)])
def test_a_lost_leaders_last_entry_was_held_up_only_if_it_was_applied_late(applied_at, is_held_up):
    log = StallLog()
    log.applied(10, applied_at, False, [])
    log.lead(15)
    assert (min(log.known(15)).start <= 10) == is_held_up


@pytest.mark.parametrize("saved_after_s", [-0.5, 3])
def test_a_restart_of_every_node_holds_up_no_earlier_seal(saved_after_s):
    bench = Bench()
    bench.run(1)
    bench.submit()
    bench.send(1, range(10))
    shard, (seal,) = bench.follower, bench.seals
    shard.stalls = StallLog()
    shard.stalls.last_ran = (logged_at := shard.machine.calendar) + saved_after_s
    shard.lead(99, bench.now + 30)
    (stall,) = shard.stalls.known(bench.now + 30)
    assert stall.start == pytest.approx(logged_at + max(0, saved_after_s), abs=0.01)
    assert timeline(seal, Times(True, None, [stall])).cluster == 0


def test_a_long_queue_keeps_few_marks_and_each_input_nearly_its_own_time():
    job = Bench().shard.machine.jobs[1]
    for number in range(1, 5001):
        job.opened = number - 1
        times.note_arrival(job, float(number))
    assert len(job.arrivals) <= times.MOST_MARKS
    for number in range(1, 5001, 7):
        assert 0 <= number - times.queued_at(job.arrivals, number) <= times.MARK_ERROR * (5001 - number)
