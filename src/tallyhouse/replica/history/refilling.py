"""Fetches a peer's files, for a replica that lacks most of its history: see storage/history_copies.py."""

import asyncio
import itertools
import logging
import os
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse.replica.history.peers import Peers
from tallyhouse.storage.history import History
from tallyhouse.storage.history_copies import CHECKED_ROWS
from tallyhouse.storage.history_database import Damaged
from tallyhouse.storage.history_file import LAST_SEQ, PAGE_ROWS
from tallyhouse.text import size
from tallyhouse.wire.history import Copy, CopyFiles, Piece

FIRST_STEPS = 32  # of copying rows, which a small gap does not outlast. They double after each refusal.
MOST_STEPS = 16_384
MOST_BYTES_PER_S = 250e6  # which leaves the network and the disks to the log
TRIES = 25  # for a piece after the first
RETRY_S = 0.2

log = logging.getLogger(__name__)


class Refiller:
    def __init__(self, history: History, peers: Peers, on_disk: Callable[..., Awaitable[Any]]) -> None:
        self._history, self._peers, self._on_disk = history, peers, on_disk
        self.reset()

    def reset(self) -> None:
        """For when there are no gaps."""
        self._steps, self._patience = 0, FIRST_STEPS

    async def after_step(self, node: str) -> None:
        """Rows have just come from that peer. If its files cannot be had, they go on coming."""
        self._steps += 1
        if self._steps < self._patience:
            return
        self._steps, self._patience = 0, min(2 * self._patience, MOST_STEPS)
        if call := await self._on_disk(self._history.files_call, os.urandom(16)):
            try:
                await self._fetch(node, call)
            except OSError as error:
                log.warning("history's files could not be copied from node %s: %s", node, error)
            except Damaged as damage:
                log.warning("history's files came damaged from node %s, and are not taken: %s", node, damage)
                await self._have_read(node, damage.seq or 1)
            await self._on_disk(self._history.incoming.discard)

    async def _fetch(self, node: str, call: CopyFiles) -> None:
        began, size_bytes = monotonic(), 0
        piece = await self._ask(node, call, 0)
        for number in itertools.count(1):
            if piece is None:
                return
            size_bytes += (piece_bytes := sum(len(part.data) for part in piece.parts))
            writing = self._on_disk(self._history.incoming.take, piece)
            if piece.database_bytes is not None:
                await writing
                break
            resting = asyncio.sleep(piece_bytes / MOST_BYTES_PER_S)
            piece, _, _ = await asyncio.gather(self._ask(node, call, number), writing, resting)
        while await self._on_disk(self._history.incoming.check_some):
            pass
        if await self._on_disk(self._history.adopt_incoming):
            log.info(
                "copied %s of history from node %s in %.1f s", size(size_bytes), node, monotonic() - began
            )

    async def _have_read(self, node: str, start: int) -> None:
        """The peer then finds its damage, and mends it before it sends its files again."""
        for _ in range(CHECKED_ROWS // PAGE_ROWS):
            reply = await self._peers.ask(node, Copy(((start, LAST_SEQ),)))
            if not (reply and reply.rows):
                return
            start = reply.rows[-1].seq + 1

    async def _ask(self, node: str, call: CopyFiles, number: int) -> Piece | None:
        for tries in range(TRIES if number else 1):
            await asyncio.sleep(RETRY_S if tries else 0)
            reply = await self._peers.ask(node, replace(call, piece=number))
            if reply and reply.piece:
                return reply.piece
        return None
