"""Lets a snapshot's thread read the rounds as they were, while the loop goes on changing them.

Whoever is about to change a round or its sheet says so, and a copy is then kept for each unfinished snapshot.
"""

from collections.abc import Iterable, Iterator
from copy import copy
from weakref import WeakSet

from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import Image, image_of
from tallyhouse.rounds.replicated.state import Round

Original = tuple[Round, Image, bytes]  # the last is its sheet's cells


class Frozen:
    """The rounds of one moment. Each is let go once read, as freeing 100,000 in one go takes 250 ms."""

    def __init__(self, rounds: dict[int, Round], sheets: dict[int, RoundResults]) -> None:
        self._unread, self._sheets = rounds.copy(), sheets.copy()
        self._live = rounds, sheets
        self._kept: dict[int, Original] = {}
        self._is_read = False

    @property
    def rounds(self) -> Iterable[Round]:
        """Before `read`, and only for what never changes."""
        return self._unread.values()

    def keep(self, keys: Iterable[int]) -> None:
        rounds, sheets = self._live
        for key in keys:
            if key in self._unread and key not in self._kept:
                self._kept[key] = _copy(rounds[key], sheets[key])

    def read(self) -> Iterator[Original]:
        """One that has no copy after it was read had not begun to change."""
        assert not self._is_read
        self._is_read = True
        for key in list(self._unread):
            found = _copy(self._unread[key], self._sheets.pop(key))
            del self._unread[key]
            yield self._kept.pop(key, found)


class Originals:
    def __init__(self) -> None:
        self._frozen: WeakSet[Frozen] = WeakSet()

    def __bool__(self) -> bool:
        return bool(self._frozen)

    def freeze(self, rounds: dict[int, Round], sheets: dict[int, RoundResults]) -> Frozen:
        self._frozen.add(frozen := Frozen(rounds, sheets))
        return frozen

    def keep(self, keys: list[int]) -> None:
        """These rounds are about to change."""
        for frozen in self._frozen:
            frozen.keep(keys)


def _copy(round_: Round, sheet: RoundResults) -> Original:
    return copy(round_), image_of(sheet), sheet.cells
