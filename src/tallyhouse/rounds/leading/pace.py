"""When a leader may log its next entry. Each costs all three replicas about as much whatever it holds.

Left to themselves, results wait twice: for a gateway's next report, then for the next entry. So a busy
shard names a tick at which gateways report, and logs as soon as they have. All shards pick the same ticks,
so that one look at a gateway's sockets serves them all.

A shard whose rounds all take many seconds, and whose entries hold little, is **leisurely**: it takes every
other tick.

A job whose last round took only a few ticks is **quick**. While it has a round, its shard waits only as long
as its rate of results calls for, however many slow rounds are open.

A job that opens many brief rounds at once is **streaming**. Each slot then stands idle from a result to the
next deal, which is two entries later, so the pace would bound its rate.
"""

import math
from collections.abc import Iterable

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.starting.totals import Timing
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.mesh import LEAD_BEAT_S, TICK_S, TICK_SLACK_S, job_of

PACE_S = 0.024  # the longest between entries without ticks; a quiet shard logs sooner
STRAGGLER_S = 0.016  # past a tick, for the last gateway's report
MISSES = 3  # ticks in a row. Gateways that far away, or that slow, would only wait longer for having ticks,
FIRST_RESPITE_S = 0.06  # so there are none for this long, as a fault's burst of work soon passes,
RESPITE_S = 1.0  # and for twice as long each time that they miss again within this, up to this
BULK_BYTES = 512 << 10  # of values or inputs. They cost more than their entry, so gathering saves little,
BULK_S = 0.1  # and for this long
BULK_PACE_S = 0.004  # entries are this close
OVERLAPS = 50  # periods in a deadline, past which a start that is a tick late costs its round nothing
FIRST_S = 0.3  # of a term, in which rounds and calls are late already,
FIRST_PACE_S = 0.006  # so entries are at most this far apart
LEISURELY_S = 3.0  # that each round has taken, of those sealed in as long,
LIGHT_ROUNDS = 100  # if no entry has submitted or opened more than these
QUICK_JOB_S = 0.2
BUSY_RESULTS = 10_000  # a second, from which even a quick job waits the whole pace
STREAM_ROUNDS = 64  # that one job opens in an entry, and which cost far more than the entry does
STREAM_S = 0.5  # if they take less than this, then for as long
STREAM_PACE_S = 0.008  # entries are this close


class Pacer:
    def __init__(self, machine: Machine, surroundings: Surroundings, clock: float) -> None:
        self.next_entry = clock
        self.tick: float | None = None
        self._machine, self._surroundings = machine, surroundings
        self._slowest = math.inf
        self._awaited: set[int] = set()
        self._misses, self._respite_s, self._respite_ends = 0, 0.0, -math.inf
        self._led_at = self._hasty_at = clock
        self._slow_seal_at, self._tick_s = -math.inf, TICK_S
        self._quick_until = self._bulk_until = self._stream_until = -math.inf
        self._worked_at = clock
        self._results = 0.0  # in about the last second

    def suit(self, specs: Iterable[JobSpec | Timing]) -> None:
        spans = (min(spec.deadline, max(spec.every or math.inf, spec.deadline / OVERLAPS)) for spec in specs)
        self._slowest = min(spans, default=math.inf) / 10

    def pace(self, clock: float) -> float:
        """Batches gather for longer when many rounds share them, and when those can afford the wait."""
        if (
            self._surroundings.start_rate < math.inf
        ):  # overloaded; small batches would use up what shedding saves
            return min(self._slowest, PACE_S)
        count = len(self._machine.open)
        if not count:
            return 0.0
        oldest = next(iter(self._machine.open.values()))
        _, usual = (self._machine.jobs[job_of(oldest.key)].recent or [("", 0.0)])[-1]
        affordable = max((clock - oldest.started) / 16, usual / 32, (count - 1) * 0.0005)
        if clock < self._bulk_until:
            affordable = min(affordable, BULK_PACE_S)
        elif clock < self._stream_until:
            affordable = min(affordable, STREAM_PACE_S)
        elif clock < self._quick_until:
            affordable = min(affordable, self._load_pace)
        return min(self._slowest, self._surroundings.stretch * min(PACE_S, PACE_S / 4 * count, affordable))

    def submitted(self, job: int) -> None:
        if self._usual_s(job) < QUICK_JOB_S and self._results < BUSY_RESULTS:
            self.next_entry = min(self.next_entry, self._worked_at + self._load_pace)

    def note_work(self, entry: Entry, results: int, bulk_bytes: int) -> None:
        self._results = self._results * math.exp(self._worked_at - entry.clock) + results
        self._worked_at = entry.clock
        if bulk_bytes >= BULK_BYTES and self._results < BUSY_RESULTS:
            self._bulk_until = entry.clock + BULK_S
        is_heavy = max(len(entry.commands), len(entry.opens)) > LIGHT_ROUNDS
        if is_heavy or any(seal.elapsed < LEISURELY_S for seal in entry.seals):
            self._hasty_at = entry.clock
        elif entry.seals:
            self._slow_seal_at = entry.clock

    def opened(self, keys: list[int], clock: float) -> None:
        if len(keys) >= STREAM_ROUNDS and job_of(keys[-1]) == job_of(keys[-STREAM_ROUNDS]):
            self._stream_until = clock + STREAM_S if self._usual_s(job_of(keys[-1])) < STREAM_S else -math.inf
        if keys and self._results < BUSY_RESULTS:
            usual_s = min(map(self._usual_s, set(map(job_of, keys))))
            if usual_s < QUICK_JOB_S:
                self._quick_until = max(self._quick_until, clock + 2 * usual_s + PACE_S)
                self.next_entry, self.tick = min(self.next_entry, self._worked_at + self.pace(clock)), None

    def found_nothing(self, clock: float) -> None:
        self.next_entry, self.tick = clock + self._gap_s(self.pace(clock), clock) / 2, None

    def proposed(self, reporters: Iterable[int], clock: float) -> None:
        """The reporters are the sessions to wait for at the next tick. With none, there is no tick."""
        pace, self._awaited = self.pace(clock), set(reporters)
        self._misses = self._misses + 1 if self.tick is not None and clock >= self.tick + STRAGGLER_S else 0
        if self._misses >= MISSES:
            is_again = clock < self._respite_ends + RESPITE_S
            self._respite_s = min(2 * self._respite_s, RESPITE_S) if is_again else FIRST_RESPITE_S
            self._respite_ends = clock + self._respite_s
        if self._awaited and pace == PACE_S and self._slowest >= TICK_S and clock >= self._respite_ends:
            is_leisurely = self._hasty_at < clock - LEISURELY_S < self._slow_seal_at
            soonest, self._tick_s = clock + TICK_S / 4, 2 * TICK_S if is_leisurely else TICK_S
            self.tick = soonest + (self._surroundings.phase - soonest) % self._tick_s
            self.next_entry = self.tick + STRAGGLER_S
        else:
            self.next_entry, self.tick = clock + self._gap_s(pace, clock), None

    def heard(self, session: int, clock: float) -> None:
        early_s = 2 * TICK_SLACK_S + max(0.0, self._tick_s - LEAD_BEAT_S)  # no gateway waits over a beat
        if self.tick is not None and clock >= self.tick - early_s:
            self._awaited.discard(session)
            if not self._awaited:
                self.next_entry = min(self.next_entry, clock)

    @property
    def _load_pace(self) -> float:
        return PACE_S * self._results / BUSY_RESULTS

    def _usual_s(self, id: int) -> float:
        job = self._machine.jobs.get(id)
        return job.recent[-1][1] if job and job.recent else math.inf

    def _gap_s(self, pace: float, clock: float) -> float:
        return min(pace, FIRST_PACE_S) if clock < self._led_at + FIRST_S else pace
