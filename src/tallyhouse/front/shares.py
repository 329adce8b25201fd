"""Keeps one team, or one token, from taking all of something that a front bounds."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from weakref import WeakValueDictionary

from tallyhouse.config.tokens import Token
from tallyhouse.model.teams import RESERVE, Viewer, has_little


class Holdings:
    """How much of one thing each token and team holds."""

    def __init__(self) -> None:
        self.total = 0
        self._held: Counter[Token | Viewer] = Counter()

    def add(self, token: Token, amount: int) -> None:
        """A negative amount lets go."""
        self.total += amount
        for holder in token, token.viewer:
            self._held[holder] += amount
            if not self._held[holder]:
                del self._held[holder]

    def has_room(self, token: Token, more: int, limit: int) -> bool:
        return self.total + more <= limit or self.has_little(token, more, limit)

    def has_little(self, token: Token, more: int, limit: int) -> bool:
        """A token of a team that holds much has only half of the reserve to draw on."""
        total = self.total + more
        return has_little(self._held[token.viewer] + more, total, limit) or has_little(
            self._held[token] + more, total, limit, RESERVE / 2
        )


class Places:
    """A semaphore of which one team gets `count` places. One more is left for the others."""

    def __init__(self, count: int) -> None:
        self._count, self._all = count, asyncio.Semaphore(count + 1)
        self._own = WeakValueDictionary[Viewer, asyncio.Semaphore]()

    @contextlib.asynccontextmanager
    async def take(self, team: Viewer) -> AsyncIterator[None]:
        async with self._own.setdefault(team, asyncio.Semaphore(self._count)), self._all:
            yield
