"""Keeps the last of a gateway's connections for the teams that hold few."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import groupby

from tallyhouse import limits
from tallyhouse.config.tokens import team_of
from tallyhouse.errors import Overloaded
from tallyhouse.model.teams import has_little

RESERVE = 1 / 15  # so a sixteenth of each limit
KINDS = "connections", "open files", "links to relays"  # a relayed worker takes one, and a relay all three


@lru_cache(maxsize=256)  # so that those that are alike share one, and compare quickly
def _holder(token: str, kinds: int) -> tuple[str, tuple[str, ...]]:
    return team_of(token), KINDS[:kinds]


class TeamRoom:
    def __init__(self, size: int) -> None:
        self.most: dict[str, float] = dict(zip(KINDS, (size, math.inf, limits.RELAY_LINKS), strict=True))
        self._totals: Counter[str] = Counter()
        self._held: Counter[tuple[str, str]] = Counter()  # by team too
        self._holders: dict[int, tuple[str, tuple[str, ...]]] = {}
        self.on_refusal: Callable[[str], object] = lambda kind: None

    def take(self, connection: int, token: str, is_relayed: bool = False, is_link: bool = False) -> None:
        """Raises Overloaded if the token's team has had its part."""
        team, kinds = holder = _holder(token, 1 if is_relayed else 2 + is_link)
        for kind in kinds:
            limit, total = self.most[kind] / (1 + RESERVE), self._totals[kind] + 1
            if total > limit and not has_little(self._held[team, kind] + 1, total, limit, RESERVE):
                self.on_refusal(kind)
                raise Overloaded(
                    f"this gateway is near its limit on {kind}, and keeps the rest for other teams"
                )
        self._holders[connection] = holder
        self._add(team, kinds, 1)

    def take_relayed(self, connections: list[int], token: str) -> bool:
        """For a relay's crowd. It takes none, and returns False, if they would come near the limit."""
        holder, kind = _holder(token, 1), KINDS[0]
        if self._totals[kind] + len(connections) > self.most[kind] / (1 + RESERVE):
            return False
        self._holders.update(dict.fromkeys(connections, holder))
        self._add(*holder, len(connections))
        return True

    def give_back(self, connections: Iterable[int]) -> None:
        holders = map(self._holders.pop, filter(self._holders.__contains__, connections))
        for holder, run in groupby(holders):
            self._add(*holder, -len(list(run)))

    def _add(self, team: str, kinds: tuple[str, ...], count: int) -> None:
        for kind in kinds:
            self._totals[kind] += count
            self._held[team, kind] += count
