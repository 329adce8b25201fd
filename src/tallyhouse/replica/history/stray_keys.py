"""Keeps a key from reading as absent while a replica has it only as a stray: see reinstating.py.

Replicas tell each other whether they may have any, so a lookup asks nobody while all is well.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

from tallyhouse.replica.history.peers import Peers
from tallyhouse.storage.history import History
from tallyhouse.wire.history import FindStrays, HistoryReply, Keeping
from tallyhouse.wire.transport.link import Link

PATIENCE_S = 1.0


class StrayKeys:
    def __init__(
        self,
        history: History,
        peers: Peers,
        on_disk: Callable[..., Awaitable[Any]],
        moment: Callable[[], tuple[Keeping, float]],
    ) -> None:
        """`moment` gives what decides whether a row has expired."""
        self.is_state_in_doubt: Callable[[], bool] = lambda: False  # so that any of its rows may become one
        self._history, self._peers, self._on_disk, self._moment = history, peers, on_disk, moment
        self._have_none: dict[str, Link] = {}  # by node, with the link on which it said so

    @property
    def may_have_any(self) -> bool:
        return self._history.has_strays or self.is_state_in_doubt()

    @property
    def suspects(self) -> list[str]:
        """The peers within reach that may have any."""
        told = {node for node, link in self._have_none.items() if link.open}
        return [node for node in self._peers.linked if node not in told]

    def hear(self, link: Link, may_have_any: bool) -> None:
        self._have_none[link.greeting.node] = link
        if may_have_any:
            del self._have_none[link.greeting.node]

    async def answer(self, call: FindStrays) -> HistoryReply:
        """Even a replica whose state is corrupt can."""
        try:
            find = self._history.strays_among, call.keys, self.is_state_in_doubt()
            strays = await self._on_disk(*find) if self.may_have_any else []
        except OSError:
            return HistoryReply()
        keeping, now = self._moment()
        live = {row.key for row in strays if not keeping.has_expired(row, now)}
        return HistoryReply(keys=[key for key in call.keys if key not in live])

    async def among(self, keys: list[bytes]) -> set[bytes]:
        """Those that a replica within reach may have as strays. Look them up only afterwards."""
        call = FindStrays(keys)
        if not ((nodes := self.suspects) or self.may_have_any):
            return set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                replies = await asyncio.gather(self.answer(call), *(self._peers.ask(n, call) for n in nodes))
            return {key for reply in replies if reply for key in set(keys).difference(reply.keys)}
        return set(keys)
