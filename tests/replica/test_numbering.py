"""Histories that number the same records differently, as two builds that share a format number can."""

import math
from unittest.mock import Mock

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.replica import server
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.wire.calls import ReplicaStatus
from tallyhouse.wire.history import Record
from tests.replica.archives import everything, in_loop, pairs, records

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


def test_a_replica_that_numbers_otherwise_than_its_leader_says_so_once(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(server, "Host", Mock())
    config = Mock(data=tmp_path, cluster="test", anchor=lambda group: tmp_path / "clock-1")
    config.view.return_value = Mock(groups=[["a", "b"], ["a", "b"]])
    app, status = server.Server(config, 1).app, ReplicaStatus(group=1, member=Mock(), alarm="")
    app.service.apply(encode(Entry(FORMAT, 0.0, numbering=(7, 7))), 0.0)
    app.describe(status), app._log_alarm(), app._log_alarm()
    assert "numbered differently from its leader's" in status.alarm
    assert caplog.text.count(status.alarm) == 1
