"""Which gateways a leader believes in: their sessions, its patience with them, and its wait at takeover."""

from collections.abc import Iterable, Iterator

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.gateways import Name, Session
from tallyhouse.rounds.leading.seats import Seating, Seats
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.wire.mesh import IDLE_SILENT_S, LEAD_BEAT_S, LEAD_SILENT_S, Report, Update

TAKEOVER_S = 0.12  # how long a new leader waits for gateways to claim the seats of open rounds
TAKEOVER_STEP_S = 0.01  # and then, at a time, for those that are only slow
OVERDUE_S = 0.35  # of the second by which a start or seal may be late; another failover needs the rest
MOST_PATIENCE_S = 1.0  # with a silent gateway; the live count has dropped its workers by then
FORGET_RATE = 0.02  # seconds of extra patience lost each second


class Sessions:
    """Iterates over the sessions in order of name."""

    def __init__(self, term: int, seats: Seats, surroundings: Surroundings, clock: float) -> None:
        self.needs: list[Need] = []  # what gateways report their supply for
        self.takeover_ends: float | None = clock + TAKEOVER_S  # None once it has
        self._term, self._seats, self._surroundings = term, seats, surroundings
        self._named: dict[Name, Session] = {}
        self._started = 0
        self._looked = self._busy_since = self._led_at = clock
        self._patience = LEAD_SILENT_S

    def __iter__(self) -> Iterator[Session]:
        return iter(self._named.values())

    def __len__(self) -> int:
        return len(self._named)

    def __getitem__(self, name: Name) -> Session:
        return self._named[name]

    def attach(self, names: Iterable[Name], clock: float) -> None:
        """A session that replaces a live one keeps its seats: a new route is no news of any worker."""
        for name in names:
            self._started += 1
            session_id = self._term, self._started
            start = Update(session_id, start=list(self._seats.open), needs=self.needs)
            session = Session(name, session_id, self._started, clock, start)
            if (old := self._named.get(name)) and not old.silent:
                session.number, session.heard, old.silent = old.number, old.heard, True
            self._named[name] = session
        self._named = dict(sorted(self._named.items()))

    def detach(self, name: Name) -> None:
        if session := self._named.pop(name, None):
            self._give_up(session)

    def hear(self, session: Session, report: Report, clock: float) -> bool:
        """Returns whether the report is of the current session. A gateway given up starts a new one."""
        if session.silent:
            if clock - session.heard < MOST_PATIENCE_S:  # it was only slow, as others may be
                self._patience = min(MOST_PATIENCE_S, max(self._patience, 1.5 * (clock - session.heard)))
            self.attach([session.name], clock)
        if session.silent or report.session != session.id:
            return False
        if session.stamp is None and session.number != session.id[1]:
            self._seats.release(session.number)  # it claims afresh, and an ask may have been lost on the way
        session.heard, session.stamp, session.open = clock, report.stamp, report.open
        if report.supply is not None:
            session.supply = {need: (matching, free) for need, matching, free in report.supply}
        if report.claims:
            self._seats.claim(session.number, report.claims, report.zones)
        return True

    def expects_gateways(self, start: float, clock: float) -> bool:
        """A round that opened now would go to few gateways, or none. A scheduled start waits little."""
        return self._may_hold_up(start, clock) and 2 * sum(s.stamp is not None for s in self) <= len(self)

    def lacks_claims(self, seating: Seating) -> bool:
        return bool(self.takeover_ends and self._seats.unclaimed(seating).any())

    def expects_claims(self, seating: Seating, clock: float) -> bool:
        """Even a round with its quorum, or overdue, waits a little: seats of the long dead count as owed."""
        due = seating.round.due
        return self._may_hold_up(due, clock) and (due <= clock or self.lacks_claims(seating))

    def judge(self, clock: float) -> None:
        stalled = max(0.0, clock - self._looked - 2 * LEAD_BEAT_S)  # time spent not listening proves nothing
        self._patience = max(LEAD_SILENT_S, self._patience - (clock - self._looked) * FORGET_RATE)
        self._looked = clock
        if not self._seats.open:  # gateways speak less often then
            self._busy_since = clock
        busy = self._busy_since + self._patience < clock
        patience = self._patience if busy else max(self._patience, IDLE_SILENT_S)
        for session in self:
            session.heard = min(clock, session.heard + stalled)
            if not session.silent and self._is_overdue(session, clock, patience):
                self._give_up(session)
        if self.takeover_ends is not None:
            self._take_over(self.takeover_ends + stalled, clock)

    def _may_hold_up(self, due: float, clock: float) -> bool:
        return bool(self.takeover_ends) and clock < max(self._led_at + TAKEOVER_S, due + OVERDUE_S)

    def _take_over(self, ends: float, clock: float) -> None:
        awaited = any(s.stamp is None and not self._is_overdue(s, clock, TAKEOVER_S) for s in self)
        if clock > self._led_at + MOST_PATIENCE_S:
            awaited = False  # a gateway that keeps restarting must not hold up deadlines
        if awaited or (not self._named and clock < ends):
            self.takeover_ends = ends if clock < ends else clock + TAKEOVER_STEP_S
            return
        self.takeover_ends = None
        self._seats.release(0)

    def _is_overdue(self, session: Session, clock: float, patience: float) -> bool:
        """A gateway that is gone with its whole node is soon given up. Any other may be busy, or cut off."""
        silence = clock - session.heard
        return silence >= patience and (
            silence >= MOST_PATIENCE_S or self._surroundings.is_gone(session.name)
        )

    def _give_up(self, session: Session) -> None:
        session.silent = True
        self._seats.release(session.number)
