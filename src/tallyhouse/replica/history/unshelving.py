"""Reads shelved inputs back from history, for a leader that has seats to deal again."""

import asyncio
import contextlib

from tallyhouse.errors import Unavailable
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.records import input_key
from tallyhouse.rounds.shard import Shard


class Unshelver:
    def __init__(self, shard: Shard, archive: Archive) -> None:
        self._shard, self._archive = shard, archive
        self._is_needed = asyncio.Event()

    def flush(self) -> None:
        if self._shard.leader and self._shard.leader.rounds.shelf.has_wants:
            self._is_needed.set()

    async def run(self) -> None:
        while await self._is_needed.wait():
            self._is_needed.clear()
            if (leader := self._shard.leader) and (keys := leader.rounds.shelf.wanted()):
                found: list[bytes | None] = [None] * len(keys)
                with contextlib.suppress(Unavailable):  # the rounds ask again
                    found = await self._archive.get([input_key(*divmod(key, 1 << 32)) for key in keys], True)
                leader.give_inputs(dict(zip(keys, found, strict=True)))
