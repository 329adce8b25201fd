"""Fills the gaps in a replica's history, and decides when one cannot be filled.

For each number, a peer has it, lacks it, or cannot say. Slowness, a failing disk and a log that is behind all
count as the last. Nothing is given up until every other replica lacks it or is gone, by an operator's word.
"""

import math
import time
from collections.abc import Awaitable, Callable
from random import Random
from typing import Any

from msgspec.structs import replace

from tallyhouse.errors import TallyhouseError
from tallyhouse.replica.history.peers import Peers
from tallyhouse.replica.history.refilling import Refiller
from tallyhouse.storage import spans
from tallyhouse.storage.history import History
from tallyhouse.wire.history import Copy, HistoryReply, Lookup, Spans

MAX_GAPS_ASKED = 256
CONSENT_S = 600.0  # for which an operator's word on who is gone holds
REPLAY_AFTER_S = 2.0, 8.0  # at random, since one replica's restart is enough


class ReplayNeededError(TallyhouseError):
    """Only this replica's log has some records. It ends, and reads them from there when it starts again."""


class Healer:
    def __init__(self, history: History, peers: Peers, on_disk: Callable[..., Awaitable[Any]]) -> None:
        self.is_stuck = False  # no replica within reach has some of the gaps
        self.numbered_otherwise: set[str] = set()  # peers from which it must not copy
        self._history, self._peers, self._on_disk = history, peers, on_disk
        self._refiller = Refiller(history, peers, on_disk)
        self._helper = ""  # the peer that last had something
        self._absent: set[str] = set()  # those that had no link when last asked
        self._gone: set[str] = set()
        self._gone_until = -math.inf
        self._abandoned: Spans = ()
        self._replay_at = math.inf

    def go_on_without(self, gone: list[str]) -> None:
        self._gone, self._gone_until = set(gone), time.monotonic() + CONSENT_S

    def abandon_gaps(self, gone: list[str]) -> bool:
        """Take the present gaps for empty if no peer has them when next asked. Returns whether any may be."""
        self.go_on_without(gone)
        if self.is_stuck and self._absent <= self._gone:
            self._abandoned = self._history.gaps()
        return bool(self._abandoned)

    async def step(self) -> bool:
        """Fill some of the gaps, from a damaged file and from a peer. Returns whether there was progress."""
        try:
            salvaged: bool = await self._on_disk(self._history.salvage)
        except OSError:  # whatever keeps it from reading its own files, peers may have the same rows
            if await self._copy(salvaged=False):
                return True
            raise
        return await self._copy(salvaged)

    async def _copy(self, salvaged: bool) -> bool:
        history = self._history
        gaps = history.gaps()[:MAX_GAPS_ASKED]
        if not gaps:
            history.damage, self.is_stuck, self._abandoned, self._replay_at = "", False, (), math.inf
            self.numbered_otherwise.clear()
            self._refiller.reset()
            return salvaged
        replies, absent, call = [], set(), await self._on_disk(history.copy_call, gaps)
        for node in sorted(self._peers.names, key=lambda node: node != self._helper):
            reply = await self._ask(node, call)
            if reply is None:
                absent.add(node)
            elif reply.held:
                await self._take(node, reply)
                return True
            else:
                replies.append(reply)
        self._absent = absent
        if salvaged:
            return True
        if self._is_outvoted:
            self.numbered_otherwise.clear()
            await self._on_disk(history.start_afresh, False)
            return True
        self._replay_if_due()
        return await self._do_without(gaps, replies)

    @property
    def _is_outvoted(self) -> bool:
        """Whether its leader and every other peer number their rows otherwise."""
        others = self.numbered_otherwise
        return bool(others) and others.issuperset(self._peers.names) and self._peers.leader in others

    async def _ask(self, node: str, call: Copy | Lookup) -> HistoryReply | None:
        reply = await self._peers.ask(node, call)
        if reply is None:
            return None
        self._gone.discard(node)
        if not self._history.can_use(reply):
            return HistoryReply()
        self.numbered_otherwise.discard(node)
        if reply.is_numbered_otherwise:
            self.numbered_otherwise.add(node)
        return reply

    async def _take(self, node: str, reply: HistoryReply) -> None:
        history = self._history
        self._helper, self.is_stuck, self._replay_at = node, False, math.inf
        if history.lacks_room:
            everything = await self._ask(node, Lookup([], 0))
            if everything and not spans.without(history.gaps(), everything.held):
                await self._on_disk(history.discard_damaged)
        await self._on_disk(history.absorb, reply)
        await self._refiller.after_step(node)

    def _replay_if_due(self) -> None:
        if not self._history.shed():
            self._replay_at = math.inf
        elif self._replay_at == math.inf:
            self._replay_at = time.monotonic() + Random().uniform(*REPLAY_AFTER_S)
        elif time.monotonic() >= self._replay_at:
            raise ReplayNeededError(
                "no peer has the history that did not fit in memory while the disk was stuck, "
                "so this replica restarts to read it from its log"
            )

    async def _do_without(self, gaps: Spans, replies: list[HistoryReply]) -> bool:
        """Where no peer has better, take doubted rows for all that there are, and give up abandoned gaps."""
        own = await self._on_disk(self._history.beyond_help)
        nowhere = spans.common(gaps, own)
        for reply in replies:
            nowhere = spans.common(nowhere, spans.union(reply.lacks, reply.doubts))
        doubted = spans.common(nowhere, self._history.doubted)
        lost = spans.without(nowhere, spans.union(doubted, *(reply.doubts for reply in replies)))
        settled = spans.union(doubted, spans.common(lost, self._abandoned))
        if not settled or not self._absent <= (self._gone if time.monotonic() < self._gone_until else set()):
            self.is_stuck = bool(doubted or lost)
            return False
        for reply in replies:
            if reply.rows:
                await self._on_disk(self._history.absorb, reply)
        await self._on_disk(self._history.absorb, replace(self._history.no_evidence(), held=settled))
        return True
