"""A leader's quiet rounds (see quiet.py): takes their news, and says which of them need a look after all.

One does when time alone could change something: at its deadline, when its seats have long waited for slots,
or when workers that lost their gateway or their leader have had their grace and are not all back. Each such
time is kept once for a bundle, so a round with no news costs nothing.
"""

import heapq
import itertools
import math
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from operator import attrgetter

from tallyhouse.model.job import JobSpec, Need
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.rounds.leading.quiet import Bundle, QuietRound, Story, Word
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.timers import affordable_s, grace_s
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of

BLOCKED_ROUND_S = 0.0001  # for which waiting seats go without a look, for each quiet round,
MOST_BLOCKED_S = 0.5  # and at most
ENTRY_CHECKS = 2000  # rounds
ENTRY_HURRIES = 1000
STALE_TIMERS = 1000

Run = tuple[int, int, bytes]  # a round, an outcome and the seats that have just had it
Timers = list[tuple[float, int, Bundle]]  # a heap


@dataclass(slots=True)
class Demand:
    """This shard's seats that are waiting for workers of one need."""

    rounds: int = 0  # with seats that gateways have yet to try
    untried: int = 0
    blocked: int = 0  # seats of submitted rounds that no free worker can take,
    rated: dict[int, int] = field(default_factory=dict)  # and of those, each job's that has a rate

    def block(self, job: int, spec: JobSpec, seats: int) -> None:
        """A periodic round's seats hold no input back. Gateways put them in one order with the input's."""
        if spec.every is None:
            self.blocked += seats
            if spec.rate:
                self.rated[job] = self.rated.get(job, 0) + seats

    def add(self, other: "Demand") -> None:
        for job, seats in other.rated.items():
            self.rated[job] = self.rated.get(job, 0) + seats
        self.rounds += other.rounds
        self.untried += other.untried
        self.blocked += other.blocked


class QuietRounds(dict[int, QuietRound]):
    def __init__(self, touch: Callable[[Iterable[int]], None]) -> None:
        """`touch` asks for a look at some rounds, which wakes them."""
        self._touch = touch
        self.lost: dict[int, float] = {}  # when, by session
        self.parts: Counter[int] = Counter()  # by session: in how many of the bundles it has had one
        self.full: dict[int, deque[int]] = {}  # by job, those whose seats are all fresh. Some may have woken.
        self.answered: dict[int, QuietRound] = {}  # with new results; throttles take them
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
        story = Story(dealt, {}, untried=bundle.seats)
        new = {each.key: QuietRound(each, bundle, story) for each in rounds}
        self.update(new)
        self.untried |= new
        self._join(bundle, list(new))
        for session in dealt:
            self._note_part(bundle, session)

    def adopt(self, quiet: QuietRound) -> None:
        """An earlier leader's round."""
        key, bundle = quiet.round.key, quiet.bundle
        assert bundle.inherited_at is not None
        self[key] = quiet
        self._join(bundle, [key])
        self._check(bundle, bundle.inherited_at)
        if quiet.fresh.bit_count() >= bundle.fresh_to_close:
            self._note_quorum(key, quiet)

    def remove(self, keys: Iterable[int]) -> None:
        for key in keys:
            quiet = self.pop(key)
            story, bundle = quiet.story, quiet.bundle
            self.unlogged.pop(key, None)
            if story.untried or story.blocked:
                self.untried.pop(key, None)
                self.blocked.pop(key, None)
            bundle.quiet -= 1
            if not bundle.quiet:
                del self._bundles[bundle]
                self.parts.subtract(bundle.sessions)
                bundle.keys, bundle.sessions = [], ()

    def is_full(self, key: int) -> bool:
        return key in self and self[key].fresh == self[key].bundle.seats

    def hear(self, keys: Iterable[int], session: int, word: Word, clock: float) -> list[int]:
        """Returns those of the rounds that are not quiet, or cannot take that and stay so."""
        others: list[int] = []
        alike: dict[tuple[Story, Bundle], dict[int, QuietRound]] = {}
        story = bundle = None
        for key in keys:
            quiet = self.get(key)
            if quiet is None or quiet.failures:
                others.append(key)
                continue
            if quiet.story is not story or quiet.bundle is not bundle:
                story, bundle = quiet.story, quiet.bundle
                rounds = alike.setdefault((story, bundle), {})
            rounds[key] = quiet
        sequels = {story: story.with_word(session, word) for story in {story for story, _ in alike}}
        for (story, bundle), rounds in alike.items():
            if sequel := sequels[story]:
                self._note_part(bundle, session)
                self._continue(rounds, story, sequel, clock)
            else:
                others += rounds
        return others

    def settle(self, runs: Iterable[Run]) -> list[Run]:
        """Takes the receipts for seats that are known to have been sent, and returns the other runs."""
        others, answered = [], self.answered
        for run in runs:
            key, outcome, packed = run
            quiet, seats = self.get(key), int.from_bytes(packed, "little")
            if quiet is None or outcome >= FIRST_CODE or seats & ~quiet.story.sent:
                others.append(run)
                continue
            quiet.fresh = fresh = quiet.fresh | seats
            answered[key] = quiet
            if fresh.bit_count() >= quiet.bundle.fresh_to_close:
                self._note_quorum(key, quiet)
        return others

    def settle_one(self, key: int, quiet: QuietRound, outcome: int, seats: Bitmap) -> None:
        """Failures are only noted, since thousands of rounds can fail in one entry."""
        if outcome >= FIRST_CODE:
            quiet.failures += ((outcome, seats),)
            self._touch([key])
            return
        quiet.fresh, self.answered[key] = quiet.fresh | seats, quiet
        if quiet.fresh.bit_count() >= quiet.bundle.fresh_to_close:
            self._note_quorum(key, quiet)

    def lose(self, session: int, lost_at: float) -> None:
        self.lost.setdefault(session, lost_at)
        if self.parts[session]:
            self._lost_since = min(self._lost_since, lost_at)
            unplaced = itertools.chain(self.untried, self.blocked)
            self._touch([key for key in unplaced if session in self[key].story.dealt])

    def demand(self) -> dict[Need, Demand]:
        rounds = self.untried | {key: self[key] for key in self.blocked}
        demands: dict[Need, Demand] = {}
        for (bundle, story), count in Counter(map(attrgetter("bundle", "story"), rounds.values())).items():
            untried, demand = story.untried.bit_count() * count, demands.setdefault(bundle.need, Demand())
            demand.add(Demand(count if untried else 0, untried))
            demand.block(job_of(bundle.keys[0]), bundle.spec, story.blocked.bit_count() * count)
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
            rounds, seats = self._of(bundle), bundle.seats
            self._touch(
                [each.round.key for each in rounds if each.fresh | each.story.covered(self.lost) != seats]
            )
        slow: list[QuietRound] = []
        while self._timers and self._timers[0][0] <= clock and len(slow) < ENTRY_HURRIES:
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

    def _continue(self, rounds: dict[int, QuietRound], story: Story, sequel: Story, clock: float) -> None:
        for quiet in rounds.values():
            quiet.story = sequel
        if sequel.sent != story.sent or sequel.reached != story.reached:
            self.unlogged |= rounds
        for key in rounds if story.untried and not sequel.untried else ():
            del self.untried[key]
        if sequel.blocked and not story.blocked:
            self.blocked.update(dict.fromkeys(rounds, clock))
        for key in rounds if story.blocked and not sequel.blocked else ():
            del self.blocked[key]

    def _note_part(self, bundle: Bundle, session: int) -> None:
        if session not in bundle.sessions:
            bundle.sessions += (session,)
            self.parts[session] += 1

    def _note_quorum(self, key: int, quiet: QuietRound) -> None:
        if quiet.fresh != quiet.bundle.seats:
            self._touch([key])
        elif keys := self.full.get(job := job_of(key)):
            keys.append(key)
        else:
            self.full[job] = deque([key])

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
        spec = bundle.spec
        if (at := lost_at + grace_s(affordable_s(spec.patience_s, spec.deadline))) < bundle.check_at:
            bundle.check_at = at
            heapq.heappush(self._checks, (at, next(self._serials), bundle))
