"""Decides which gateways may send their bulky results next: see gateway/backlog.py.

Reports wait for the log in one queue, so every byte in it delays every job. Gateways therefore keep bulky
results until they are granted room, and the leader grants only what its next entry can take, however many
gateways there are. A grant is advice. One that is lost or unused costs nothing but a short wait.
"""

import math
from collections.abc import Iterable

from tallyhouse import limits
from tallyhouse.rounds.leading.presence.gateways import Session

ROOM_BYTES = 4 * limits.MIB  # granted, or reported and not yet decided
LEAST_GRANT_BYTES = limits.VALUE_BYTES
LATE_ROOM_BYTES = 2 * limits.MIB  # late work is granted room only while less than this is taken,
LATE_TURN_S = 0.1  # but has one grant this often, so that its workers get their outcomes
UNUSED_S = 0.25  # after which a grant to a gateway that has not answered no longer takes room


class Grants:
    def __init__(self) -> None:
        self._late_at = -math.inf

    def give(self, sessions: Iterable[Session], undecided_bytes: int, clock: float) -> None:
        """Gateways take turns, and fresh work goes first."""
        asking = [session for session in sessions if session.fresh_bytes or session.late_bytes]
        if not asking:
            return
        asking.sort(key=lambda session: session.granted_at)
        is_using = {
            session: bool(session.granted) and clock < session.granted_at + UNUSED_S for session in asking
        }
        taken = undecided_bytes + sum(session.granted for session in asking if is_using[session])
        idle = [session for session in asking if not is_using[session]]
        fresh_share = max(LEAST_GRANT_BYTES, ROOM_BYTES // len(asking))
        for session in idle:
            fresh = min(session.fresh_bytes, fresh_share) if taken < ROOM_BYTES else 0
            is_late_turn = taken < ROOM_BYTES and clock >= self._late_at + LATE_TURN_S
            has_late_room = taken < LATE_ROOM_BYTES and not any(each.fresh_bytes for each in asking)
            late = min(session.late_bytes, LEAST_GRANT_BYTES) if is_late_turn or has_late_room else 0
            if fresh or late:
                session.grant(fresh, late, clock)
                taken += fresh + late
            if late:
                self._late_at = clock
