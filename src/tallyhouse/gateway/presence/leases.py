"""How far a gateway can vouch for each worker. Seats and the live count both read it from here.

A worker takes out a lease when it connects, and every seat that it holds names that lease. Nothing is done
to seats when a worker falls silent, returns, moves or leaves: only the lease's standing changes.

    live     its connection is open, and the detector hears it
    silent   its connection is open, and the detector does not
    missed   it cannot be judged: its relay is behind
    closed   its connection has ended, for one of the causes below

A closed connection is seldom evidence of a death, since the worker may be on its way to another gateway. The
gateway only records when and why it closed, and which tasks the worker had acknowledged. The leader times the
wait. A worker that comes back takes out a new lease, and says which seats it still has.
"""

import math
from collections import Counter, deque
from enum import IntEnum, auto
from itertools import repeat
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from tallyhouse.gateway.presence import _comings, _scans
from tallyhouse.gateway.presence.leavers import Leavers
from tallyhouse.gateway.presence.roster import Kind, Roster
from tallyhouse.timers import BEAT_S, GATEWAY_SILENT_S, LONGEST_GRACE_S, RECONNECT_S
from tallyhouse.wire.columns import Column

CONNECTION_BITS = 16  # a lease's number is a serial, and then the number of its connection
NO_LEASE = 0
BURST_S = 0.4  # in which bytes that were held up arrive. Only a worker that runs is heard after that.
KEPT_S = LONGEST_GRACE_S + GATEWAY_SILENT_S  # of a closing. A leader that has not heard by then has lost us.

Leased = TypeVar("Leased", int, Column)


class Cause(IntEnum):
    DEATH = auto()  # the worker's process has ended
    SILENCE = auto()  # it had already been judged silent
    OWN = auto()  # its own connection closed, and it may be dead or reconnecting
    EXCUSED = auto()  # a gateway or relay sent it away, stalled or was lost


GRACED = Cause.OWN, Cause.EXCUSED


class Closing(Struct, frozen=True, gc=False):
    cause: Cause
    is_own: bool = False  # the worker's end closed it, even if its silence came first
    is_draining: bool = False


class Mover(Struct, gc=False):
    """What the live count needs of a worker that has gone."""

    worker: int
    heard: float  # its last frame was no older
    due: float  # at another gateway, if it lives


# A lease, the last task that its worker acknowledged, that worker, and the bounds on its last frame's time.
_Gone = tuple[int, int, int, float, float]


class _Party(Struct, gc=False):
    """Workers of one kind whose connections closed alike."""

    closing: Closing
    since: float
    kind: Kind
    members: list[_Gone]


class Changes(NamedTuple):
    regained: set[int]  # the leases whose seats may have begun to be owed, or be owed for longer
    lost: set[int]  # or ceased to be, or whose workers have begun to drain
    leases: set[int]  # those with any change, such as in `Roster.able` or on the bench


class Leases:
    def __init__(self, roster: Roster) -> None:
        column = roster.table.column
        self.of_connection = column("lease")
        self.missed_since = column("missed_since", math.inf)  # finite where the roster's `unsure` is set
        self.is_behind = column("is_behind")  # the same workers, and those that have been missed for longer
        self.reached_at = column("reached_at")  # of those that are not able: when each went out of reach
        # By lease, as of the last review, each with the last task that its worker had, and when it closed.
        self.closings: dict[int, tuple[float, float, Closing]] = {}
        self.absent: dict[Cause, Counter[Kind]] = {cause: Counter() for cause in (*GRACED, Cause.SILENCE)}
        self.leavers = Leavers()
        self.excused_since = -math.inf  # the latest start of a grace,
        self.sent_away_at = -math.inf  # and of one whose connection has closed
        self.silent_since = -math.inf  # the latest last frame of any worker that has been judged silent
        self.revived_at = -math.inf  # and the latest that any had come back, from a silence or elsewhere
        self.excuse_until = -math.inf  # the owner sets it after a stall, which workers may have left it for
        self._roster = roster
        self._serial = 0
        self._came_back = column("came_back")  # when each last did; infinite while it is silent
        self._heard_again_at = column("heard_again_at")  # on this connection, after a silence or a lag
        self._just_closed: list[_Party] = []
        self._forget_at: deque[tuple[float, list[int]]] = deque()  # the closings of these leases
        # Until when each is counted in `absent`.
        self._absentees: dict[Cause, deque[tuple[float, _Party]]] = {cause: deque() for cause in self.absent}
        self._missed_anew: set[int] = set()
        self._bench_reviews = 0  # that the last review took account of
        self._reviewed = -math.inf
        # As of the last review, by connection.
        self._able, self._was_live = column("was_able"), column("was_live")
        self.live = column("live_lease", -1)  # its lease, if that is live
        self._is_stirred = column("is_stirred")  # it has changed since in some way that those do not show
        self._has_lag = False

    @property
    def needs_review(self) -> bool:
        return bool(self._just_closed)

    @property
    def is_outdated(self) -> bool:
        """Whether a worker has begun to leave since the last review."""
        return _scans.has_new_leavers(self._roster.table, self._roster.top)

    def grant(self, connections: Column) -> None:
        self._serial += 1
        self.of_connection[connections] = self._serial << CONNECTION_BITS | connections
        self.reached_at[connections] = self._roster.detector.heard[connections]
        self._came_back[connections] = self._roster.returned_at[connections]
        self._heard_again_at[connections] = -math.inf

    def close(self, connections: Column, cause: Cause, since: float = math.inf) -> None:
        """Call it while they are still on the roster. `since` is when their relay was lost, if it was."""
        groups = _comings.close_leases(self._roster.table, connections, self._reviewed - BEAT_S, since)
        for (is_silent, missed_since, is_draining, _), members in groups.items():
            why = Cause.SILENCE if is_silent and cause is not Cause.DEATH else cause
            closing = Closing(why, cause is Cause.OWN, is_draining)
            kind = self._roster.kinds[connections_of(members[0][0])]
            self._just_closed.append(_Party(closing, missed_since, kind, members))

    def note_lag(self, lost_since: Column | None, now: float) -> None:
        """Take a column such as `Relays.judge` returns. This sets the roster's `unsure`."""
        if lost_since is None and not self._has_lag:
            return
        top, self._has_lag = slice(self._roster.top), lost_since is not None
        unsure, missed_since = self._roster.unsure[top], self.missed_since[top]
        self.is_behind[top] = lost_since is not None and np.isfinite(lost_since)
        if lost_since is None:
            unsure[:], missed_since[:] = False, math.inf
            return
        unsure[:] = (lost_since > now - KEPT_S) & np.isfinite(lost_since)
        self._roster.troubled_at[top][self.is_behind[top]] = now
        is_later = unsure & (lost_since > missed_since)
        self._missed_anew.update(self.of_connection[top][is_later].tolist())
        missed_since[:] = np.where(unsure, lost_since, math.inf)
        np.copyto(self.reached_at[top], missed_since, where=unsure)
        self.excused_since = float(missed_since.max(where=unsure, initial=self.excused_since))

    def review(self, now: float) -> Changes | None:
        """Bring standings up to date with the roster."""
        roster = self._roster
        roster.review_benching(now)
        if self._bench_reviews != roster.benching.reviews:
            self._is_stirred[roster.benching.changed_since(self._bench_reviews)] = True
            self._bench_reviews = roster.benching.reviews
        self._reviewed = now
        were_live, are_live, draining, silent_since, revived_at = _scans.review(
            roster.table, roster.top, self.stalled_until, now
        )
        self.silent_since = max(self.silent_since, self.stalled_until, silent_since)
        self.revived_at = max(self.revived_at, revived_at)
        self._forget_closings(now)
        closed, in_grace = self._date_closings(now)
        missed_anew, self._missed_anew = self._missed_anew, set()
        if not (were_live or are_live or closed or missed_anew):
            return None
        lost = (were_live - are_live | closed | draining) - in_grace
        regained = are_live - were_live | missed_anew
        return Changes(regained, lost, were_live | are_live | regained | closed)

    def may_be_held_up(self, connection: int) -> bool:
        """Whether what is read from it may be old, and its worker dead: a network or relay has held it."""
        return bool(self._roster.detector.heard[connection] < self._heard_again_at[connection] + BURST_S)

    def is_open(self, leases: Column) -> Column:
        """Which of them belong to a connection that is still open."""
        is_open: Column = (self.of_connection[connections_of(leases)] == leases) & (leases != NO_LEASE)
        return is_open

    @property
    def able(self) -> Column:
        """`Roster.able`, as of the last review."""
        return self._able[: self._roster.top]

    @property
    def stalled_until(self) -> float:
        """The detector dates frames that were read by then too early."""
        return self.excuse_until - GATEWAY_SILENT_S

    def movers(self, now: float) -> list[Mover]:
        """Those that lately left through the cluster's doing. A slow gateway may not have listed them yet."""
        parties = [party for _, party in self._absentees[Cause.EXCUSED]]
        parties += [party for party in self._just_closed if self._cause(party, now) is Cause.EXCUSED]
        return [
            Mover(worker, earliest, heard + RECONNECT_S)
            for party in parties
            for _, _, worker, earliest, heard in party.members
            if heard + RECONNECT_S > now - GATEWAY_SILENT_S and earliest > -math.inf
        ]

    def has_any_in_transit(self, now: float) -> bool:
        return any(mover.due >= now for mover in self.movers(now))

    def _cause(self, party: _Party, now: float) -> Cause:
        cause = party.closing.cause
        return Cause.EXCUSED if cause is Cause.OWN and now < self.excuse_until else cause

    def _date_closings(self, now: float) -> tuple[set[int], set[int]]:
        """Returns the leases that have closed since the last review, and those of them that have a grace."""
        parties, self._just_closed = self._just_closed, []
        closed, in_grace = set[int](), set[int]()
        for party in parties:
            cause, kind, members = self._cause(party, now), party.kind, party.members
            closing = replace(party.closing, cause=cause)
            since = min(party.since, now)
            has_ended = cause is Cause.DEATH  # and so had all its tasks
            closings = {
                lease: (math.inf if has_ended else had, since, closing) for lease, had, _, _, _ in members
            }
            self.closings |= closings
            self._forget_at.append((now + KEPT_S, list(closings)))
            closed.update(closings)
            in_grace.update(closings if cause in GRACED else ())
            if cause is Cause.EXCUSED:
                self.excused_since = max(self.excused_since, since)
                self.sent_away_at = max(self.sent_away_at, since)
            if cause is Cause.SILENCE:
                party.members = [each for each in members if each[-1] + RECONNECT_S >= now - KEPT_S]
            may_be_back = cause is Cause.EXCUSED or not closing.is_draining
            if cause in self.absent and party.members and may_be_back:
                self._absentees[cause].append((now + (RECONNECT_S if cause is Cause.OWN else KEPT_S), party))
                self.absent[cause][kind] += len(party.members)
            self._note_leavers(closing, kind, members, since, now)
        return closed, in_grace

    def _note_leavers(
        self, closing: Closing, kind: Kind, gone: list[_Gone], since: float, now: float
    ) -> None:
        """They are kept for twice the patience, whose clock may stand still meanwhile."""
        _, _, workers, _, heard = zip(*gone, strict=True)
        if closing.cause is Cause.DEATH or closing.is_draining:
            self.leavers.discard(workers, kind)
            return
        has_hung_up = closing.is_own and closing.cause is not Cause.EXCUSED
        kept_s = LONGEST_GRACE_S if has_hung_up else 2 * self.leavers.patience + KEPT_S
        self.leavers.add(
            workers, kind, heard if closing.cause is Cause.SILENCE else repeat(since), now + kept_s
        )

    def _forget_closings(self, now: float) -> None:
        self.leavers.tidy(now)
        while self._forget_at and self._forget_at[0][0] <= now:
            for lease in self._forget_at.popleft()[1]:
                del self.closings[lease]
        for cause, queue in self._absentees.items():
            while queue and queue[0][0] <= now:
                _, party = queue.popleft()
                counts, kind = self.absent[cause], party.kind
                counts[kind] -= len(party.members)
                if not counts[kind]:
                    del counts[kind]


def connections_of(leases: Leased) -> Leased:
    """Of one lease, or of a column of them."""
    return leases & (1 << CONNECTION_BITS) - 1
