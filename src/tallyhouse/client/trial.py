"""Which version grades one call of `map`. It is pure.

The call keeps to the version of the first grade that it hands over. Until then the version is on trial, and
is left if its workers go, or if further keys show that another has graded the file. Only rounds show whether
a version works. So while another is served too, the first seals are held back, and if many are short those
inputs go to that one as **probes**. It gets the rest only if it grades a probe, so bad inputs never cost a
second grade of good ones. The version with the fewest short rounds then grades them all.
"""

from collections import deque
from itertools import islice

from tallyhouse.client.retries import Item
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.calls import FIRST_KEYS

SAMPLE = FIRST_KEYS  # inputs
TOLERATED_SHARE = 1 / 8  # of the sample may be short, as inputs that no version can grade would be

_Shorts = dict[Item, tuple[SealRecord, bool]]  # each one's seal, and whether that was reused


class Trial:
    def __init__(self, known_keys: list[str], retry: bool) -> None:
        """`known_keys` are a sample of the call's, where those can be seen without taking any input."""
        self.held: deque[Item] = deque()  # in the caller's order
        self.is_over = False
        self.is_stalled = False  # no more inputs come until a seal is handed over
        self._known_keys, self._retry = known_keys, retry
        self._version: str | None = UNDECIDED
        self._served: list[str | None] = []
        self._chosen_by: list[str] = []  # keys
        self._shorts: dict[str | None, _Shorts] = {}  # of the versions that this sample has been given to
        self._probes: list[Item] = []
        self._parked: deque[Item] = deque()  # after the held ones, and taken early only for their keys

    @property
    def keys(self) -> list[str]:
        return self._known_keys or [item.key for item in islice(self.held, SAMPLE)]

    @property
    def wants_another(self) -> bool:
        """Whether it is time to call `choose`."""
        return not self.is_over and self._version in self._shorts and self._best() != self._version

    @property
    def untried(self) -> int:
        """How many other versions may yet be given the held inputs."""
        return 0 if self.is_over else len(set(self._served) - {self._version, *self._shorts})

    def add(self, item: Item) -> bool:
        """Returns whether to send it now. Otherwise `start_over` or `advance` will give it."""
        if not self.is_over:
            item.is_held, self.is_stalled = True, False
            (self._parked or self.held).append(item)
        return not self._probes and not self._parked

    def looked_ahead(self, keys: list[str]) -> None:
        """Only a sample goes to a version on trial, since another's probes would wait behind the rest."""
        self._known_keys = keys
        while len(self.held) > SAMPLE:
            self._parked.appendleft(self.held.pop())

    def choose(self, keys: list[str], served: list[str | None], stored: str | None) -> str | None:
        """The version to use from now on, or UNDECIDED. After a change, call `start_over`.

        `served` has the best for these keys first. With none served, stored grades can still be read.
        """
        has_news = keys != self._chosen_by and stored != UNDECIDED and not self._shorts
        self._served, self._chosen_by = served, keys
        if served and (self._version not in served or self.wants_another):
            self._version = self._best()
        elif self._version == UNDECIDED or has_news:
            self._version = stored
        return self._version

    def start_over(self) -> list[Item]:
        """The items to send now. A version that was tried is not asked again for those that it failed."""
        own = self._shorts.get(self._version, {})
        rivals = [shorts for version, shorts in self._shorts.items() if version in self._served]
        self._probes = [*min(rivals, key=lambda shorts: len(shorts))] if rivals and not own else []
        for item in self.held:
            item.start_over()
            item.outcome, item.reused = own.get(item, (None, False))
        return self._probes or [item for item in self.held if item.outcome is None]

    def advance(self) -> list[Item]:
        """Let go of the outcomes that no other version will replace. Returns more items to send."""
        if self._probes:
            return self._judge_probes()
        if not self.is_over and self.held and self._has_passed():
            self.is_over = any(_has_grade(item) for item in self.held)
            self._shorts.clear()
            while self.held and (self.is_over or self.held[0].outcome is not None):
                self.held.popleft().is_held = False
            return self._unpark()
        return []

    def _unpark(self) -> list[Item]:
        items = []
        while self._parked and (self.is_over or len(self.held) < SAMPLE):
            items.append(item := self._parked.popleft())
            item.is_held = not self.is_over
            if item.is_held:
                self.held.append(item)
        return items

    def _judge_probes(self) -> list[Item]:
        if any(item.outcome is None for item in self._probes):
            return []
        if len(shorts := _shorts_of(self._probes)) == len(self._probes):
            self._shorts[self._version] = shorts
        if self.wants_another:
            return []
        self._probes = []
        return [item for item in self.held if item.outcome is None] or self.advance()

    def _has_passed(self) -> bool:
        if all(version == self._version for version in self._served):
            return True
        sample = list(islice(self.held, SAMPLE))
        if any(item.outcome is None for item in sample) or (len(sample) < SAMPLE and not self.is_stalled):
            return False
        shorts = _shorts_of([item for item in sample if self._retry or not item.reused])
        if len(shorts) <= TOLERATED_SHARE * len(sample):
            return True
        self._shorts.setdefault(self._version, shorts)
        return not self.wants_another

    def _best(self) -> str | None:
        """The first that has not been tried, or else the best that has. A tie goes to the first tried."""
        untried = [version for version in self._served if version not in self._shorts]
        tried = {version: len(shorts) for version, shorts in self._shorts.items() if version in self._served}
        return untried[0] if untried else min(tried, key=tried.__getitem__, default=self._version)


def _shorts_of(items: list[Item]) -> _Shorts:
    return {
        item: (item.outcome, item.reused)
        for item in items
        if isinstance(item.outcome, SealRecord) and not _has_grade(item)
    }


def _has_grade(item: Item) -> bool:
    return isinstance(item.outcome, SealRecord) and item.outcome.status != "short"
