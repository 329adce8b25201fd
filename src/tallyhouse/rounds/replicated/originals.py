"""Lets a snapshot's thread read the rounds as they were, while the loop goes on changing them.

Whoever is about to change a round or its sheet says so, and a copy is then kept for each unfinished snapshot.
"""

from collections.abc import Iterable, Iterator, Mapping
from copy import copy
from weakref import WeakSet

from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import Image, image_of
from tallyhouse.rounds.replicated.state import Round

Original = tuple[Round, Image, bytes]  # the last is its sheet's cells


class Frozen:
    """The rounds of one moment. Of `rounds`, only what never changes may be read."""

    def __init__(self, rounds: Mapping[int, Round], sheets: Mapping[int, RoundResults]) -> None:
        self.rounds, self._sheets = list(rounds.values()), list(sheets.values())
        self._live = rounds, sheets
        self._kept: dict[int, Original] = {}
        self._is_read = False

    def keep(self, keys: Iterable[int]) -> None:
        rounds, sheets = self._live
        for key in () if self._is_read else keys:
            if key not in self._kept:
                self._kept[key] = _copy(rounds[key], sheets[key])

    def read(self) -> Iterator[Original]:
        """One that has no copy after it was read had not begun to change."""
        assert not self._is_read
        for round_, sheet in zip(self.rounds, self._sheets, strict=True):
            found = _copy(round_, sheet)
            yield self._kept.get(round_.key, found)
        self._is_read, self.rounds, self._sheets, self._kept = True, [], [], {}


class Originals:
    def __init__(self) -> None:
        self._frozen: WeakSet[Frozen] = WeakSet()

    def __bool__(self) -> bool:
        return bool(self._frozen)

    def freeze(self, rounds: Mapping[int, Round], sheets: Mapping[int, RoundResults]) -> Frozen:
        """The two are in the same order."""
        self._frozen.add(frozen := Frozen(rounds, sheets))
        return frozen

    def keep(self, keys: list[int]) -> None:
        """These rounds are about to change."""
        for frozen in self._frozen:
            frozen.keep(keys)


def _copy(round_: Round, sheet: RoundResults) -> Original:
    return copy(round_), image_of(sheet), sheet.cells
