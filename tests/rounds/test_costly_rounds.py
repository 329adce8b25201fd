"""Rounds whose values take the leader several steps to check or combine, or are too many for a seal."""

import itertools
import math

import msgspec
import pytest
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.aggregates import Collect, Stats, TopK, VectorMean, Vote, coerce
from tallyhouse.errors import Invalid, TallyhouseError
from tallyhouse.model import export
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import digest_of
from tallyhouse.rounds.leading.closing.allowance import STEP_S, Allowance
from tallyhouse.rounds.replicated import pages, records, snapshot
from tallyhouse.values import Scored
from tallyhouse.wire.history import DROP
from tests.rounds.bench import Bench

MIB = limits.MIB
SCORE_AND_VOTE = coerce({"score": Stats(), "vote": Vote()})


def slow_down(bench, seconds=STEP_S):
    """Each check and each piece of a seal takes so long."""
    bench.shard.leader._surroundings.stopwatch = itertools.count(step=seconds).__next__


def wide_fields():
    """An aggregate whose seal takes 200 pieces, and a value for it."""
    return coerce({str(n): Stats() for n in range(64)}), {str(n): n for n in range(64)}


def stored_pages(bench, number=1):
    prefix = records.pages_prefix(1, number)
    found = [record for record in bench.follower.machine.records if record.key.startswith(prefix)]
    return [page for page in found if page.key != records.page_key(1, number, 0)]


def test_every_job_gets_its_share_of_a_step_whoever_goes_first():
    allowance = Allowance(itertools.count(step=STEP_S / 100).__next__)
    done = []
    for job in range(20):
        pieces = iter(range(10**6))
        assert allowance.advance(job, pieces) is None
        done.append(next(pieces))
    assert min(done) >= 100 / 20 and allowance.total_s < STEP_S * (1.2 + math.log(20))


def test_values_that_a_step_has_no_time_to_check_are_sent_again_and_then_counted():
    bench = Bench(aggregate=Collect())
    bench.submit()
    slow_down(bench, STEP_S / 2.5)
    rows, _ = bench.rows(1, range(5), "x")
    blobs = [bytes([0xA1, 97 + n]) for n in range(5)]
    assert bench.deliver(rows, blobs) == [1, 1, 1, Code.AGAIN, Code.AGAIN]
    assert bench.deliver(rows, blobs) == [1] * 5
    assert bench.send(1, [5, 6], 2.5) == [1, 1]


def test_a_round_takes_no_result_while_its_seal_is_worked_out_and_the_seal_is_the_same():
    aggregate, value = wide_fields()
    quick, slow = benches = [Bench(aggregate=aggregate, late="carry") for _ in range(2)]
    for bench in benches:
        bench.submit(), bench.submit()
    slow_down(slow)
    for bench in benches:
        assert bench.send(1, range(8), value) == [1] * 8
    assert not slow.seals and slow.send(1, [0, 8], value) == [1, Code.AGAIN]
    assert slow.send(2, [0], value) == [2] == quick.send(2, [0], value)
    while not slow.seals:
        slow.run(0.01)
    assert slow.send(1, [8], value) in ([2], [Code.AGAIN])
    [first, *_], [second, *_] = quick.seals, slow.seals
    assert second.elapsed > first.elapsed and digest_of(second) == second.digest
    assert replace(second, elapsed=0, sealed_at=0, digest=b"") == replace(
        first, elapsed=0, sealed_at=0, digest=b""
    )


def test_a_new_leader_seals_a_round_that_the_old_one_had_begun_to():
    aggregate, value = wide_fields()
    bench = Bench(aggregate=aggregate, deadline=20)
    bench.submit()
    slow_down(bench)
    bench.send(1, range(8), value)
    assert not bench.seals
    slow_down(bench, 0.0)
    bench.elect(2)
    bench.run(0.5)
    [seal] = bench.seals
    assert (seal.status, aggregate.read(seal.result, {})["7"].count) == ("complete", 8)


@pytest.mark.parametrize("piece_s", [0.0, STEP_S / 1.5])
def test_votes_are_counted_once_as_they_arrive_and_afresh_by_a_new_leader(piece_s):
    bench = Bench(aggregate=SCORE_AND_VOTE, close="decided", floor=0.1, deadline=20)
    bench.submit()
    slow_down(bench, piece_s)
    for seat, vote in enumerate("aabaaa"):
        bench.send(1, [seat], {"score": 1, "vote": vote})
        bench.run(0.2)
        if seat == 2:
            bench.elect(2)
    assert not bench.seals  # a lead of 4, with 4 to come
    bench.send(1, [6], {"score": 1, "vote": "a"})
    bench.run(0.5)
    [seal] = bench.seals
    assert (seal.closed_by, seal.fresh) == ("decided", 7)


def test_a_large_result_is_stored_as_pages_while_it_arrives_and_read_back_whole():
    bench = Bench(aggregate=Collect(), fanout=12, workers=12, quorum=1, keep=100)
    bench.submit()
    items = [bytes([seat]) * (MIB - 5) for seat in range(12)]
    for seat in reversed(range(1, 12)):
        bench.send(1, [seat], items[seat])
    assert len(stored_pages(bench)) == 11
    bench.follower.machine = snapshot.restore(snapshot.capture(old := bench.follower.machine)())
    bench.follower.machine.records = old.records
    bench.send(1, [0], items[0])
    [seal], stored = bench.seals, stored_pages(bench)
    assert len(stored) == 13 and min(page.expires for page in stored) > bench.now + 100
    assert max(map(len, bench.entries)) < 1.1 * MIB and seal.is_stored_apart
    assert {records.round_of(page) for page in stored} == {1}

    whole = pages.with_result(seal, Collect(), [page.body for page in stored])
    assert [each.item for each in Collect().read(whole.result, whole.names)] == items
    assert digest_of(whole) == digest_of(seal) == seal.digest
    damaged = [page.body for page in stored]
    damaged[3] = bytes(MIB // 2) + damaged[3][MIB // 2 :]
    with pytest.raises((TallyhouseError, ValueError)):
        pages.with_result(seal, Collect(), damaged)


def test_pages_are_stored_again_if_the_seal_comes_so_late_that_they_would_expire_before_it():
    bench = Bench(aggregate=Collect(), keep=100, quorum=1)
    bench.submit()
    for seat in range(9):
        bench.send(1, [seat], bytes(MIB - 5))
    bench.now += 2 * pages.SEALED_WITHIN_S
    bench.run(0.5)
    newest = {page.key: page for page in stored_pages(bench)}
    assert (
        bench.seals and len(newest) == 10 and min(page.expires for page in newest.values()) > bench.now + 99
    )


def test_pages_that_the_seal_does_not_need_are_dropped():
    bench = Bench(aggregate=Vote(), quorum=1)
    bench.submit()
    for seat in range(10):
        bench.send(1, [seat], "x" * (MIB - 5))
    assert not bench.seals[0].is_stored_apart
    assert DROP + records.pages_prefix(1, 1) in [record.key for record in bench.follower.machine.records]


def test_many_kept_values_are_stored_as_pages_too():
    bench = Bench(aggregate=VectorMean(110_000), keep_values=True, quorum=1)
    bench.submit()
    for seat in range(10):
        bench.send(1, [seat], [seat + 0.5] * 110_000)
    stored = {record.key: record.body for record in bench.follower.machine.records}
    assert max(map(len, stored.values())) <= MIB and not bench.seals[0].is_stored_apart
    assert records.detail_decoder.decode(stored[records.detail_key(1, 1)]).values.is_stored_apart
    assert len(pages.kept_values(1, 1, [page.body for page in stored_pages(bench)]).blobs) == 10


@pytest.mark.parametrize(
    ("aggregate", "make", "code"),
    [(Collect(), str, Code.ROUND_FULL), (TopK(1000), lambda text: Scored(1, text), Code.TOO_LARGE)],
)
def test_a_round_that_refused_a_result_for_its_size_is_not_complete(aggregate, make, code, monkeypatch):
    monkeypatch.setattr(limits, "ROUND_BYTES", 1000)
    bench = Bench(aggregate=aggregate)
    bench.submit()
    assert bench.send(1, [9], make("x" * 5000)) == [code]
    bench.send(1, range(8), make("x"))
    assert not bench.seals
    bench.send(1, [8], make("x"))
    [seal] = bench.seals
    assert (seal.status, seal.closed_by, seal.fresh, seal.quorum) == ("partial", "exhausted", 9, 10)
    assert seal.failures == {code.reason: 1}

    def verify(seal):
        line = export.export(replace(seal, digest=digest_of(seal)), aggregate, None)
        return export.verify(line | {"aggregate": msgspec.to_builtins(aggregate)})

    assert verify(seal) == ["digest"]
    with pytest.raises(Invalid, match="too large"):
        verify(replace(seal, status="complete", quorum=8))
