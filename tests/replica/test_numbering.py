"""Histories that number the same records differently, as two builds that share a format number can."""

import math

from msgspec.structs import replace

from tallyhouse.wire.cuts import with_cut
from tallyhouse.wire.history import Record
from tests.replica.archives import everything, in_loop, pairs, records
from tests.replica.test_healing import FIRST, start

SEALS = records(900)


def shifted(seals, by):
    """As stored by a replica that had made that many more records first, which have since expired."""
    return [replace(record, seq=record.seq + by) for record in seals]


def with_expired(seals, count):
    return [*(Record(n, b"gone%d" % n, b"", -math.inf) for n in range(1, count + 1)), *shifted(seals, count)]


@in_loop
async def test_a_gap_is_not_copied_from_a_peer_with_other_numbers(shard, _):
    a = shard.start("a", with_expired(SEALS[:300], 40))
    a.skip_to(900)
    shard.start("b", SEALS)
    await shard.run_until(lambda: a.alarm or a.whole)
    assert "numbered differently from node b's" in a.alarm and not a.whole
    assert not a.healer.abandon_gaps(["c"])
    assert await everything(a) == pairs(SEALS)

    shard.start("c", with_expired(SEALS, 40))
    await shard.run_until(lambda: a.whole and not a.alarm)
    shard.stop("b"), shard.stop("c")
    assert await everything(a) == pairs(SEALS)


@in_loop
async def test_an_empty_disk_copies_only_from_a_peer_that_has_the_numbers_of_its_new_records(shard, _):
    numbered = with_expired(SEALS, 40)
    a = shard.start("a", numbered[700:])
    shard.start("b", SEALS), shard.start("c", numbered)
    await shard.run_until(lambda: a.whole)
    shard.stop("b"), shard.stop("c")
    assert await everything(a) == pairs(SEALS)


@in_loop
async def test_a_record_with_the_number_of_another_does_not_overwrite_it(shard, _):
    shard.start("a", with_expired(SEALS[:300], 40))
    shard.stop("a")
    a = shard.start("a", SEALS[300:])
    assert await everything(a) == pairs(SEALS)
    assert await a.get([SEALS[299].key], must_exist=True) == [SEALS[299].body]
    shard.stop("a")
    assert "numbered differently" in shard.start("a").alarm


@in_loop
async def test_a_replay_that_numbers_every_record_afresh_leaves_no_alarm(shard, _):
    shard.start("a", SEALS)
    shard.stop("a")
    a = shard.start("a", with_expired(SEALS, 40))
    assert await everything(a) == pairs(SEALS)
    await shard.run_until(lambda: not a.alarm)


@in_loop
async def test_an_election_deletes_no_record_that_is_numbered_past_its_cut(shard, _):
    start(shard, "a", FIRST, SEALS[:10])
    shard.stop("a")
    a = shard.start("a")
    a.follow(with_cut(FIRST, 2, 7), 7)
    assert await everything(a) == pairs(SEALS[:10])
    a.add(shifted(SEALS[10:20], -3))
    assert await everything(a) == pairs(SEALS[:20])
    assert a.whole and "numbered differently" in a.alarm
    assert pairs(await a.strays()) == pairs(SEALS[7:10])


@in_loop
async def test_a_history_that_every_peer_numbers_otherwise_is_copied_afresh(shard, _):
    own = Record(341, b"only here", b"body", math.inf)
    a = shard.start("a", [*with_expired(SEALS[:300], 40), own])
    a.skip_to(900)
    a._peers.leader = "b"
    shard.start("b", SEALS), shard.start("c", SEALS)
    await shard.run_until(lambda: a.whole)
    shard.stop("b"), shard.stop("c")
    assert await everything(a) == pairs(SEALS)
    strays = []
    while a.has_strays:
        strays += (rows := await a.strays())
        await a.pass_strays(rows)
    assert pairs(row for row in strays if row.expires > 0) == pairs([own])
