"""An empty replica takes a peer's files, in a number of calls that follows the bytes and not the rows."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from tallyhouse.replica.history import refilling
from tallyhouse.storage import history, history_copies
from tallyhouse.storage.history_wipe import PAGE_BYTES
from tallyhouse.wire.history import CopyFiles
from tests.replica.archives import Peers, everything, pairs, records

ROWS = 12_000


@pytest.mark.parametrize("trouble", ["none", "lost replies", "sender restarts", "full disk"])
def test_it_ends_with_every_row(shard, monkeypatch, trouble):
    monkeypatch.setattr(history, "LEAST_COPIED_BYTES", 0)
    monkeypatch.setattr(history_copies, "PIECE_BYTES", 512 << 10)
    monkeypatch.setattr(refilling, "FIRST_STEPS", 2)
    monkeypatch.setattr(refilling, "RETRY_S", 0)
    asked, ask, take = Counter(), Peers.ask, history_copies.Receiver.take

    async def counted(peers, node, call):
        asked[type(call).__name__] += 1
        reply = await ask(peers, node, call)
        if isinstance(call, CopyFiles) and trouble == "sender restarts" and asked["CopyFiles"] == 3:
            await shard.up[node]._on_disk(shard.up[node]._history.close)
        return (
            None
            if trouble == "lost replies" and isinstance(call, CopyFiles) and asked["CopyFiles"] % 3 == 0
            else reply
        )

    def taken(receiver, piece):
        take(receiver, piece)
        if trouble == "full disk":
            raise OSError("No space left on device")

    monkeypatch.setattr(Peers, "ask", counted)
    monkeypatch.setattr(history_copies.Receiver, "take", taken)

    async def run():
        old, new = records(ROWS), records(40, first=ROWS + 1)
        shard.start("a", old).flush()
        empty = shard.start("c")
        empty.skip_to(ROWS)
        empty.add(new)  # which its peer has yet to apply
        await shard.run_until(lambda: empty.whole and len(list((shard.folder / "c").iterdir())) == 1)
        shard.stop("a")
        assert await everything(empty) == pairs(old + new) and not empty.alarm

    asyncio.run(run())
    assert asked["Copy"] > ROWS / 256 if trouble == "full disk" else asked["Copy"] < 12


@pytest.mark.parametrize("place", ["row", "pack", "large row", "large pack", "tree"])
def test_damage_that_no_scrub_has_found_is_not_copied(shard, monkeypatch, place):
    """Or once each disk had been replaced, every replica would have it."""
    monkeypatch.setattr(history, "LEAST_COPIED_BYTES", 0)
    monkeypatch.setattr(refilling, "FIRST_STEPS", 2)
    size = {"large row": 40_000, "large pack": 4000}.get(place, 300)
    late = records(64, size, first=ROWS + 1)
    if "pack" in place:
        late = [replace(each, key=b"\7" * 4 + each.key) for each in late]
    added, mark = records(ROWS) + late, late[30].body[:32]

    def damage(path):
        if (at := (data := bytearray(path.read_bytes())).find(mark)) >= 0:
            data[at - at % PAGE_BYTES if place == "tree" else at] ^= 0xFF
            path.write_bytes(data)
        return at >= 0

    async def run():
        for name in "ab":
            shard.start(name, added)
            shard.stop(name)
        assert any(map(damage, shard.file("a").parent.iterdir()))
        shard.start("a").flush()
        shard.start("b").flush()
        empty = shard.start("c")
        empty.skip_to(len(added))
        await shard.run_until(lambda: empty.whole and shard.up["a"].whole)
        shard.stop("b")
        kept = shard.up.pop("a")
        assert await everything(empty) == pairs(added)
        shard.up["a"] = kept
        shard.stop("c")
        assert await everything(kept) == pairs(added)

    asyncio.run(run())
