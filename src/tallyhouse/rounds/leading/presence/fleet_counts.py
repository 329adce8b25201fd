"""How many workers are behind all of a leader's gateways."""

from collections.abc import Callable
from itertools import zip_longest
from operator import attrgetter

from tallyhouse.model.job import ANY_VERSION, UNDECIDED, JobSpec, Need
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.cells import Cells
from tallyhouse.rounds.leading.presence.gateways import NO_SUPPLY, Session
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.wire.mesh import IDLE_BEAT_S, SeatSupply, Supply

_LIVE, _ABLE, _STAYING = attrgetter("live"), attrgetter("seats"), attrgetter("staying")
_OF_ALL = attrgetter("live", "able", "unsure", "given", "excused", "slots", "benched")
_OF_PROMPT = attrgetter("free", "stalled", "overdue")


class FleetCounts:
    """Its answers stand until `recount`, which the leader calls when a supply or a session may change."""

    def __init__(self, sessions: Sessions, cells: Cells) -> None:
        self._sessions = sessions
        self.cells = cells
        self._totals: dict[Need, Supply] = {}
        self._versions: dict[Need, dict[str | None, None]] = {}

    def recount(self) -> None:
        self._totals, self._versions = {}, {}

    def total(self, need: Need) -> Supply:
        if need not in self._totals:
            others, resting = self._sessions.bystanders.set_apart(list(self._sessions))
            if resting.sessions and need not in resting.totals:
                resting.totals[need] = _total(resting.sessions, need)
            self._totals[need] = _total(others, need, resting.totals.get(need))
        return self._totals[need]

    def at_hand(self, spec: JobSpec, need: Need) -> Supply:
        """The part of the total that such a round would be dealt to."""
        cell = self.cells.of(spec, need)
        return _total(cell, need) if cell else self.total(need)

    def consult(
        self, open_round: OpenRound, labels: Labels, is_in_doubt: bool, lacks: bool, clock: float
    ) -> None:
        """Get from bystanders whatever the round is waiting to hear."""
        seats, bystanders = open_round.seats, self._sessions.bystanders
        is_blocked = seats.blocked and not self.cells.of(open_round.round.spec, open_round.need)
        if lacks or is_blocked or (is_in_doubt and labels.unknown & ~seats.taken(self._sessions.outlook)):
            bystanders.recall(clock)
        elif is_in_doubt:
            bystanders.await_horizon(open_round, labels, clock)

    def live_by_version(self, spec: JobSpec) -> dict[str | None, int]:
        """Of the versions that such a job could use."""
        return {need.version: self._usable(spec, need, _LIVE) for need in self.needs_of(spec)}

    def staying(self, spec: JobSpec) -> dict[str | None, int]:
        """Likewise, without those that drain. A worker counts for each seat that it may take in a round."""
        return {need.version: self._usable(spec, need, _STAYING) for need in self.needs_of(spec)}

    def able(self, spec: JobSpec) -> dict[Need, int]:
        return {need: self._usable(spec, need, _ABLE) for need in self.needs_of(spec)}

    def is_half_counted(self, need: Need) -> bool:
        """As for a moment after its first job is created. A gateway that has gone quiet is left out."""
        lately = max((session.heard for session in self._sessions), default=0.0) - 2 * IDLE_BEAT_S
        return len({session.has_counted(need) for session in self._sessions if session.heard > lately}) > 1

    def lately(self, spec: JobSpec) -> dict[str | None, int]:
        """As `staying`, of the last few seconds."""
        sessions, wanted = self._sessions, spec.need.untimed

        def count(need: Need) -> int:
            return sum(session.lately_live(need, sessions.judged_at) for session in sessions)

        known = {need for session in sessions for need in session.peaks}
        known.update(
            wanted.at(version) for session in sessions for version in session.versions.get(wanted, ())
        )
        needs = [need for need in known if need.version != ANY_VERSION and need.at(ANY_VERSION) == wanted]
        return {need.version: _usable_by(spec, need, count) for need in needs}

    def is_away(self, spec: JobSpec, need: Need) -> bool:
        """Whether it lacks its floor of such workers only for want of some that are awaited."""
        need = need.at(ANY_VERSION) if need.version == UNDECIDED else need
        lacking = spec.floor_count - self.total(need).seats
        return lacking > 0 and spec.workers_for(lacking) <= self._sessions.awaited(need, spec.patience_s)

    def is_uncounted(self, spec: JobSpec) -> bool:
        """Whether some gateway has yet to say how many workers it has for a job that is new or was idle."""
        need = spec.need.untimed
        return any(need not in each.supply or each.supply[need].is_outdated for each in self._sessions)

    def _usable(self, spec: JobSpec, need: Need, count: Callable[[Supply], int]) -> int:
        return _usable_by(spec, need, lambda part: count(self.total(part)))

    def needs_of(self, spec: JobSpec) -> list[Need]:
        if spec.version is not None:
            return [spec.need]
        if (need := spec.need.untimed) not in self._versions:
            self._versions[need] = dict.fromkeys(
                each for one in self._sessions for each in one.versions.get(need, ())
            )
        return [spec.need.at(version) for version in self._versions[need]]


def _total(sessions: list[Session], need: Need, more: Supply | None = None) -> Supply:
    """Only gateways that are prompt count toward its free slots."""
    every = [session.offers(need) for session in sessions]
    prompt = [supply for session, supply in zip(sessions, every, strict=True) if session.is_prompt]
    rooms = [supply.room for supply in prompt if not supply.is_spent]
    if more is not None:
        every, prompt, rooms = [*every, more], [*prompt, more], [*rooms, more.room]
    live, able, unsure, given, excused, slots, benched = map(
        sum, zip(*map(_OF_ALL, [NO_SUPPLY, *every]), strict=True)
    )
    free, stalled, overdue = map(sum, zip(*map(_OF_PROMPT, [NO_SUPPLY, *prompt]), strict=True))
    return Supply(
        live=live,
        able=able,
        free=free,
        unsure=unsure,
        room=tuple(map(sum, zip(NO_SUPPLY.room, *rooms, strict=True))),
        given=given,
        excused=excused,
        claims=tuple([claim for supply in prompt for claim in supply.claims]),
        stalled=stalled,
        overdue=overdue,
        held=tuple(map(sum, zip_longest(*[supply.held for supply in every], fillvalue=0))),
        slots=slots,
        benched=benched,
        seating=_total_seating(every) if need.seats_each > 1 else None,
        is_spent=len(rooms) < len(prompt),
    )


def _total_seating(supplies: list[Supply]) -> SeatSupply:
    able, at_once = sum(each.seats for each in supplies), sum(each.seats_at_once for each in supplies)
    return SeatSupply(able, sum(each.staying for each in supplies) - able, at_once)


def _usable_by(spec: JobSpec, need: Need, count: Callable[[Need], int]) -> int:
    """Workers. For a panel, it is under the job's floor if any tag's workers are under theirs."""
    workers = count(need)
    if not spec.panel:
        return workers
    tags = [(count(need.of(tag)), part) for tag, part in spec.by_tag.items()]
    if any(theirs < part.floor_count for theirs, part in tags):
        return min(workers, sum(min(theirs, part.floor_count) for theirs, part in tags))
    return min(workers, sum(min(theirs, part.fanout) for theirs, part in tags))
