"""Promise 4's patience for workers that have no seat: who they are, and since when each has been missing.

A grace covers every way back of a worker that is well. One that is paused or starved can take longer, so a
longer patience awaits it by name, and is over as soon as everyone is back. Gateways name the workers that
are **away** from them, and the leader keeps the last word of each gateway that it has lost.

Workers are **unnamed** if their gateway had too many to name, or was lost with an earlier leader. Any
seat may then be waiting for one. Gateways carry what the next leader needs to tell that: see `Service`.
"""

import math
from collections.abc import Iterable, Iterator

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.gateways import NO_SUPPLY, Name, Session
from tallyhouse.timers import BEAT_S
from tallyhouse.wire.mesh import AWAY, Report, Service, Supply


class Missing:
    def __init__(self, sessions: Iterable[Session], led_at: float) -> None:
        """`led_at` is minus infinity for a shard's first leader."""
        self._sessions, self._led_at = sessions, led_at
        self._inherited = Service()
        self._has_survived: dict[Name, bool] = {}  # since the last leader
        self._lost: dict[Session, float] = {}
        self._came_to: dict[int, tuple[Session, float]] = {}  # where and when each returner last did
        self._found: dict[tuple[Need, float], set[int] | None] = {}  # since the last news
        self._reviewed_at = self._tidied_at = -math.inf

    @property
    def since(self) -> float:
        """The last loss of a gateway whose workers are not all accounted for."""
        return max([self._unnamed_since, *self._lost.values()])

    def greet(self, session: Session, service: Service) -> None:
        """A gateway that brings an earlier session's `service` still knows of that session's workers."""
        self._inherited, has_survived = max(self._inherited, service), service.open_at > -math.inf
        self._has_survived.setdefault(session.name, has_survived)
        if has_survived and session.earlier:
            self._lost.pop(session.earlier, None)
        session.earlier = None

    def hear(self, session: Session, report: Report, clock: float) -> None:
        if report.returners:
            self._came_to |= dict.fromkeys(_ids(report.returners), (session, clock))
        self._found = {}

    def lose(self, session: Session, lost_at: float) -> None:
        if session.reports:
            self._lost[session], self._found = lost_at, {}

    def workers(self, need: Need, ran_out: float) -> set[int] | None:
        """Those that have gone missing since that time. None if some may be unnamed."""
        key = need.untimed, ran_out
        if key not in self._found:
            self._found[key] = self._find(*key)
        return self._found[key]

    def review(self, ran_out: float, clock: float) -> None:
        """Forget what even the longest patience has no use for."""
        self._found = {}
        if clock < self._reviewed_at + BEAT_S:
            return
        self._reviewed_at = clock
        if self._tidied_at < ran_out:
            self._came_to = {each: came for each, came in self._came_to.items() if came[1] > ran_out}
            self._tidied_at = clock
        if self._lost:
            rolls = (each.roll for one in self._sessions if one.is_prompt for each in one.supply.values())
            here = set(_ids(b"".join(rolls)))
            self._lost = {
                session: at
                for session, at in self._lost.items()
                if at > ran_out and not self._is_accounted_for(session, here, ran_out)
            }

    @property
    def _unnamed_since(self) -> float:
        has_all = 0 < self._inherited.gateways <= sum(self._has_survived.values())
        return min(self._led_at, self._inherited.missing_since) if has_all else self._led_at

    def _find(self, need: Need, ran_out: float) -> set[int] | None:
        lost = [session for session, at in self._lost.items() if at > ran_out]
        upset = (each for each in self._sessions if max(each.excused_since, each.silent_since) > ran_out)
        is_unnamed = any(each.supply.get(need, NO_SUPPLY).is_unnamed for each in (*lost, *upset))
        if is_unnamed or self._unnamed_since > ran_out:
            return None
        supplies = ((each, each.supply.get(need, NO_SUPPLY)) for each in (*self._sessions, *lost))
        away = {worker for session, supply in supplies for worker in self._last_at(session, supply, ran_out)}
        rolls = (
            _ids(each.supply.get(need, NO_SUPPLY).roll)
            for each in self._sessions
            if each.opened_at is not None
        )
        return away and away.difference(*rolls)

    def _last_at(self, session: Session, supply: Supply, after: float) -> Iterator[int]:
        """Its workers that went out of reach after that time, and have not come to another gateway since."""
        away = [(each, since + session.clock_offset) for each, since in AWAY.iter_unpack(supply.away)]
        away = [(worker, since) for worker, since in away if since > after]
        if session.lost:
            away += [(worker, session.heard) for worker in _ids(supply.roll)]
        for worker, since in away:
            came_to, came_at = self._came_to.get(worker, (session, since))
            if came_to is session or came_at < since - BEAT_S:
                yield worker

    def _is_accounted_for(self, session: Session, here: set[int], ran_out: float) -> bool:
        return all(
            not supply.is_unnamed and here.issuperset(self._last_at(session, supply, ran_out))
            for supply in session.supply.values()
        )


def _ids(packed: bytes) -> list[int]:
    return memoryview(packed).cast("Q").tolist()
