"""Archives on real files, with peers wired in memory."""

import asyncio
import contextlib
import math
import random
from unittest.mock import patch

import msgspec

from tallyhouse.replica.history.archive import Archive
from tallyhouse.wire.history import FindStrays, HistoryCall, HistoryReply, Record


def key(job, number):
    return bytes([job]) + number.to_bytes(4, "big")


def records(count, size=300, first=1, expires=math.inf):
    seqs = range(first, first + count)
    return [Record(seq, key(seq % 3, seq), random.Random(seq).randbytes(size), expires) for seq in seqs]


def sent(message, kind):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=kind)


class Peers:
    def __init__(self, shard, me):
        self._shard = shard
        self.names = [name for name in shard.nodes if name != me]
        self.is_alone, self.leader, self.starting = not self.names, None, []

    @property
    def linked(self):
        """Only those with strays, as if the rest had said that they have none."""
        return [node for node in self.names if node in self._shard.up and self._shard.up[node].has_strays]

    async def ask(self, node, call):
        peer = self._shard.up.get(node)
        if peer and isinstance(call, FindStrays):
            return await peer.stray_keys.answer(call)
        return peer and sent(await peer.answer(sent(call, HistoryCall)), HistoryReply)

    async def ask_in_turn(self, call, without=()):
        for node in self.names:
            if node not in without and (reply := await self.ask(node, call)):
                yield reply


class Shard:
    def __init__(self, folder):
        self.folder, self.now, self.up = folder, 0.0, {}
        self.nodes, self.cluster = "abc", "ours"

    def start(self, name, added=()):
        self.up[name] = Archive(self.folder / name, self.cluster, 1, Peers(self, name), lambda: self.now)
        self.up[name].add(added)
        return self.up[name]

    def stop(self, name):
        self.up[name].flush()
        self.up.pop(name).close()

    def file(self, name):
        return self.folder / name / "shard-1" / "history.sqlite"

    def rows(self, name):
        return len(self.up[name]._disk.submit(self._keys, name).result())

    def _keys(self, name):
        return self.up[name]._history._use(lambda file: file.keys(b"", b"\xff\xff", 1 << 30))

    async def run_until(self, done):
        tasks = [asyncio.create_task(archive.run()) for archive in self.up.values()]
        try:
            async with asyncio.timeout(30):
                while not done():
                    await asyncio.sleep(0.002)
        finally:
            for task in tasks:
                task.cancel()  # all before any wait, in which another could start a write
            for task in tasks:
                with contextlib.suppress(asyncio.CancelledError):
                    await task


def in_loop(test):
    def run(shard, monkeypatch):
        asyncio.run(test(shard, monkeypatch))

    return run


async def everything(archive):
    """One that is whole gets no help from its peers."""
    with patch.object(archive._peers, "names", [] if archive.whole else archive._peers.names):
        return await archive.scan(b"", b"\xff\xff", 10**6, 2**40)


def pairs(added):
    return sorted((record.key, record.body) for record in added)
