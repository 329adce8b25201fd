"""Which of `map`'s inputs go to the cluster next, and which are asked again after a bad round. It is pure.

A round can miss its quorum through its input or through the fleet, and only the fleet's faults are worth
another round. The seal usually tells them apart. Failed seats and slow workers point at the input. Seats
that never ran point at the fleet.

Lost workers could be either. An input that ends its worker's process also takes along the other tasks that
ran there, and those would fail again for as long as they were asked in its company. So inputs that lose
their workers are **suspects**. New inputs are held back, and the suspects are asked again apart: in small
groups, and then singly. A suspect that was the only one among the rounds that ran together keeps its short
seal, unless its loss has an excuse.

A round that fell short while its job was slowed by its provider is asked again too, once the run has had a
grade. Until then the handler itself may be broken.

No input is asked more than `ASKS` times in one run, and a short round never hides a grade. Where the run may
not have seen all of a key's rounds, it **recalls** the key: it submits it once more, asking nothing again.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from tallyhouse.errors import Cancelled, Conflict, JobClosed
from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.calls import AskAgain

ASKS = 4

OnConflict = Callable[[str, Conflict], object]  # given a key that has another input, and the error


@dataclass(slots=True, weakref_slot=True, eq=False)
class Item:
    """One (key, input) pair, from when it is taken until its outcome is known."""

    key: str
    input: bytes
    input_hash: bytes
    raw_hash: bytes = b""  # see Submit
    place: int = 0  # among the run's inputs
    outcome: SealRecord | Exception | None = None
    seal: SealRecord | None = None  # of its latest round
    grade: SealRecord | None = None  # of its latest that was not short
    fallback: SealRecord | Exception | None = None  # while it is recalled: its outcome, should that fail
    is_withdrawn: bool = False  # its driver has cancelled it, so it gets no new round
    is_answered: bool = False  # with a round, by a submit
    is_stranded: bool = False  # that round was queued while the job lacked workers, after its map was left
    seen: int = 0  # a count of the job's changes from before any cancel of it: see Caller
    asks: int = 0  # rounds of its that have sealed, under any version
    lost_workers: bool = False  # in an earlier round of this run
    is_excused: bool = False  # the last such loss came with an outage, or was not certain
    asked_apart: bool = False
    outages_before: int = 0  # how many the run had seen when it was last sent
    slowdowns_before: int = 0  # likewise
    is_held: bool = False  # its outcome may yet be dropped for another version's: see trial.py
    reused: bool = False  # its round was there before this run
    was_sealed: bool = False  # already when it was found, so nothing that this run has met touched it
    expired: int = 0  # a reused round, whose seal was gone by the time that it was read

    def take_seal(self, on_conflict: OnConflict | None) -> SealRecord | None:
        """Its outcome, raised if it is an error that `on_conflict` does not take."""
        if not isinstance(self.outcome, Exception):
            return self.outcome
        if not on_conflict or not isinstance(self.outcome, Conflict) or isinstance(self.outcome, JobClosed):
            raise self.outcome
        on_conflict(self.key, self.outcome)
        return None

    def start_over(self) -> None:
        self.outcome = self.seal = self.grade = self.fallback = None
        self.lost_workers = self.is_excused = self.asked_apart = False


class Retries:
    def __init__(self, enabled: AskAgain) -> None:
        self.enabled = enabled
        self.spared_asks = 0  # of each input, for other versions
        self.short_keys: set[str] = set()  # which this run has given up, should they come again
        self._unsent: deque[Item] = deque()
        self._suspects: list[Item] = []  # among the rounds that are now running together
        self._groups: deque[deque[Item]] = deque()  # of earlier suspects; the first is being sent
        self._apart = False  # the rounds that are running are one group's
        self._running = 0
        self._outages = self._slowdowns = 0
        self._is_slowed = self._has_grade = False

    @property
    def sendable(self) -> deque[Item]:
        """The items that may be submitted now, in order."""
        return deque() if self._suspects and not self._apart else self._source

    @property
    def _source(self) -> deque[Item]:
        return self._groups[0] if self._apart else self._unsent

    def add(self, item: Item) -> None:
        self._unsent.append(item)

    def saw_outage(self) -> None:
        self._outages += 1

    def note_pace(self, is_slowed: bool) -> None:
        self._is_slowed = is_slowed
        self._slowdowns += is_slowed

    def take(self, most: int, most_bytes: int) -> list[Item]:
        """The next batch. Each of its items must come back by `put_back`, `failed` or `sealed`."""
        sendable = self.sendable
        batch: list[Item] = []
        while sendable and (len(batch) < most or (sendable[0].is_withdrawn and not most)):
            if (item := sendable[0]).is_withdrawn:
                cancelled = Cancelled(f"key {item.key!r} was cancelled before it could start")
                item.fallback = item.grade or item.seal or cancelled
                if item.seal or not most:  # or else its key may have a grade from before this run
                    sendable.popleft().outcome = item.fallback
                    continue
            most_bytes -= len(sendable[0].input)
            if batch and most_bytes < 0:
                break
            batch.append(sendable.popleft())
            batch[-1].outages_before, batch[-1].slowdowns_before = self._outages, self._slowdowns
        self._running += len(batch)
        return batch

    def put_back(self, refused: list[Item]) -> None:
        """The cluster has no room or no workers for these yet."""
        self._source.extendleft(reversed(refused))
        self._running -= len(refused)

    def failed(self, item: Item, error: Exception) -> None:
        self._running -= 1
        if isinstance(error, JobClosed) and self.enabled and item.fallback is None:
            self._recall(item, item.grade or item.seal or error)
        else:
            item.outcome = item.fallback or error

    def sealed(self, item: Item, seal: SealRecord) -> None:
        item.seal, item.asks = seal, item.asks + 1
        self._running -= 1
        self._has_grade |= seal.status != "short"
        item.grade = item.grade if seal.status == "short" else seal
        is_last = not self.enabled or item.fallback is not None or item.asks + self.spared_asks >= ASKS
        is_stored = item.was_sealed and seal.status != "short"
        if is_last or is_stored or seal.status == "complete" or seal.closed_by == "decided":
            self._settle(item)
        elif seal.status == "short" and self._may_have_lost_workers(item, seal):
            self._lost_workers(item, seal)
        elif self._fleet_was_missing(item, seal) or self._met_slowdown(item):
            self._unsent.append(item)
        else:
            self._settle(item)

    def advance(self) -> None:
        """Once the rounds that ran together have sealed, judge their suspects and start the next group."""
        if self._running or (self._apart and self._groups[0]):
            return
        if self._apart:
            self._groups.popleft()
        suspects, self._suspects = self._suspects, []
        if len(suspects) == 1 and not suspects[0].is_excused:
            self._settle(suspects[0])
        elif suspects:
            self._split(suspects)
        self._apart = bool(self._groups)

    def _may_have_lost_workers(self, item: Item, seal: SealRecord) -> bool:
        """A round may seal before its workers are known to be dead, or while its seats wait for others."""
        is_again = (item.lost_workers or item.is_excused) and self._fleet_was_missing(item, seal)
        return bool(seal.silent or seal.unknown or is_again) and not _handlers_failed(seal)

    def _lost_workers(self, item: Item, seal: SealRecord) -> None:
        """An outage excuses it only once, since on a small fleet the input may be what causes one."""
        is_first = not (item.lost_workers or item.is_excused)
        item.is_excused = not seal.silent or (self._met_outage(item, seal) and not item.lost_workers)
        if item.is_excused and is_first:
            self._unsent.append(item)
        else:
            self._suspects.append(item)
        item.lost_workers |= bool(seal.silent)

    def _fleet_was_missing(self, item: Item, seal: SealRecord) -> bool:
        """An outage explains failed seats too, since a program that is ending may fail its tasks."""
        if self._met_outage(item, seal):
            return True
        has_idle_seats = bool(seal.unoffered or seal.waiting)
        return seal.status == "short" and has_idle_seats and not _handlers_failed(seal)

    def _met_outage(self, item: Item, seal: SealRecord) -> bool:
        return self._outages > item.outages_before or seal.eligible < seal.floor

    def _met_slowdown(self, item: Item) -> bool:
        return self._has_grade and (self._is_slowed or self._slowdowns > item.slowdowns_before)

    def _split(self, suspects: list[Item]) -> None:
        """No input has its last ask in another suspect's company."""
        groups: list[deque[Item]] = []
        size = 1 if any(item.asked_apart for item in suspects) else math.isqrt(len(suspects))
        for is_last, run in itertools.groupby(suspects, self._has_one_ask_left):
            items, step = list(run), 1 if is_last else size
            groups += [deque(items[at : at + step]) for at in range(0, len(items), step)]
        for item in suspects:
            item.asked_apart = True
        self._groups.extendleft(reversed(groups))

    def _has_one_ask_left(self, item: Item) -> bool:
        return item.asks + self.spared_asks >= ASKS - 1

    def _settle(self, item: Item) -> None:
        assert item.seal is not None
        if item.seal.status == "short":
            self.short_keys.add(item.key)
        if self.enabled == "thin" and item.grade is None and item.fallback is None:
            self._recall(item, item.seal)
        else:
            item.outcome = item.grade or item.seal

    def _recall(self, item: Item, fallback: SealRecord | Exception) -> None:
        item.fallback = fallback
        self._unsent.appendleft(item)


def _handlers_failed(seal: SealRecord) -> bool:
    """Whether the failed and abstained seats alone put the floor out of reach."""
    return seal.fanout - seal.failed < seal.floor
