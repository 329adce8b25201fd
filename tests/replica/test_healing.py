"""What a history gives up, and keeps, when peers are slow, disks are tight or a recovery is forced."""

import asyncio
import itertools
import math
import shutil
import time
from types import SimpleNamespace

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.replica.history import archive, healing, peers
from tallyhouse.storage import history
from tallyhouse.storage.history_work import STEP_BYTES
from tallyhouse.storage.record import ForeignDataError
from tallyhouse.wire.cuts import NO_CUTS, with_cut
from tallyhouse.wire.history import DROP, Copy, HistoryReply, ListKeys, Lookup, Record
from tests.replica.archives import everything, in_loop, key, pairs, records

FIRST = with_cut(NO_CUTS, 1, 0)
FORCED = with_cut(FIRST, 7 << 32, 10)
COMMON = records(10)


def others(count, first):
    """Records with the keys and numbers of `records`, and other bodies."""
    return [Record(each.seq, each.key, b"new", math.inf) for each in records(count, first=first)]


def start(shard, name, cuts, added):
    started = shard.start(name)
    started.follow(cuts, added[-1].seq)
    started.add(added)
    return started


async def run_a_while(shard):
    polls = itertools.count()
    await shard.run_until(lambda: next(polls) > 150)


@pytest.mark.parametrize("is_dropped", [True, False])
def test_deleting_large_rows_takes_small_steps(tmp_path, is_dropped):
    stored, folder = history.History(tmp_path / "shard"), tmp_path / "shard"
    expires = math.inf if is_dropped else 5
    stored.add([Record(seq, key(1, seq), bytes(1 << 20), expires) for seq in range(1, 65)])
    stored.add([Record(65, DROP + b"\1", b"", 5)] * is_dropped)
    stored.flush()
    stored.close()
    assert stored.write(6)
    assert len(stored.answer(ListKeys(b"", DROP, 99)).keys) == 64 - (STEP_BYTES >> 20)
    for _ in range(200):
        more_due = stored.write(6)
        assert (folder / "history.sqlite-wal").stat().st_size < 3 * STEP_BYTES
        if not more_due:
            break
    stored.close()
    assert (folder / "history.sqlite").stat().st_size < 1 << 20


@in_loop
async def test_records_that_every_replica_shed_are_replayed_and_never_given_up(shard, monkeypatch):
    added = records(200)
    monkeypatch.setattr(history, "MAX_PENDING_BYTES", 10_000)
    monkeypatch.setattr(archive, "MAX_PENDING_BYTES", 10_000)
    monkeypatch.setattr(archive, "STALL_S", -1)
    monkeypatch.setattr(healing, "REPLAY_AFTER_S", (999, 999))
    a, _, _ = (shard.start(name, added) for name in "abc")
    assert a.is_backed_up
    monkeypatch.setattr(archive, "STALL_S", 30)
    await run_a_while(shard)
    assert not (a.whole or a.alarm or a.is_backed_up or a.healer.abandon_gaps(["b", "c"]))
    monkeypatch.setattr(a.healer, "_replay_at", 0)
    with pytest.raises(healing.ReplayNeededError):
        await a.healer.step()


@in_loop
async def test_a_peer_that_is_slow_behind_or_not_gone_keeps_a_gap_from_being_given_up(shard, monkeypatch):
    added = records(20)
    a, b = shard.start("a", added[10:]), shard.start("b", added[:5])
    await run_a_while(shard)
    assert not a.alarm and not a.healer.abandon_gaps(["c"])  # b's log may yet give the rest
    b.skip_to(20)
    await shard.run_until(lambda: "--accept-data-loss" in a.alarm)
    assert not a.healer.abandon_gaps([])
    assert a.healer.abandon_gaps(["c"])
    c = shard.start("c", added)
    with monkeypatch.context() as patch:
        patch.setattr(c, "answer", lambda call: asyncio.sleep(0, HistoryReply()))
        await shard.run_until(lambda: not a.alarm)
        await run_a_while(shard)
        assert not a.whole and not a.alarm
    await shard.run_until(lambda: a.whole)
    shard.stop("b"), shard.stop("c")
    assert await everything(a) == pairs(added)


def test_a_peer_is_waited_for_while_its_link_brings_bytes(monkeypatch):
    class Link:
        def __init__(self, is_frozen):
            self.is_frozen, self.calls = is_frozen, 0

        @property
        def heard(self):
            return -math.inf if self.is_frozen else time.monotonic()

        async def call(self, call, kind):
            self.calls += 1
            return await asyncio.sleep(3600 if self.is_frozen else 0.3, HistoryReply(head=9))

    async def main():
        assert await asker.ask("b", Copy(((1, 9),))) == HistoryReply(head=9)
        assert (links[1, "b"].calls, links[1, "c"].calls) == (1, 0)
        assert await asker.ask("d", Copy(((1, 9),))) is None
        assert [reply async for reply in asker.ask_in_turn(Lookup([], 0))] == [HistoryReply(head=9)]

    monkeypatch.setattr(peers, "SILENCE_S", 0.06)
    monkeypatch.setattr(peers.Peers, "names", ["b", "c", "d"])
    links = {(1, "b"): Link(False), (1, "c"): Link(True)}
    asker = peers.Peers(SimpleNamespace(group=1, links=[], mesh=SimpleNamespace(links=links)))
    asyncio.run(asyncio.wait_for(main(), 20))


@in_loop
async def test_a_lone_replica_takes_its_own_word_for_what_has_expired(shard, _):
    shard.nodes, shard.now = "a", 6
    a = shard.start("a", records(3, expires=5))
    await shard.run_until(lambda: shard.rows("a") == 0)
    assert await a.get([key(1, 1)], must_exist=True) == [None]


@in_loop
async def test_another_clusters_file_is_refused_and_left_alone(shard, _):
    shard.start("a", records(3))
    shard.stop("a")
    before, shard.cluster = shard.file("a").read_bytes(), "theirs"
    with pytest.raises(ForeignDataError, match="another cluster or shard"):
        shard.start("a")
    assert shard.file("a").read_bytes() == before


@in_loop
async def test_a_damaged_file_on_a_tight_disk_is_kept_until_a_peer_has_it_all(shard, monkeypatch):
    added, aside = records(600), shard.folder / "a" / "shard-1.damaged"
    shard.start("a", added)
    shard.stop("a")
    with shard.file("a").open("r+b") as file:
        file.write(b"damage")
    usage = shutil.disk_usage(shard.folder)._replace(free=1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    a = shard.start("a")
    a.skip_to(600)
    await shard.run_until(lambda: "make room" in a.alarm)
    await run_a_while(shard)
    assert aside.exists()
    shard.start("b", added)
    await shard.run_until(lambda: a.whole and not aside.exists())


@in_loop
async def test_a_cut_drops_abandoned_rows_and_brings_back_those_that_they_replaced(shard, _):
    abandoned = [*records(5, first=11), Record(16, COMMON[0].key, b"abandoned", math.inf)]
    start(shard, "a", FIRST, COMMON + abandoned)
    shard.stop("a")
    new = others(2, first=11)
    a = start(shard, "a", FORCED, new)
    assert await a.get([new[0].key]) == [b"new"]
    with pytest.raises(Unavailable):
        await a.get([COMMON[0].key])
    await shard.run_until(lambda: "lacks 10 records" in a.alarm)
    start(shard, "c", FORCED, COMMON + new)
    await shard.run_until(lambda: a.whole)
    shard.stop("c")
    assert await everything(a) == pairs(COMMON + new)


@in_loop
async def test_a_running_replica_drops_abandoned_rows_that_it_has_yet_to_write(shard, _):
    a = start(shard, "a", FIRST, COMMON + records(5, first=11))
    a.follow(FORCED, 12)
    a.add(others(2, first=11))
    assert await everything(a) == pairs(COMMON + others(2, first=11))


@in_loop
async def test_a_restart_that_replays_its_way_to_a_cut_drops_nothing(shard, _):
    start(shard, "a", FORCED, COMMON + others(2, first=11))
    shard.stop("a")
    a = start(shard, "a", FIRST, COMMON)
    assert await everything(a) == pairs(COMMON + others(2, first=11))


@in_loop
async def test_nothing_is_taken_from_a_peer_that_still_has_the_abandoned_history(shard, _):
    start(shard, "b", FIRST, COMMON + records(9, first=11))
    a = shard.start("a")
    a.follow(FORCED, 12)
    a.skip_to(12)
    await run_a_while(shard)
    with pytest.raises(Unavailable):
        await a.get([key(2, 11)])
    start(shard, "c", FORCED, COMMON + others(2, first=11))
    await shard.run_until(lambda: a.whole)
    assert await everything(a) == pairs(COMMON + others(2, first=11))


@in_loop
async def test_replicas_that_all_pass_a_cut_pool_what_they_have_before_it(shard, _):
    for name, replaced in ("a", COMMON[0]), ("b", COMMON[1]):
        start(shard, name, FIRST, [*COMMON, Record(11, replaced.key, b"abandoned", math.inf)]).flush()
        shard.up[name].follow(FORCED, 10)
    a, b = shard.up.values()
    await shard.run_until(lambda: a.alarm and b.alarm)
    a.healer.go_on_without(["c"])
    await shard.run_until(lambda: a.whole and b.whole)
    shard.stop("b")
    assert await everything(a) == pairs(COMMON)


@in_loop
async def test_a_damaged_file_gives_back_nothing_abandoned(shard, _):
    start(shard, "a", FIRST, COMMON + records(5, first=11))
    shard.stop("a")
    shard.file("a").parent.rename(shard.folder / "a" / "shard-1.damaged")
    shard.nodes = "a"
    a = start(shard, "a", FORCED, others(2, first=11))
    await shard.run_until(lambda: a.whole)
    assert await everything(a) == pairs(COMMON + others(2, first=11))


@in_loop
async def test_a_replica_that_returns_after_a_recovery_fills_a_gap_that_only_it_has(shard, _):
    new = others(2, first=11)
    a = start(shard, "a", FORCED, COMMON[5:] + new)
    a.skip_to(12)
    c = start(shard, "c", FIRST, COMMON + records(5, first=11))
    c.flush()
    c.follow(FORCED, 12)
    c.skip_to(12)
    c.healer.go_on_without(["b"])
    await shard.run_until(lambda: a.whole and c.whole)
    shard.stop("c")
    assert await everything(a) == pairs(COMMON + new)


@in_loop
async def test_a_salvage_that_fails_stops_no_copying(shard, monkeypatch):
    def salvage():
        raise OSError("the files that were set aside cannot be opened")

    shard.start("a", COMMON)
    behind = shard.start("b")
    behind.skip_to(len(COMMON))
    monkeypatch.setattr(behind._history, "salvage", salvage)
    await shard.run_until(lambda: behind.whole)
    shard.stop("a")
    assert await everything(behind) == pairs(COMMON)


@in_loop
async def test_a_history_whose_folders_are_deleted_while_it_runs_is_copied_again(shard, monkeypatch):
    shard.start("a", COMMON)
    (harmed := shard.start("b", COMMON)).flush()
    shutil.rmtree(shard.folder / "b")
    await shard.run_until(lambda: shard.file("b").exists() and harmed.whole and not harmed.alarm)
    for name in "ab":
        shard.stop(name)
    assert await everything(shard.start("b")) == pairs(COMMON)
