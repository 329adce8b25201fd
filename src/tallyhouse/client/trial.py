"""Which version grades one call of `map`. It is pure.

The call keeps to the version of the first grade that it hands over. Until then the version is on trial, and
is left if its workers go. Only rounds show whether a version works. So while another is served too, the
first seals are held back, and if many are short the same inputs go to that one. The version with the fewest
short rounds then grades them all.
"""

from collections import deque
from itertools import islice

from tallyhouse.client.retries import Item
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.seal import SealRecord

SAMPLE = 16  # inputs
TOLERATED_SHARE = 1 / 8  # of the sample may be short, as inputs that no version can grade would be


class Trial:
    def __init__(self) -> None:
        self.held: deque[Item] = deque()  # in the caller's order
        self.is_over = False
        self._version: str | None = UNDECIDED
        self._served: list[str | None] = []
        self._short_shares: dict[str | None, float] = {}  # of the versions that this sample has been given to

    @property
    def keys(self) -> list[str]:
        return [item.key for item in islice(self.held, SAMPLE)]

    @property
    def wants_another(self) -> bool:
        """Whether it is time to call `choose`."""
        return not self.is_over and self._version in self._short_shares and self._best() != self._version

    def add(self, item: Item) -> None:
        if not self.is_over:
            item.is_held = True
            self.held.append(item)

    def choose(self, served: list[str | None], stored: str | None) -> str | None:
        """The version to use from now on, or UNDECIDED. `served` has the best first.

        With none served, stored grades can still be read. After a change, the held items must start over.
        """
        self._served = served
        if served and (self._version not in served or self.wants_another):
            self._version = self._best()
        elif self._version == UNDECIDED:
            self._version = stored
        return self._version

    def release(self) -> None:
        """Let go of the outcomes that no other version will replace."""
        if self.is_over or not self.held or not self._has_passed():
            return
        self.is_over = any(_has_grade(item) for item in self.held)
        self._short_shares.clear()
        while self.held and (self.is_over or self.held[0].outcome is not None):
            self.held.popleft().is_held = False

    def _has_passed(self) -> bool:
        if all(version == self._version for version in self._served):
            return True
        sample = list(islice(self.held, SAMPLE))
        if any(item.outcome is None for item in sample):
            return False
        short = sum(isinstance(item.outcome, SealRecord) and not _has_grade(item) for item in sample)
        if short <= TOLERATED_SHARE * len(sample):
            return True
        self._short_shares.setdefault(self._version, short / len(sample))
        return not self.wants_another

    def _best(self) -> str | None:
        """The first that has not been tried, or else the best that has. A tie goes to the first tried."""
        untried = [version for version in self._served if version not in self._short_shares]
        tried = [version for version in self._short_shares if version in self._served]
        return (
            untried[0] if untried else min(tried, key=self._short_shares.__getitem__, default=self._version)
        )


def _has_grade(item: Item) -> bool:
    return isinstance(item.outcome, SealRecord) and item.outcome.status != "short"
