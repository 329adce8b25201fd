"""One replica of a shard, as the service that consensus drives."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from itertools import groupby
from operator import attrgetter

from msgspec.msgpack import encode

from tallyhouse.consensus.service import AstrayError
from tallyhouse.formats.older import as_of
from tallyhouse.histograms import Durations
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.seal import SealRecord
from tallyhouse.model.seal_totals import SealTotals
from tallyhouse.rounds.abridging import abridged
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.presence.gateways import Name
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.regrouping import Review
from tallyhouse.rounds.replicated import agreement, snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, Entry, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.stall_log import StallLog
from tallyhouse.wire.mesh import IDLE_BEAT_S, LEAD_BEAT_S, Report

_SUMS = {
    "results_fresh": attrgetter("fresh"),
    "results_late": attrgetter("late"),
    "seal_seconds": attrgetter("elapsed"),
    "skipped_starts": attrgetter("skipped"),
}


class Shard:
    """After each step the owner takes `machine.records`, `seals` and the leader's updates."""

    def __init__(
        self, cluster: str, clock: ShardClock, surroundings: Surroundings, rng: random.Random
    ) -> None:
        self.clock = clock
        self.machine = Machine()
        self.review = Review()  # of the log that it started with
        self.is_corrupt = False  # its state is not the shard's, and must answer nothing
        self.leader: Leader | None = None
        self.wanted_format: Callable[[], int] = lambda: 0  # the cluster's, which its leader switches to
        self.seals: list[SealRecord] = []
        self.counters: dict[str, float] = defaultdict(float)  # of what it did as leader
        self.seal_totals: dict[str, SealTotals] = defaultdict(SealTotals)  # likewise, by team
        self.commits = Durations()  # likewise, from proposing an entry to applying it
        self.stalls = StallLog()
        self._cluster, self._surroundings, self._rng = cluster, surroundings, rng
        self._gateways: dict[Name, None] = {}
        self._decoded: tuple[bytes, Entry] | None = None

    def attach(self, name: Name, now: float) -> None:
        self._gateways[name] = None
        if self.leader:
            self.leader.sessions.attach([name], self.clock.read(now))

    def detach(self, name: Name, now: float) -> None:
        del self._gateways[name]
        if self.leader:
            self.leader.sessions.detach(name, self.clock.read(now))

    def hear_slow(self, name: Name, now: float) -> None:
        if self.leader and name in self._gateways:
            self.leader.sessions.hear_slow(name, self.clock.read(now))

    def report(self, name: Name, report: Report, now: float) -> bool:
        """Returns whether a step is needed sooner than was last asked for."""
        if self.leader is None:
            return False
        before = self.leader.wake_at
        return self.leader.report(name, report, self.clock.read(now)) or self.leader.wake_at < before

    def decoded(self, entry: bytes) -> Entry:
        """It is kept for `apply`."""
        if self._decoded is None or self._decoded[0] is not entry:
            self._decoded = entry, decode_entry(entry)
        return self._decoded[1]

    def apply(self, entry: bytes, now: float) -> None:
        """The leader too applies the logged bytes, and none of the objects that it made them from."""
        decoded, self._decoded = self.decoded(entry), None
        is_leaders = not self._lacks_format
        self.clock.at_least(decoded.clock, now)
        try:
            agreement.check(self.machine, decoded)
            answers = self.machine.apply(decoded, self.review.splits_of(entry))
        except MemoryError:  # which says nothing of the state
            raise
        except Exception as error:
            failure = AstrayError(str(error) if isinstance(error, AstrayError) else repr(error))
            self.overrule(failure)
            raise failure from error
        self._surroundings.marks.prepare(decoded.names, self.machine.names)
        self.seals += self._seals_of(decoded)
        if self.clock.has_had_leader and decoded.clock:  # or it is replaying its log, or the shard is new
            self.stalls.applied(self.machine.calendar, self.calendar(now), bool(self.leader), decoded.stalls)
        if self.leader and is_leaders:
            self.commits.add(self.clock.read(now) - decoded.clock)
            self.leader.applied(decoded, answers, self.clock.read(now))
            for job_id, seals in groupby(decoded.seals, attrgetter("job_id")):
                self._count(job_id, [seal for seal in seals if not seal.cancelled])
            for place, alike in decoded.alike.items():
                self._count_alike(decoded.seals[place], alike.elapsed)

    def calendar(self, now: float) -> float:
        return self.clock.read(now) + self.machine.stood_still

    def digest(self) -> int | None:
        return agreement.digest_of(self.machine) if self.machine.migrated_to > 6 else None

    def replay(self, entries: list[bytes], data: bytes | None) -> int | None:
        with suppress(Exception), closing(Machine() if data is None else snapshot.restore(data)) as machine:
            for entry in entries:
                agreement.check(machine, decoded := decode_entry(entry))
                machine.apply(decoded, self.review.splits_of(entry))
                machine.records = []
            return agreement.digest_of(machine)
        return None

    def overrule(self, error: AstrayError) -> None:
        self.is_corrupt, self.machine.records, self.seals = True, [], []

    def _seals_of(self, entry: Entry) -> list[SealRecord]:
        return entry.all_seals()

    def _count_alike(self, like: SealRecord, elapsed: list[float]) -> None:
        counts = {f"seals_{like.status}": len(elapsed), "results_fresh": like.fresh * len(elapsed)}
        if totals := self._add_counts(like.job_id, counts | {"seal_seconds": sum(elapsed)}):
            for seconds, count in Counter(elapsed).items():
                totals.add_time(seconds, like.deadline, count)

    def _count(self, job_id: int, seals: list[SealRecord]) -> None:
        statuses = [seal.status for seal in seals]
        counts = {name: sum(map(field, seals)) for name, field in _SUMS.items()}
        counts |= {f"seals_{status}": statuses.count(status) for status in set(statuses)}
        counts["overdue_seals"] = sum([seal.elapsed > seal.deadline + 1 for seal in seals])
        if seals and (totals := self._add_counts(job_id, counts)):
            totals.add(*seals)

    def _add_counts(self, job_id: int, counts: dict[str, float]) -> SealTotals | None:
        """To the shard's counters, and to those of the job's team, whose totals it returns."""
        job = self.machine.jobs.get(job_id)
        totals = self.seal_totals[job.spec.team] if job else None
        for name, count in counts.items():
            self.counters[name] += count
            if totals:
                totals.counters[name] = totals.counters.get(name, 0) + count
        return totals

    def work(self) -> int:
        return self.machine.seq  # the records that it has made, about three for each round

    def snapshot(self) -> Callable[[], memoryview]:
        return snapshot.capture(self.machine, self.rest)

    def rest(self) -> None:
        """A snapshot's thread calls it between pieces."""

    def terms_ahead(self, data: bytes) -> set[int]:
        return snapshot.terms_ahead(data, self.machine.seq)

    def flush(self) -> Callable[[], None]:
        return lambda: None

    def restore(self, data: bytes, now: float) -> None:
        old, self.machine = self.machine, snapshot.restore(data)
        old.close()
        self.is_corrupt = False
        names, self._surroundings.marks = self.machine.names, NameMarks()
        self._surroundings.marks.prepare([*names.older, *names.newer], names)
        self.clock.at_least(self.machine.clock, now)

    def disown(self, epoch: int, next_epoch: int) -> None:
        self.machine.records = []

    def set_aside(self) -> None:
        """It stores nothing outside its state."""

    def lead(self, term: int, now: float, fed_term: int = 0) -> None:
        self.clock.at_least(self.machine.clock, now)
        self.clock.heard(term, self.clock.read(now), now)
        self.stalls.lead(self.calendar(now), self.machine.calendar)
        self.leader = Leader(
            self._cluster,
            term,
            self.machine,
            self._gateways,
            self._surroundings,
            self.clock.read(now),
            self._rng,
        )
        self.counters["elections_won"] += 1

    def follow(self, now: float) -> None:
        leader, self.leader = self.leader, None
        if leader:
            self.stalls.follow()
            leader.resign()

    def propose(self, now: float) -> bytes | None:
        clock = max(self.clock.read(now), self.machine.clock)
        if self.leader is None:
            return None
        if self._lacks_format:  # its clock stays at 0, by which later leaders know that it is new
            return self._encoded(Entry(self.next_format, 0.0))
        is_switch = self.wanted_format() and self.next_format > self.machine.migrated_to
        entry = Entry(self.next_format, clock) if is_switch else self.leader.propose(clock)
        calendar, outlook = clock + self.machine.stood_still, self.leader.sessions.outlook
        self.stalls.sign(calendar, is_own=True)
        is_busy, is_behind = bool(self.machine.open), bool(outlook.lagging or outlook.taking_over)
        self.stalls.hear(is_busy and is_behind, is_busy and outlook.hears_none, calendar)
        if entry is None:
            return None
        entry.stalls = self.stalls.due(calendar)
        if self.leader.term != self.machine.cuts[-1].term:
            entry.term = self.leader.term
        if entry.names:
            entry.names = self.machine.names.news(entry.names, entry.clock)
        return self._encoded(entry)

    @property
    def _lacks_format(self) -> bool:
        """A new shard logs one at once, or a leader of a later release could begin it on its own."""
        return not (self.machine.migrated_to or self.machine.clock) and bool(self.wanted_format())

    @property
    def next_format(self) -> int:
        """A node that cannot write the wanted one is about to lose its links."""
        wanted = min(self.wanted_format(), FORMAT)
        return max(wanted, self.machine.migrated_to) if wanted else self.machine.format

    def _encoded(self, entry: Entry) -> bytes:
        entry.digest = agreement.digest_of(self.machine)
        return encode(as_of(abridged(entry, self.machine.open), entry.format))

    def wake_at(self) -> float:
        # A hair late, so that rounding between the two clocks cannot wake it before its time.
        return self.leader.wake_at - self.clock.offset + 1e-6 if self.leader else math.inf

    def slack_s(self, now: float) -> float:
        is_idle = self.leader is not None and self.leader.is_idle(self.clock.read(now))
        return IDLE_BEAT_S - LEAD_BEAT_S if is_idle else 0.0
