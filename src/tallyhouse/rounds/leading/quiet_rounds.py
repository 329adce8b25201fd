"""A leader's quiet rounds (see quiet.py): takes their news, and says which of them need a look after all.

One does when time alone could change something: at its deadline, when its seats have long waited for slots,
or when workers that lost their gateway or their leader have had their grace and are not all back. Each such
time is kept once for a bundle, so a round with no news costs nothing.
"""

import heapq
import itertools
import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from tallyhouse.model.job import Need
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.rounds.leading.quiet import Bundle, QuietRound, word_of
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.timers import grace_s
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import RoundSeats

BLOCKED_ROUND_S = 0.0001  # for which waiting seats go without a look, for each quiet round,
MOST_BLOCKED_S = 0.5  # and at most
ENTRY_CHECKS = 4000  # rounds
STALE_TIMERS = 1000

Timers = list[tuple[float, int, Bundle]]  # a heap


@dataclass(slots=True)
class Demand:
    """This shard's seats that are waiting for workers of one need."""

    rounds: int = 0  # with seats that gateways have yet to try
    untried: int = 0
    blocked: int = 0  # seats that no free worker can take

    def add(self, other: "Demand") -> None:
        self.rounds += other.rounds
        self.untried += other.untried
        self.blocked += other.blocked


class QuietRounds(dict[int, QuietRound]):
    def __init__(self, touch: Callable[[Iterable[int]], None]) -> None:
        """`touch` asks for a look at some rounds, which wakes them."""
        self._touch = touch
        self.lost: dict[int, float] = {}  # when, by session
        self.parts: Counter[int] = Counter()  # by session: in how many of the rounds it has one
        self.full: dict[int, QuietRound] = {}  # every seat is fresh
        self.answered: list[QuietRound] = []  # with new results; throttles take them
        self.unlogged: dict[int, QuietRound] = {}
        self.untried: dict[int, QuietRound] = {}
        self.blocked: OrderedDict[int, float] = OrderedDict()  # since when, by round
        self._bundles: dict[Bundle, None] = {}
        self._timers: Timers = []
        self._checks: Timers = []  # on the greeted time
        self._serials = itertools.count()
        self._lost_since = math.inf  # of the losses for which no check has been set

    @property
    def next_look(self) -> float:
        if self.full:
            return -math.inf
        timer = self._timers[0][0] if self._timers else math.inf
        return min(timer, next(iter(self.blocked.values()), math.inf) + self._blocked_s)

    def add(self, bundle: Bundle, rounds: list[Round], dealt: Mapping[int, Bitmap]) -> None:
        """New rounds, all of whose seats have been dealt so."""
        new = {each.key: QuietRound(each, bundle, dealt, {}, 0, bundle.seats) for each in rounds}
        self.update(new)
        self.untried |= new
        self._join(bundle, list(new))
        for session in dealt:
            self.parts[session] += len(new)

    def adopt(self, quiet: QuietRound) -> None:
        """An earlier leader's round."""
        key, bundle = quiet.round.key, quiet.bundle
        assert bundle.inherited_at is not None
        self[key] = quiet
        self._join(bundle, [key])
        self._check(bundle, bundle.inherited_at)
        self._note_fresh(key, quiet)

    def remove(self, key: int) -> QuietRound:
        quiet = self.pop(key)
        self.full.pop(key, None)
        self.unlogged.pop(key, None)
        if quiet.untried or quiet.blocked:
            self.untried.pop(key, None)
            self.blocked.pop(key, None)
        for session in quiet.words.keys() | quiet.dealt.keys():
            self.parts[session] -= 1
        quiet.bundle.quiet -= 1
        if not quiet.bundle.quiet:
            del self._bundles[quiet.bundle]
            quiet.bundle.keys = []
        return quiet

    def hear(self, quiet: QuietRound, session: int, report: RoundSeats, clock: float) -> bool:
        """Returns whether the round could take that and stay quiet."""
        word, dealt, last = word_of(report), quiet.dealt.get(session, 0), quiet.words.get(session)
        if word is None or word.fills != bool(dealt) or quiet.failures:
            return False
        running, waiting, key = word.running, word.waiting, report.key
        if dealt & ~(running | waiting) or waiting & ~dealt or (last and last.running & ~running):
            return False
        if running & ~quiet.sent or (word.reached and word.reached & ~quiet.reached):
            self.unlogged[key] = quiet
        quiet.words[session], quiet.sent = word, quiet.sent | running
        if not (dealt or last):
            self.parts[session] += 1
        if quiet.untried & dealt:
            quiet.untried &= ~dealt
            if not quiet.untried:
                del self.untried[key]
        if waiting or quiet.blocked:
            quiet.blocked = quiet.blocked & ~dealt | waiting
            if quiet.blocked:
                self.blocked.setdefault(key, clock)
            else:
                self.blocked.pop(key, None)
        return True

    def settle(self, key: int, quiet: QuietRound, outcome: int, seats: Bitmap) -> None:
        """Failures are only noted, since thousands of rounds can fail in one entry."""
        if outcome >= FIRST_CODE:
            quiet.failures = [*(quiet.failures or ()), (outcome, seats)]
            self._touch([key])
            return
        quiet.fresh |= seats
        if quiet.bundle.spec.every is None:
            self.answered.append(quiet)
        self._note_fresh(key, quiet)

    def lose(self, session: int, lost_at: float) -> None:
        self.lost.setdefault(session, lost_at)
        if self.parts[session]:
            self._lost_since = min(self._lost_since, lost_at)
            unplaced = itertools.chain(self.untried, self.blocked)
            self._touch([key for key in unplaced if session in self[key].dealt])

    def demand(self) -> dict[Need, Demand]:
        by_bundle: dict[Bundle, Demand] = {}
        for key in self.untried.keys() | self.blocked.keys():
            quiet = self[key]
            demand = by_bundle.get(quiet.bundle) or by_bundle.setdefault(quiet.bundle, Demand())
            demand.rounds += bool(quiet.untried)
            demand.untried += quiet.untried.bit_count()
            demand.blocked += quiet.blocked.bit_count()
        demands: dict[Need, Demand] = {}
        for bundle, part in by_bundle.items():
            demands.setdefault(bundle.need, Demand()).add(part)
        return demands

    def review(self, greeted: float, clock: float) -> list[QuietRound]:
        """Touches the rounds whose times have come. Returns those that should hurry their workers."""
        blocked_by = clock - self._blocked_s
        self._touch(
            [key for key, _ in itertools.takewhile(lambda at: at[1] <= blocked_by, self.blocked.items())]
        )
        if self._lost_since < math.inf:
            for bundle in self._bundles:
                self._check(bundle, self._lost_since)
            self._lost_since = math.inf
        checked = 0
        while self._checks and self._checks[0][0] <= greeted and checked < ENTRY_CHECKS:
            bundle = heapq.heappop(self._checks)[2]
            bundle.check_at, checked = math.inf, checked + len(bundle.keys)
            self._touch([each.round.key for each in self._of(bundle) if not each.is_covered(self.lost)])
        slow: list[QuietRound] = []
        while self._timers and self._timers[0][0] <= clock:
            bundle = heapq.heappop(self._timers)[2]
            if bundle.due <= clock:
                self._touch([each.round.key for each in self._of(bundle)])
            elif bundle.quiet:
                slow += self._of(bundle)
                bundle.slow_at = math.inf
                self._set_timer(bundle)
        return slow

    @property
    def _blocked_s(self) -> float:
        return min(MOST_BLOCKED_S, BLOCKED_ROUND_S * len(self))

    def _of(self, bundle: Bundle) -> list[QuietRound]:
        return list(filter(None, map(self.get, bundle.keys)))

    def _note_fresh(self, key: int, quiet: QuietRound) -> None:
        if quiet.fresh == quiet.bundle.seats:
            self.full[key] = quiet
        elif quiet.fresh.bit_count() >= quiet.bundle.fresh_to_close:
            self._touch([key])

    def _join(self, bundle: Bundle, keys: list[int]) -> None:
        if bundle not in self._bundles:
            self._bundles[bundle] = None
            self._set_timer(bundle)
        bundle.keys += keys
        bundle.quiet += len(keys)

    def _set_timer(self, bundle: Bundle) -> None:
        if len(self._timers) > 2 * len(self._bundles) + STALE_TIMERS:
            self._timers = [timer for timer in self._timers if timer[2].quiet]
            heapq.heapify(self._timers)
        heapq.heappush(self._timers, (min(bundle.slow_at, bundle.due), next(self._serials), bundle))

    def _check(self, bundle: Bundle, lost_at: float) -> None:
        """No seat that a worker was sent can be dealt again sooner, or leave the base."""
        if (at := lost_at + grace_s(bundle.spec.patience_s)) < bundle.check_at:
            bundle.check_at = at
            heapq.heappush(self._checks, (at, next(self._serials), bundle))
