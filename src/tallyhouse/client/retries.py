"""Which of `map`'s inputs go to the cluster next, and which are asked again after a bad round. It is pure.

A round can miss its quorum through its input or through the fleet, and only the fleet's faults are worth
another round. It goes by the seal. Failed seats and slow workers point at the input. Seats that never ran,
too few eligible workers, or a fault of the cluster's or its store's, point at the fleet. A round that refused
a result for its size is never asked again, since that would favour small results.

Lost workers could be either. An input that ends its worker's process also takes along the other tasks that
ran there, and those would fail again for as long as they were asked in its company. So inputs that use up
their attempts on lost workers, or lose workers twice, are **suspects**. New inputs are held back, and the
suspects are asked again apart: in small groups, and then singly. A suspect that was the only one among the
rounds that ran together keeps its short seal. A partial round that lost workers beside such an input is
asked again too.

An input that fell short while its job was slowed by its provider is **set aside**, if the run has had a
grade. So is one whose errors tell of an outage, since a run's last few rounds cannot slow its job. Once a
round that started after that has a grade, it is asked one more time. With nothing else left to run, those
that are set aside serve as probes, once each. Unless the shard spaces those out, the run tries only two.

No input is asked more than `ASKS` times in one run, and no round hides a better one's grade. Where the run
may not have seen all of a key's rounds, it **recalls** the key: it submits it again, and asks for no round.
"""

import itertools
import math
import re
from collections import deque
from collections.abc import Callable

from tallyhouse.client.items import Item
from tallyhouse.errors import Cancelled, JobClosed
from tallyhouse.model.outcome import SIZE_REFUSALS
from tallyhouse.model.seal import SealRecord
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.calls import AskAgain
from tallyhouse.wire.objects import OUTAGE

ASKS = 4
REST_S = 3.0  # before a probe in a job that is not slowed,
RESTED_PROBES = 2  # of which so many may fail in a row

_OUTAGE = re.compile(  # in a line that is not indented, as a traceback's source is
    r"^(?! ).*(connection|connect(error|timeout)|cannot connect|(api|read|request|gateway) ?time(d )?out"
    r"|unavailable|overloaded|rate.?limit|too many requests|server.?error|bad gateway|\bis down\b|outage"
    r"|(code|status|http ?(error)?)\W{1,4}(429|50[0234]|529)\b)",
    re.IGNORECASE | re.MULTILINE,
)


class Retries:
    def __init__(
        self, enabled: AskAgain, finish: Callable[[Item], None] = lambda _: None, seats_each: int = 1
    ) -> None:
        """`finish` is given each item once it has its outcome. A worker takes `seats_each` of a round."""
        self.enabled, self._finish, self._seats_each = enabled, finish, seats_each
        self.short_keys: set[str] = set()  # which this run has given up, should they come again
        self.running = 0
        self.aside: list[Item] = []
        self.is_resting = False  # which its owner ends after REST_S
        self._unsent: deque[Item] = deque()
        self._suspects: list[Item] = []  # among the rounds that are now running together
        self._groups: deque[deque[Item]] = deque()  # of earlier suspects; the first is being sent
        self._apart = False  # the rounds that are running are one group's
        self._deadly: set[Item] = set()  # running again, after rounds that were short for lost workers,
        self._deadly_until = -math.inf  # and when the last of those rounds ended
        self._outages = self._slowdowns = self._probes = 0  # the last since the latest grade
        self._graded_start = -math.inf  # the latest start of a round that has a grade
        self._is_slowed = self._has_given_up = False

    @property
    def sendable(self) -> deque[Item]:
        """The items that may be submitted now, in order."""
        return deque() if self._suspects and not self._apart else self._source

    @property
    def _source(self) -> deque[Item]:
        return self._groups[0] if self._apart else self._unsent

    def add(self, item: Item) -> None:
        self._unsent.append(item)

    def add_first(self, items: list[Item]) -> None:
        self._unsent.extendleft(reversed(items))

    def note_outage(self) -> None:
        """The shard has too few live workers for the job's floor."""
        self._outages += 1

    def note_pace(self, is_slowed: bool) -> None:
        self._is_slowed = is_slowed
        self._slowdowns += is_slowed

    def take(
        self,
        most: int,
        most_bytes: int,
        each_key_once: bool = False,
        size_of: Callable[[Item], int] = lambda item: len(item.input),
    ) -> list[Item]:
        """The next batch. Each of its items must come back by `put_back`, `failed`, `left` or `sealed`."""
        sendable = self.sendable
        batch: list[Item] = []
        keys: set[str] = set()
        while sendable and (len(batch) < most or (sendable[0].is_withdrawn and not most)):
            if (item := sendable[0]).is_withdrawn:
                cancelled = Cancelled(f"key {item.key!r} was cancelled before it could start")
                item.fallback = item.grade or item.seal or cancelled
                if item.seal or not most:  # or else its key may have a grade from before this run
                    self._end(sendable.popleft(), item.fallback)
                    continue
            most_bytes -= size_of(item)
            if (batch and most_bytes < 0) or item.key in keys:
                break
            if each_key_once:
                keys.add(item.key)
            batch.append(sendable.popleft())
            item.outages_before, item.slowdowns_before = self._outages, self._slowdowns
        self.running += len(batch)
        self._deadly.update(item for item in batch if item.lost_workers or item.is_excused)
        return batch

    def put_back(self, refused: list[Item]) -> None:
        """The cluster has no room or no workers for these yet."""
        self._source.extendleft(reversed(refused))
        self.running -= len(refused)

    def failed(self, item: Item, error: Exception) -> None:
        self.running -= 1
        if isinstance(error, JobClosed) and self.enabled and item.fallback is None:
            self._recall(item, item.grade or item.seal or error)
        else:
            self._end(item, item.fallback or error)

    def left(self, item: Item, stand_in: SealRecord) -> None:
        """The run is out of time, and cannot get a seal for it now."""
        self.running -= 1
        self._end(item, item.grade or item.seal or stand_in)

    def sealed(self, item: Item, seal: SealRecord) -> None:
        item.seal, item.asks = seal, item.asks + 1
        self._deadly.discard(item)
        self.running -= 1
        if seal.status != "short":
            is_thinner = item.grade and item.grade.fresh > seal.fresh and seal.status == "partial"
            if not is_thinner or item.fallback is not None:
                item.grade = seal
            self._graded_start, self._probes = max(self._graded_start, seal.started), 0
            if seal.status == "complete" or item.was_sealed:
                self._settle(item)
                return
        elif (seal.silent or seal.unknown) and not _handlers_failed(seal):
            self._deadly_until = max(self._deadly_until, seal.started + seal.elapsed)
        is_last = not self.enabled or self._has_given_up or item.fallback is not None or item.asks >= ASKS
        is_oversize = any(code.reason in seal.failures for code in SIZE_REFUSALS)
        if is_last or is_oversize or seal.closed_by in ("decided", "cancelled"):
            self._settle(item)
        elif _lacked_the_store(seal):
            self._unsent.append(item)  # the shard holds it back until the store is in reach
        elif item.asks == 1 and _was_interrupted(seal):
            self._unsent.appendleft(item)
        elif seal.status == "short" and _may_have_lost_workers(item, seal, self._seats_each):
            self._lost_workers(item, seal)
        elif (
            self._was_taken_along(seal)
            or (item.asks == 1 and _moved_too_late(seal))
            or _fleet_was_missing(seal, self._seats_each)
            or _was_disrupted(seal)
            or self._lost_seats_to_outage(item, seal)
        ):
            self._unsent.append(item)
        elif self._met_outage(item, seal) and not (item.had_fair_ask and seal.failed):
            self.aside.append(item)
            self.is_resting = not self._is_slowed
        else:
            self._settle(item)

    def advance(self) -> None:
        """Once the rounds that ran together have sealed, judge their suspects and start the next group."""
        if self.aside:
            self._review_aside()
        if self.running or (self._apart and self._groups[0]):
            return
        if self._apart:
            self._groups.popleft()
        suspects, self._suspects = self._suspects, []
        if len(suspects) == 1 and not suspects[0].is_excused:
            self._settle(suspects[0])
        elif suspects:
            self._split(suspects)
        self._apart = bool(self._groups)
        if self.aside and not self.sendable:
            self._probe()

    def give_up(self) -> None:
        """Ask nothing again. Items that have had no round, or are being recalled, are still to be sent."""
        waiting = [*self.aside, *self._suspects, *itertools.chain(*self._groups), *self._unsent]
        self.aside, self._suspects, self._groups, self._unsent = [], [], deque(), deque()
        self._has_given_up, self._apart = True, False
        for item in waiting:
            if item.seal and item.fallback is None:
                self._settle(item)
            else:
                self._unsent.append(item)

    def _review_aside(self) -> None:
        aside, self.aside = self.aside, []
        for item in aside:
            assert item.seal
            item.had_fair_ask = self._graded_start >= item.seal.started + item.seal.elapsed
            (self._unsent if item.had_fair_ask or item.is_withdrawn else self.aside).append(item)

    def _probe(self) -> None:
        fit = (item for item in self.aside if self._probes < RESTED_PROBES or self._met_slowdown(item))
        if probe := next((item for item in fit if not item.was_probe), None):
            if self.is_resting:
                return
            probe.was_probe, self._probes = True, self._probes + 1
            self.aside.remove(probe)
            self._unsent.append(probe)
        else:
            aside, self.aside = self.aside, []
            for item in aside:
                self._settle(item)

    def _lost_workers(self, item: Item, seal: SealRecord) -> None:
        """A lack of workers excuses it only once, since on a small fleet the input may be the cause."""
        is_first = not (item.lost_workers or item.is_excused)
        took_many = seal.closed_by == "exhausted" or seal.retried >= seal.silent
        lacked_workers = seal.eligible * self._seats_each < seal.floor
        is_unclear = not took_many or lacked_workers or self._lost_seats_to_outage(item, seal)
        item.is_excused = not seal.silent or (is_unclear and not item.lost_workers)
        if item.is_excused and is_first and item.asks < ASKS - 1:
            self._unsent.append(item)
        else:
            self._suspects.append(item)
        item.lost_workers |= bool(seal.silent)

    def _was_taken_along(self, seal: SealRecord) -> bool:
        """A deadly round's last tasks outlive it, and those that it ran beside may seal before it."""
        is_beside = bool(self._deadly) or seal.started < self._deadly_until + LONGEST_GRACE_S
        lost_some = (
            seal.silent or seal.unknown or seal.retried or seal.eligible * self._seats_each < seal.fanout
        )
        return seal.status == "partial" and bool((is_beside and lost_some) or (seal.retried and seal.unknown))

    def _lost_seats_to_outage(self, item: Item, seal: SealRecord) -> bool:
        """The workers may be back by its seal. A report alone is not enough: a new leader's can be wrong."""
        lost = seal.silent + seal.unknown + seal.waiting + seal.unoffered + seal.retried
        return self._outages > item.outages_before and lost > 0

    @property
    def _has_grade(self) -> bool:
        return self._graded_start > -math.inf

    def _met_outage(self, item: Item, seal: SealRecord) -> bool:
        return self._met_slowdown(item) or (self._has_grade and _errors_tell_of_outage(seal))

    def _met_slowdown(self, item: Item) -> bool:
        return self._has_grade and (self._is_slowed or self._slowdowns > item.slowdowns_before)

    def _split(self, suspects: list[Item]) -> None:
        """No input has its last ask in another suspect's company."""
        groups: list[deque[Item]] = []
        size = 1 if any(item.asked_apart for item in suspects) else math.isqrt(len(suspects))
        for is_last, run in itertools.groupby(suspects, lambda item: item.asks >= ASKS - 1):
            items, step = list(run), 1 if is_last else size
            groups += [deque(items[at : at + step]) for at in range(0, len(items), step)]
        for item in suspects:
            item.asked_apart = True
        self._groups.extendleft(reversed(groups))

    def _settle(self, item: Item) -> None:
        assert item.seal is not None
        if item.seal.status == "short":
            self.short_keys.add(item.key)
        best = item.grade or item.seal
        may_hide = self.enabled == "thin" and _may_be_thin(best) and not (item.grade and item.was_sealed)
        may_hide |= item.is_regraded and best.status != "complete"
        if may_hide and item.fallback is None:
            self._recall(item, best)
        else:
            self._end(item, best)

    def _recall(self, item: Item, fallback: SealRecord | Exception) -> None:
        item.fallback = fallback
        self._unsent.appendleft(item)

    def _end(self, item: Item, outcome: SealRecord | Exception) -> None:
        item.outcome = outcome
        self._deadly.discard(item)
        self._finish(item)


def _may_be_thin(seal: SealRecord) -> bool:
    """A quorum is that of the whole fan-out only if every seat was in the base."""
    has_every_seat = seal.fresh + seal.owed == max(seal.fanout, seal.most_seats)
    return seal.status != "complete" or not (has_every_seat or seal.closed_by == "decided")


def _may_have_lost_workers(item: Item, seal: SealRecord, seats_each: int) -> bool:
    """A round may seal before its workers are known to be dead, or while its seats wait for others."""
    is_again = (item.lost_workers or item.is_excused) and _fleet_was_missing(seal, seats_each)
    return bool(seal.silent or seal.unknown or is_again) and not _handlers_failed(seal)


def _fleet_was_missing(seal: SealRecord, seats_each: int) -> bool:
    """A lack of workers explains failed seats too, since a program that is ending may fail its tasks."""
    has_idle_seats = seal.status == "short" and bool(seal.unoffered or seal.waiting)
    return seal.eligible * seats_each < seal.floor or (has_idle_seats and not _handlers_failed(seal))


def _moved_too_late(seal: SealRecord) -> bool:
    """Whether a partial round may have lacked only time for the seats that went to other workers.

    A deadly input's neighbour looks so if it seals first, when nothing else shows that workers were lost.
    """
    running = seal.owed - seal.waiting - seal.unknown
    is_cut_short = seal.status == "partial" and seal.closed_by == "deadline" and not seal.failed
    return is_cut_short and seal.retried >= max(1, running)


def _was_disrupted(seal: SealRecord) -> bool:
    return seal.disrupted and not _handlers_failed(seal)


def _lacked_the_store(seal: SealRecord) -> bool:
    return any(OUTAGE in error for error in seal.errors) and not _handlers_failed(seal)


def _handlers_failed(seal: SealRecord) -> bool:
    """Whether the failed and abstained seats alone put the floor out of reach."""
    return seal.fanout - seal.failed < seal.floor


def _errors_tell_of_outage(seal: SealRecord) -> bool:
    have_raised = _handlers_failed(seal) and "handler_error" in seal.failures
    return have_raised and any(map(_OUTAGE.search, seal.errors))


def _was_interrupted(seal: SealRecord) -> bool:
    """Whether a panel is short only because lost workers took some seats' attempts, while others answered.

    That is likelier to be chance than the input's fault, so it is asked once more before it is a suspect.
    """
    short = [seal.panel[tag] for tag in seal.short_tags] if seal.panel and seal.fresh else []
    return bool(short) and all(tag.fresh + tag.interrupted + tag.silent >= tag.floor for tag in short)
