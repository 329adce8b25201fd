"""How fast one job may start tasks while the service behind its handler is in trouble. It is pure.

A seat is **refused** once its task has asked to retry. A round is **spoilt** while most of its seats, or of
one tag's in a panel, have been refused or have failed. A job is in one of three states:

    free     It is not held back, until several inputs and a fifth of recent seats are refused.
    slowed   It starts tasks at a rate, which is cut after a second with refusals and grows after one without.
             A cut is to the rate that the provider accepts. A refused task will call again, so it counts as
             one more start. The job is free again once it uses little of its rate.
    probing  Several rounds in a row were spoilt. It starts a round now and then, until one gets an answer.

Failures alone may be the inputs' fault, so they count as refusals only in a job that is already held back.
If cut after cut leaves a steady minority refused, speed is not the cause, and that share is **tolerated**.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from tallyhouse.model.slowdown import Slowdown
from tallyhouse.rounds.leading.starting.accepted_calls import AcceptedCalls
from tallyhouse.wire.bitmaps import Bitmap

MANY_INPUTS = 4  # with refusals, before the rate is cut at once
RECENT_ROUNDS = 20  # over which their share of seats is taken,
CUTTING_SHARE = 0.2  # and the share that cuts it
SPOILT_RUN = 6  # rounds in a row
STEP_S = 1.0  # between changes of the rate
MEASURE_S = 3.0  # over which a slowed job's throughput is measured
CLEAN_SHARE = 0.02  # of a step's starts, that may be refused without a cut
CUT = 0.15, 0.9  # the least and the most that a cut leaves of the rate
GUESS_GROWTH = 0.25  # of a rate that is only a guess, in its first clean step,
FEW_ROUNDS = 4  # unless it is of so few rounds a step, and doubles
FIRST_GROWTH = 0.02  # of a rate that has been cut, in its first clean step,
GROWTH_RISE = 1.4  # which rises by this factor in each, until the rate doubles
RETURN_SHARE = 0.9  # of its ceiling, to which a rate that was cut too far doubles back
FREE_AFTER_STEPS = 3  # that are clean,
FREE_UNDER_SHARE = 1 / 3  # if it uses less than this share of its rate
FUTILE_CUTS = 7  # after which their share of refusals is tolerated,
MOST_TOLERATED = 0.5  # unless it is over this,
CLEAN_STARTS = 40  # or there have been so many starts in steps without a refusal
FLAT_GAIN = (
    1.25  # times the ceiling. If the rate passes that and the accepted calls do not, none is tolerated.
)
PROBE_GAP_S = 0.25, 3.0  # the least and the most, between which it is
PROBE_GAP_SHARE = 1 / 3  # this share of the time for which the job has probed
RESUME_S = 2.0  # after a probe's answer, by when the job starts tasks again
BURST_S = 0.1  # of a rate that may be saved up, since the leader looks only now and then
KEPT_ROUNDS = 4096  # whose trouble is remembered


class Pace:
    """Spaces starts out to a rate."""

    def __init__(self) -> None:
        self.next_at = -math.inf

    def spend(self, tasks: int, rate: float, clock: float) -> None:
        self.next_at = max(self.next_at, clock - BURST_S) + tasks / rate

    def yield_to(self, tasks: int, rate: float, clock: float) -> None:
        """For tasks that are refused. Any number may be at once, so it delays by RESUME_S at most."""
        before = self.next_at
        self.spend(tasks, rate, clock)
        self.next_at = max(before, min(self.next_at, clock + RESUME_S))


@dataclass(slots=True)
class _RunOfCuts:
    """What has happened since refusals last stopped."""

    cuts: int = 0
    starts: int = 0
    refusals: int = 0


class Throttle:
    def __init__(self, fanout: int, latest_round: int, rounds_since: Callable[[float], int]) -> None:
        """`rounds_since` counts the job's rounds that have started since a time."""
        self.rate = math.inf  # tasks a second
        self.probing_since: float | None = None
        self.error: str | bytes = ""  # the latest from a task in trouble, which is raw until it is shown
        self.active_at = -math.inf  # of its last trouble, or of its last start while held back
        self._fanout, self._latest, self._rounds_since = fanout, latest_round, rounds_since
        self._pace, self._calls = Pace(), AcceptedCalls()
        self._ceiling = 0.0  # the best rate that the provider has taken, and has not refused since
        self._refused: dict[int, Bitmap] = {}  # by round
        self._troubled: dict[int, Bitmap] = {}  # likewise: refused or failed
        self._spoilt: set[tuple[int, int]] = set()  # rounds, each with the place of a tag that spoils it
        self._stale = 0  # rounds up to this one started before the last cut, and cannot cause another
        self._before_probes = 0  # the last round that started before the last probing began or ended
        self._probe_at = self._cut_at = self._step_at = self._slowed_at = -math.inf
        self._step_starts = self._step_refusals = self._clean_steps = 0
        self._step_rounds: set[int] = set()  # with refusals
        self._growth = 1.0
        self._run = _RunOfCuts()
        self._clean_starts = 0  # since the last step with a refusal
        self._guessed_from = range(0)  # the rounds that gave the first rate, until it changes
        self._tolerated = 0.0

    @property
    def is_free(self) -> bool:
        return self.rate == math.inf

    @property
    def slowdown(self) -> Slowdown | None:
        """Its time is rounded, so that it seldom changes."""
        if self.is_free:
            return None
        return Slowdown(self.rate, self._ceiling, self._growth, round(self.active_at, 0))

    def resume(self, slowdown: Slowdown, clock: float) -> None:
        self.rate, self._ceiling, self._growth = slowdown.rate, slowdown.ceiling, slowdown.growth
        self.active_at = slowdown.active_at
        self._slowed_at = self._pace.next_at = clock
        self._begin_step(clock)

    def had_trouble(self, number: int) -> bool:
        return number in self._troubled

    def holds(self, clock: float) -> bool:
        """Whether the job's next round must wait."""
        if self.probing_since is not None:
            return clock < self._probe_at
        if not self.is_free and self._step_starts and clock >= self._step_at + STEP_S:
            self._end_step(clock)
        return not self.is_free and clock < self._pace.next_at

    def started(self, number: int, fanout: int, clock: float, is_probe: bool = True) -> None:
        """An input that is known to be bad is no probe, so the next need not wait."""
        self._latest, self._fanout = number, fanout
        self._calls.started(fanout)
        if self.is_free:
            return
        self.active_at = clock
        if self.probing_since is None:
            self._step_starts += fanout
            self._run.starts += fanout
            self._pace.spend(fanout, self.rate, clock)
        elif is_probe:
            least_s, most_s = PROBE_GAP_S
            self._probe_at = clock + min(most_s, max(least_s, (clock - self.probing_since) * PROBE_GAP_SHARE))

    def note_trouble(
        self, number: int, parts: list[Bitmap], refused: Bitmap, failed: Bitmap, clock: float
    ) -> None:
        """`parts` are the seats of each of the round's tags, or one with all of them."""
        self.active_at = clock
        troubled = self._troubled[number] = self._troubled.get(number, 0) | refused | failed
        tags = [tag for tag, part in enumerate(parts) if is_most(troubled, part)]
        self._spoilt.update((number, tag) for tag in tags)
        repeats = refused & self._refused.get(number, 0)
        if refused:
            self._calls.refused(refused.bit_count(), bool(repeats), clock)
        if repeats and not self.is_free:
            self._pace.yield_to(repeats.bit_count(), self.rate, clock)
        if new := (refused if self.is_free else troubled) & ~self._refused.get(number, 0):
            self._count_refusals(number, new, clock)
        if self.probing_since is None and any(self._ends_a_run(number, tag) for tag in tags):
            self._begin_probing(clock)
        if len(self._troubled) > 2 * KEPT_ROUNDS:
            self._forget_old_rounds()

    def note_answers(self, number: int, parts: list[Bitmap], answered: Bitmap, clock: float) -> None:
        """A task that was already running when the trouble began says nothing of its end."""
        self._spoilt -= {(number, tag) for tag, part in enumerate(parts) if is_most(answered, part)}
        is_news = number > self._before_probes or answered & self._troubled.get(number, 0)
        if self.probing_since is not None and is_news and all(answered & part for part in parts):
            if self._guessed_from and clock - self.probing_since > PROBE_GAP_S[1]:  # an outage, not a limit
                self.rate, self._growth = max(self.rate, FEW_ROUNDS * self._fanout / STEP_S), 1.0
            self.probing_since = None
            self._stale = self._before_probes = self._latest
            self._pace.next_at = min(self._pace.next_at, clock + RESUME_S)
            self._begin_step(clock)

    def _count_refusals(self, number: int, seats: Bitmap, clock: float) -> None:
        self._refused[number] = self._refused.get(number, 0) | seats
        if number in self._guessed_from and clock < self._slowed_at + STEP_S:
            self._guess_rate()
        elif not self.is_free:
            self._pace.yield_to(seats.bit_count(), self.rate, clock)
        if not self.is_free and number not in self._guessed_from:
            self._run.refusals += seats.bit_count()
        if number <= self._stale or self.probing_since is not None:
            return
        if not self.is_free:
            self._step_refusals += seats.bit_count()
            self._step_rounds.add(number)
        recent = range(max(self._stale, number - RECENT_ROUNDS) + 1, number + 1)
        share = self._refusals_in(recent) / (len(recent) * self._fanout)
        is_widespread = sum(each in self._refused for each in recent) >= MANY_INPUTS
        if self.is_free:  # a job's first few rounds are too small a sample to guess a rate from
            is_widespread &= share * len(recent) >= CUTTING_SHARE * RECENT_ROUNDS
        if is_widespread and share >= CUTTING_SHARE + self._tolerated and clock >= self._cut_at + STEP_S:
            self._cut(share, clock)

    def _ends_a_run(self, number: int, tag: int) -> bool:
        """Whether this round is one of enough in a row that the same tag has spoilt."""
        run = 0
        for each in range(max(self._before_probes, number - SPOILT_RUN) + 1, number + SPOILT_RUN):
            run = run + 1 if (each, tag) in self._spoilt else 0
            if run == SPOILT_RUN:
                return True
        return False

    def _begin_probing(self, clock: float) -> None:
        if clock >= self._cut_at + STEP_S:
            self._cut(1.0, clock)
        self.probing_since, self._probe_at = clock, clock + PROBE_GAP_S[0]
        self._before_probes = self._latest

    def _end_step(self, clock: float) -> None:
        share = self._step_refusals / self._step_starts
        if share > CLEAN_SHARE + self._tolerated:
            if len(self._step_rounds) > 1:
                self._cut(share, clock)
                return
            if clock < self._step_at + 2 * STEP_S:  # one round may be a bad input, so wait for another
                return
        used = max(self._step_starts / (clock - self._step_at), self._ceiling)  # a lull proves nothing
        self._clean_steps += 1
        self._clean_starts = 0 if self._step_refusals else self._clean_starts + self._step_starts
        if self._clean_starts >= CLEAN_STARTS:
            self._run = _RunOfCuts()
        if self._clean_steps >= FREE_AFTER_STEPS and used < self.rate * FREE_UNDER_SHARE:
            self.rate = math.inf
        self._guessed_from = range(0)
        self.rate = max(self.rate * (1 + self._growth), min(2 * self.rate, RETURN_SHARE * self._ceiling))
        self._growth = min(1.0, self._growth * GROWTH_RISE)
        self._begin_step(clock)

    def _cut(self, share: float, clock: float) -> None:
        """The first rate is a guess from a moment's work, so it grows fast until the next cut."""
        if self.is_free:
            self._guessed_from, self._slowed_at = self._last_step(clock), clock
            self._guess_rate()
        else:
            accepted = self._calls.rate(clock) or self._unrefused_starts(share, clock)
            if (
                accepted < FLAT_GAIN * self._ceiling < self.rate
            ):  # more speed bought nothing, so it is a limit
                self._tolerated = 0.0
            self._ceiling = min(self.rate, max(self._ceiling, accepted))
            least, most = (self.rate * part for part in CUT)
            self.rate = max(self._fanout / PROBE_GAP_S[1], least, min(most, accepted))
            self._growth, self._guessed_from = FIRST_GROWTH, range(0)
        self._cut_at, self._stale, self._clean_steps = clock, self._latest, 0
        self._run.cuts, self._clean_starts = self._run.cuts + 1, 0
        if self._run.cuts >= FUTILE_CUTS:
            if (usual := self._run.refusals / max(1, self._run.starts)) < MOST_TOLERATED:
                self._tolerated, self._growth = min(MOST_TOLERATED, 2 * usual), 1.0
            self._run = _RunOfCuts()
        self._begin_step(clock)

    def _unrefused_starts(self, share: float, clock: float) -> float:
        """A rougher measure of the accepted calls a second, which needs only one moment's refusals."""
        last_step = self._last_step(clock)
        refusals = self._refusals_in(last_step)
        span_s = min(MEASURE_S, clock - self._slowed_at + STEP_S)
        rate = (self._rounds_since(clock - span_s) * self._fanout - refusals) / span_s
        if share < MOST_TOLERATED:
            return rate
        return min(rate, (len(last_step) * self._fanout - refusals) / STEP_S)  # the provider has changed

    def _last_step(self, clock: float) -> range:
        """The rounds that started in it."""
        return range(self._latest - self._rounds_since(clock - STEP_S) + 1, self._latest + 1)

    def _guess_rate(self) -> None:
        """It is made again as more of those rounds' refusals are heard."""
        refusals = self._refusals_in(self._guessed_from)
        self.rate = max(self._fanout, len(self._guessed_from) * self._fanout - refusals) / STEP_S
        self._ceiling = self.rate
        self._growth = GUESS_GROWTH if self.rate * STEP_S > FEW_ROUNDS * self._fanout else 1.0
        self._pace.next_at = max(self._pace.next_at, self._slowed_at + min(RESUME_S, refusals / self.rate))

    def _begin_step(self, clock: float) -> None:
        self._step_at, self._step_starts, self._step_refusals, self._step_rounds = clock, 0, 0, set()

    def _refusals_in(self, rounds: range) -> int:
        return sum(self._refused.get(number, 0).bit_count() for number in rounds)

    def _forget_old_rounds(self) -> None:
        kept = sorted(self._troubled)[-KEPT_ROUNDS:]
        self._troubled = {number: self._troubled[number] for number in kept}
        self._refused = {number: self._refused[number] for number in kept if number in self._refused}
        self._spoilt = {(number, tag) for number, tag in self._spoilt if number in self._troubled}


def is_most(seats: Bitmap, part: Bitmap) -> bool:
    return 2 * (seats & part).bit_count() > part.bit_count()
