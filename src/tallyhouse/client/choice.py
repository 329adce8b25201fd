"""Which version grades one call of `map`. It is pure.

The shard names the best served version, from the grades in its log. The call keeps to the version of its
first grade, and until then moves only if that version is no longer served, or had no trial and fails input
after input while a better one is served.

If several are served and the log shows no grade by the best, only a few **canaries** run. Those that are
short go to the other versions in turn, and one that grades any of them gets the call.
"""

from tallyhouse.client.items import Item
from tallyhouse.client.versions import on_trial
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.calls import Versions

CANARIES = 8
ENOUGH = 6  # grades, with no short round, so that a slow canary or two hold nothing up


class Choice:
    """Its methods return the items whose outcomes are final, and leave others in `again`, to start over."""

    def __init__(self, is_replacing: bool) -> None:
        """A canary that starts over must not replace a later input of its key, so those go singly."""
        self._canaries = 1 if is_replacing else CANARIES
        self.version: str | None = UNDECIDED
        self.is_final = False
        self.again: list[Item] = []
        self._rivals: list[str | None] = []  # the served versions, while there are canaries
        self._held: dict[Item, SealRecord] = {}  # canaries, each with the first version's seal
        self._untried_shorts: int | None = (
            None  # if nothing has shown the version to work, and it had no rival
        )

    @property
    def is_failing(self) -> bool:
        return (self._untried_shorts or 0) >= CANARIES

    def room(self, running: int) -> int | None:
        """How many more rounds may run, if that is limited."""
        if self.version == UNDECIDED:
            return 0
        if not self._rivals:
            return None
        if self._is_challenged:
            return max(0, sum(item.outcome is None for item in self._held) - running)
        return max(0, self._canaries - running - len(self._held))

    @property
    def _is_challenged(self) -> bool:
        return self.version != self._rivals[0]

    def hear(self, found: Versions) -> bool:
        """Returns whether the version has changed, so that every unfinished input must start again."""
        acceptable = found.served[:1] if self.is_failing else found.served
        if self.is_final or self.version in acceptable or (not found.served and self.version != UNDECIDED):
            return False
        before, self.version = self.version, found.served[0] if found.served else found.stored
        self._held, self._rivals = {}, on_trial(found)
        self._untried_shorts = None if found.is_proven or self._rivals else 0
        return self.version != before

    def passes(self, item: Item) -> list[Item]:
        """Call it as each item gets an outcome."""
        if not self._rivals or not isinstance(item.outcome, SealRecord):
            self.is_final |= item.has_grade
            if self._untried_shorts is not None and item.seal and not item.reused:
                self._untried_shorts += 1
            self._held.pop(item, None)
            return [item]
        if not self._is_challenged:
            self._held[item] = item.outcome
            return self.settle() if len(self._held) >= ENOUGH and not self._shorts else []
        return self.settle() if item.has_grade else []

    def advance(self, running: int) -> list[Item]:
        if running or not self._held or any(item.outcome is None for item in self._held):
            return []
        at = self._rivals.index(self.version) + 1
        if self._shorts and at < len(self._rivals):
            self.version, self.again = self._rivals[at], self._shorts
            return []
        self.version = self._rivals[0]
        for item, seal in self._held.items():
            item.outcome = seal
        if any(item.has_grade for item in self._held):
            return self.settle()
        held, self._held = list(self._held), {}
        return held

    def settle(self) -> list[Item]:
        """Keep to the present version."""
        is_left = bool(self._rivals) and self._is_challenged
        self.again = [item for item, seal in self._held.items() if is_left and seal.status != "short"]
        done = [item for item in self._held if item.outcome and item not in self.again]
        self._held, self._rivals, self.is_final = {}, [], True
        return done

    @property
    def _shorts(self) -> list[Item]:
        return [item for item, seal in self._held.items() if seal.status == "short"]
