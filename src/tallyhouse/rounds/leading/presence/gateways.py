"""The leader's session with one gateway, and how a round's seats are dealt among them."""

import math
import random
import zlib
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache

import numpy as np
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.mesh import (
    ANYONE,
    FLIGHT_REPORTS,
    FLIGHT_ROWS,
    LEAD_BEAT_S,
    RESULT,
    Load,
    Report,
    Supply,
    Update,
    job_of,
)
from tallyhouse.wire.needs import id_of, page_of

Name = tuple[int, str]  # a gateway's index and node; in this order, neighbours are on different nodes

SPREAD = 8  # gateways that a shard prefers in a large cluster, at least
PART_SEATS = 350  # of one round that one gateway is dealt, unless all have more
SMALL_CLUSTER = 12  # with no more gateways than this, every shard uses all
NO_SUPPLY, NO_LOAD = Supply(), Load()
STAKE_S = 3.0  # after it has described a round,
MANY_RESULTS = 256  # or sent so many at once
RESENT_S = 2.5  # which is longer than a gateway keeps waiting results without sending them again
NEWS_S = 0.1  # for which news of other gateways' rounds gathers
LAG_HALF_LIFE_S = 1.0
FARTHEST_S = 0.25  # a round trip to a gateway
DEAF_S = 0.3  # for which a gateway that is running has not had an update that was sent to it
INPUT_WINDOW_BYTES = 2 * limits.MIB  # of inputs sent to one gateway that it has not yet read,
SMALL_INPUT_BYTES = 4096  # not counting those under this size
INPUT_WINDOW_S = 0.1  # or as many as it reads in this time, which is what other rounds may wait behind them,
WIDEST_INPUT_WINDOW_BYTES = 8 * limits.MIB  # up to this


@dataclass(slots=True, eq=False)
class Session:
    name: Name
    id: tuple[int, int]
    heard: float
    known_at: float  # it has told the leader all that it knew then
    heard_before: float = -math.inf  # its last report
    slow_at: float = -math.inf  # when it last said that it is slow, and still serving its workers
    caught_up_at: float = 0.0  # no work was then waiting in it
    in_flight: deque[int] = field(default_factory=deque)  # the results in each report that awaits outcomes
    filled_from: float = -math.inf  # those first kept it from sending more then, since it had last caught up,
    filled_at: float = -math.inf  # and last then
    distance_s: float = FARTHEST_S  # the least age of any report, which shedding work would not lessen
    worst_gap_s: float = 0.0  # of its recent silences, while it had reason to speak
    worst_lag_s: float = 0.0  # likewise, of the times by which it has been behind
    trust: float = 1.0  # the share of its idle workers that are dealt seats
    update: Update | None = None  # being filled, to be sent after this step
    updated_at: float = -math.inf
    updates: int = 0  # sent,
    reports: int = 0  # and heard
    lost: bool = False
    earlier: "Session | None" = None  # the last with its gateway that had a report, until it has one itself
    clock_offset: float = 0.0  # see `Report`
    was_lost: bool = False  # its gateway had been given up, wrongly, just before it began
    is_stale: bool = False  # its last report said that its knowledge was old, as after a freeze
    is_prompt: bool = True
    replaced_at: float | None = None  # when the session that it replaced was last heard; None once it reports
    deaf_at: float = -math.inf  # when it last missed our updates or its workers' frames, or was given up
    cut_off_at: float = -math.inf  # the same, if it then missed them all
    stranded_at: float = -math.inf  # when it last missed updates, was given up, or its node heard nobody
    deafness: tuple[float, int] = -math.inf, 0  # as it last reported: when, and to how many workers
    silent_since: float = -math.inf  # likewise
    briefed_until: float = -math.inf  # an earlier session had told its leader all that it knew then
    told_workers: bytes | None = None  # as in its last `Briefing`
    unread: deque[tuple[int, float]] = field(default_factory=deque)  # updates' serials, and when they left
    has_told_all: bool = False  # of the seats that it had when the session began
    opened_at: float | None = None  # since when it has been taking workers
    joining_since: float = math.inf  # these two are as last reported
    excused_since: float = -math.inf
    sent_away_at: float = -math.inf
    load: Load = NO_LOAD
    load_at_poll: Load | None = None  # when the bystanders were last polled, while there are any
    recovered: list[int] = field(default_factory=list)
    has_stake_until: float = -math.inf  # it has lately had seats
    late_jobs: dict[int, float] = field(default_factory=dict)  # whose late work waits there: until when
    holds_late: frozenset[int] = frozenset()  # `Report.late_jobs`
    opened_seen: int = 0  # of the next update's openings, that are of no such job
    is_bystander: bool = False  # see bystanders.py
    was_bystander: bool = False  # as far as it knew, when it was last heard
    recalled_in: int = 0  # the serial of the update that ended that
    leeway_s: float = 0.0  # after it was heard, for which it owed no report. Infinite until it is asked.
    has_claims: bool = False  # of this leader's
    told_needs: set[Need] = field(default_factory=set)  # that it has been asked to count,
    untold_needs: list[Need] = field(default_factory=list)  # and is about to be
    full_page_in: int = 0  # the serial of the last update that had no room for them all
    supply: dict[Need, Supply] = field(default_factory=dict)  # by untimed need
    versions: dict[Need, list[str | None]] = field(default_factory=dict)  # in that, by need at any version
    peaks: dict[Need, tuple[int, float]] = field(default_factory=dict)  # live workers, and when they fell
    zones: list[str] = field(default_factory=list)  # by the gateway's numbers for them
    promised: dict[Need, int] = field(default_factory=dict)  # by untimed need, since its supply changed
    unread_inputs: list[tuple[int, int]] = field(default_factory=list)  # an update's serial, and bytes
    input_bytes_per_s: float = 0.0  # that it last read, when it had many
    fresh_bytes: int = 0  # of bulky results for which it wants a grant,
    late_bytes: int = 0
    backed_up: list[int] = field(default_factory=list)  # see `Report`
    granted: int = 0  # and for which it has one that it has yet to answer
    granted_at: float = -math.inf
    granted_in: int = 0  # that update's serial
    saving: dict[int, list[int]] = field(default_factory=dict)  # see `Report`

    @property
    def number(self) -> int:
        return self.id[1]

    @property
    def has_workers(self) -> bool:
        return any(each.live or each.unsure or each.excused or each.unheard for each in self.supply.values())

    @property
    def extra_patience_s(self) -> float:
        """A gateway that has been slow to speak, and was alive, is given longer before anything is done."""
        return 3 * max(0.0, self.worst_gap_s - 1.5 * LEAD_BEAT_S)

    @property
    def next_update(self) -> Update:
        if self.update is None:
            self.update = Update(self.id, self.updates + 1)
        return self.update

    @property
    def polled_load(self) -> Load:
        """As old as the bystanders', with which it can be compared while all loads rise."""
        return self.load if self.is_bystander else self.load_at_poll or self.load

    @property
    def is_resting(self) -> bool:
        """Whether it is a bystander that has answered every update."""
        return self.leeway_s == math.inf

    @property
    def _has_read_needs(self) -> bool:
        return not self.unread or self.unread[0][0] > self.full_page_in

    def silent_s(self, clock: float) -> float:
        """For how long it has owed a report."""
        return max(0.0, clock - self.heard - self.leeway_s)

    def is_adrift(self, report: Report, clock: float) -> bool:
        """Whether it takes no workers and gets no updates, so that its seats can only wait there in vain."""
        if report.open_for is not None or report.session != self.id or report.results or not self.unread:
            return False
        serial, sent_at = self.unread[0]
        return report.applied < serial and sent_at < min(clock, report.caught_up_at) - DEAF_S

    def stand_by(self) -> None:
        self.is_bystander, self.was_bystander, self.updated_at = True, True, -math.inf

    def recall(self) -> None:
        if self.is_bystander:
            self.is_bystander, self.recalled_in = False, self.next_update.serial
            self.updated_at = -math.inf

    def want(self, needs: list[Need]) -> None:
        """In place of the last."""
        unwanted = self.told_needs.difference(needs)
        self.told_needs -= unwanted
        self.next_update.unwanted += sorted(map(id_of, unwanted))
        self.untold_needs = [need for need in needs if need not in self.told_needs]

    def has_update(self, clock: float, stale_at: float) -> bool:
        """A gateway with no stake in the shard's rounds is told of them only now and then."""
        if self.updated_at < stale_at and (not self.is_bystander or self.updated_at == -math.inf):
            return True
        if self.untold_needs and self._has_read_needs:
            return True
        if (update := self.update) is None:
            return False
        is_urgent = (
            update.start is not None or update.fills or update.outcomes or update.grant or update.unwanted
        )
        if is_urgent or update.refused or update.recalls or update.noted or update.claims is not None:
            return True
        has_late = bool(self.late_jobs or self.holds_late)
        if not self.is_bystander:
            return clock < self.has_stake_until or has_late or clock >= self.updated_at + NEWS_S
        if not has_late:
            return False
        opened, self.opened_seen = update.opened[self.opened_seen :], len(update.opened)
        return bool(update.ended) or not self.holds_late.union(self.late_jobs).isdisjoint(map(job_of, opened))

    def take_update(self, clock: float) -> Update:
        if self.next_update.fills:
            self.recall()
        update, self.update = self.next_update, None
        if self.untold_needs and self._has_read_needs:
            update.needs = page = page_of(self.untold_needs)
            self.told_needs.update(page)
            self.untold_needs = self.untold_needs[len(page) :]
            self.full_page_in = update.serial if self.untold_needs else 0
        update.stand_by, self.opened_seen = self.is_bystander, 0
        if self.is_resting:
            self.leeway_s = clock - self.heard
            self.forget_lag(self.leeway_s)
        update.clock, self.updates, self.updated_at = clock, update.serial, clock
        self.unread.append((update.serial, clock))
        return update

    def hear(self, report: Report, clock: float) -> None:
        self.reports, self.heard_before, self.heard = report.serial, self.heard, clock
        self.known_at = max(self.known_at, min(clock, report.known_at))
        self.caught_up_at = max(self.caught_up_at, min(clock, report.caught_up_at))
        self.distance_s = min(self.distance_s, clock - self.caught_up_at)
        self.joining_since, self.excused_since = report.joining_since, report.excused_since
        self.sent_away_at = report.sent_away_at
        self.load, self.recovered, self.clock_offset = report.load, report.recovered, report.clock_offset
        if self.unread_inputs:
            self._note_read_inputs(report.applied, clock)
        while self.unread and self.unread[0][0] <= report.applied:
            self.unread.popleft()
        if self.unread and self.unread[0][1] < min(clock, report.known_at) - DEAF_S:
            self.deaf_at = self.cut_off_at = self.stranded_at = clock
        self.deafness = min(clock, report.deaf_at), report.deaf_to
        self.silent_since = min(clock, report.silent_since)
        if report.late_jobs is not None:
            self.holds_late = frozenset(report.late_jobs)
        if self.late_jobs:
            self.late_jobs = {job: until for job, until in self.late_jobs.items() if clock < until}
        if report.results and len(report.results) < MANY_RESULTS * RESULT.itemsize and not report.rounds:
            if clock > self.has_stake_until - RESENT_S:
                keys = np.frombuffer(report.results, RESULT)["key"].tolist()
                self.late_jobs |= dict.fromkeys(map(job_of, keys), clock + RESENT_S)
        elif report.results or report.rounds:
            self.has_stake_until = clock + STAKE_S
            self.recall()
        self.was_bystander = self.is_bystander or report.applied < self.recalled_in
        self.leeway_s = math.inf if self.is_bystander and not self.unread else 0.0
        self.is_prompt |= self.is_resting
        self.has_told_all |= not report.more
        self.opened_at = None if report.open_for is None else clock - report.open_for
        self.fresh_bytes, self.late_bytes = report.wanted_bytes
        self.backed_up, self.saving = report.backed_up, report.saving
        if report.applied >= self.granted_in:
            self.granted = 0
        self.zones = report.zones or self.zones
        for need, supply in report.supply:
            if not supply.is_spent:
                self.promised.pop(need, None)
            if supply.has_same_workers:
                supply = replace(supply, roll=self.supply[need].roll, zones=self.supply[need].zones)
            if (
                need not in self.supply
                and ANYONE in self.supply
                and (absent := supply.absent * need.seats_each)
            ):
                self.peaks[need] = supply.staying + absent, clock  # its jobs may have been idle
            self._note_peak(need, supply.staying, clock)
            if need not in self.supply and need.version != ANY_VERSION:
                self.versions.setdefault(need.at(ANY_VERSION), []).append(need.version)
            self.supply[need] = supply
        for need in report.dropped:
            self._note_peak(need, 0, clock)
            del self.supply[need]
            if need.version != ANY_VERSION:
                self.versions[of_any := need.at(ANY_VERSION)].remove(need.version)
                if not self.versions[of_any]:
                    del self.versions[of_any]

    def _note_read_inputs(self, applied: int, clock: float) -> None:
        """A few bytes show only the way's delay, and not its rate."""
        first, size = self.unread_inputs[0][0], sum(size for at, size in self.unread_inputs if at <= applied)
        self.unread_inputs = [sent for sent in self.unread_inputs if sent[0] > applied]
        sent_at = next((at for serial, at in self.unread if serial >= first), clock)
        if size >= INPUT_WINDOW_BYTES / 4 and sent_at < clock:
            self.input_bytes_per_s = size / (clock - sent_at)

    def lately_live(self, need: Need, clock: float) -> int:
        """The most such workers that it has had within a grace. Any that have dropped out may be back."""
        peak, fell_at = self.peaks.get(need, (0, clock))
        return max(self.supply.get(need, NO_SUPPLY).staying, peak if clock < fell_at + LONGEST_GRACE_S else 0)

    def _note_peak(self, need: Need, live: int, clock: float) -> None:
        before = self.supply.get(need, NO_SUPPLY).staying
        if live < before == self.lately_live(need, clock):
            if need not in self.peaks:
                self.peaks = {n: peak for n, peak in self.peaks.items() if clock < peak[1] + LONGEST_GRACE_S}
            self.peaks[need] = before, clock

    def lag_s(self, clock: float) -> float:
        """Its age is taken here, so this includes the time for which reports waited for the leader."""
        return max(self.heard, clock - self.leeway_s) - self.caught_up_at - self.distance_s

    def note_results(self, count: int, clock: float) -> None:
        self.in_flight.append(count)
        if len(self.in_flight) >= FLIGHT_REPORTS or sum(self.in_flight) >= FLIGHT_ROWS:
            self.filled_from = clock if self.caught_up_at > self.filled_at else self.filled_from
            self.filled_at = clock

    def answer(self, outcomes: bytes) -> None:
        self.next_update.outcomes.append(outcomes)
        self.in_flight.popleft()

    def held_up_s(self, clock: float) -> float:
        """The part of its lag that is the leader's, for want of whose outcomes it can send no more."""
        if self.caught_up_at > self.filled_at or not self.is_prompt:
            return 0.0
        return min(self.lag_s(clock), clock - self.filled_from)

    def forget_lag(self, elapsed_s: float) -> None:
        kept = 0.5 ** (elapsed_s / LAG_HALF_LIFE_S)
        self.worst_gap_s, self.worst_lag_s = self.worst_gap_s * kept, self.worst_lag_s * kept

    def grant(self, fresh_bytes: int, late_bytes: int, clock: float) -> None:
        self.next_update.grant = fresh_bytes, late_bytes
        self.granted, self.granted_at, self.granted_in = fresh_bytes + late_bytes, clock, self.updates + 1

    def has_counted(self, *needs: Need) -> bool:
        """Any of these. Until it has, `offers` says that it has no such worker."""
        return any(need.untimed in self.supply for need in needs)

    def at_most(self, need: Need) -> Supply:
        """For an untimed need. If it has not counted that, any of its workers may meet it."""
        if need in self.supply or need.at(ANY_VERSION) in self.supply:
            return self.supply.get(need, NO_SUPPLY)
        return self.supply.get(ANYONE, NO_SUPPLY)

    def offers(self, need: Need) -> Supply:
        """The workers of a gateway that is closing are on their way to others."""
        supply = self.supply.get(need.untimed, NO_SUPPLY).within(need)
        if self.opened_at is not None:
            return supply
        unsure = supply.able + supply.unsure
        return Supply(supply.live, unsure=unsure, excused=supply.excused, unheard=supply.unheard)

    def idle_workers(self, need: Need, one_each: bool = True) -> int:
        """How many seats of one round it could give out at once, as far as the leader can tell."""
        supply = self.offers(need)
        free = supply.free if one_each else supply.free_seats
        promised = self.promised.get(need.untimed, 0)
        idle = max(0, min(free, supply.room[-1] - promised))
        return math.ceil(idle * self.trust) if self.is_prompt else 0

    def rounds_of_room(self, need: Need, seats: int) -> int:
        """For how many rounds it has so many free slots each."""
        return int((self.offers(need).room[-1] - self.promised.get(need.untimed, 0)) * self.trust) // seats

    def promise(self, need: Need, seats: int) -> None:
        need = need.untimed
        self.promised[need] = self.promised.get(need, 0) + seats

    def can_take_input(self, size: int) -> bool:
        if size < SMALL_INPUT_BYTES:
            return True
        window = min(WIDEST_INPUT_WINDOW_BYTES, self.input_bytes_per_s * INPUT_WINDOW_S)
        return sum(sent for _, sent in self.unread_inputs) < max(INPUT_WINDOW_BYTES, window)

    def count_input(self, size: int) -> None:
        """For an input that will go in its next update, or in the one after."""
        if size >= SMALL_INPUT_BYTES:
            self.unread_inputs.append((self.updates + 1, size))


def checksum(sessions: Iterable[Session]) -> int:
    """Of their gateways' names, in any order."""
    return sum([_checksum(session.name) for session in sessions])


@cache
def _checksum(name: Name) -> int:
    return zlib.crc32(repr(name).encode())


def preferred(sessions: list[Session], need: Need, seats: int, place: tuple[int, int]) -> list[Session]:
    """Each shard keeps to an arc of the circle of gateways, so that batches stay large.

    `place` is its index among so many shards. Arcs end where others start, so all gateways lie in as many.
    """
    able = [session for session in sessions if session.idle_workers(need)]
    if len(able) <= SMALL_CLUSTER:
        return able
    index, shards = place
    layers = math.ceil(SPREAD * shards / len(able))
    start, end = index * len(able) // shards, (index + layers) * len(able) // shards
    chosen, supply = [], 0
    for session in able[start:] + able[:start]:
        chosen.append(session)
        supply += session.idle_workers(need)
        if len(chosen) >= end - start and supply >= 2 * seats:
            break
    return chosen


def deal_by_node(sessions: list[Session], room: list[int], seats: int, rng: random.Random) -> list[int]:
    """As `deal`, but each node's share goes to few of its gateways, drawn in proportion to their room.

    A gateway's part in a round costs it and the leader about as much as 300 seats do, whatever its size.
    Spreading a round over a node's gateways buys nothing, since they are lost together.
    """
    nodes: dict[str, list[int]] = {}
    for index, session in enumerate(sessions):
        if room[index]:
            nodes.setdefault(session.name[1], []).append(index)
    rooms = [[room[index] for index in members] for members in nodes.values()]
    counts = [0] * len(sessions)
    for members, theirs, share in zip(
        nodes.values(), rooms, deal(list(map(sum, rooms)), seats, rng), strict=True
    ):
        for index, count in zip(members, _deal_in_parts(theirs, share, rng), strict=True):
            counts[index] = count
    return counts


def _deal_in_parts(room: list[int], seats: int, rng: random.Random) -> list[int]:
    """In parts of up to PART_SEATS, unless one would take over half of some gateway's room."""
    parts = math.ceil(seats / PART_SEATS)
    if not 0 < parts < len(room) or 2 * seats > min(room):
        return deal(room, seats, rng)
    return deal([drawn * seats for drawn in deal(room, parts, rng)], seats, rng)


def deal(room: list[int], seats: int, rng: random.Random) -> list[int]:
    """Shares in proportion to the room and never above it, rounded at random to be fair to all."""
    total = sum(room)
    if total <= seats:
        return room
    shares, carry = [], rng.randrange(total)
    for some in room:
        share, carry = divmod(carry + some * seats, total)
        shares.append(share)
    return shares
