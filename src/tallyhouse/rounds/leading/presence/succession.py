"""What a new leader learns of the last one's watch, so that an election starts no wait again.

The log says since when each seat has been awaited. What changes too often for the log is in the `Briefing`
of each update, which a gateway keeps and gives to the next leader.

A recent briefing lets the clock in hearing.py go on, after a stop for the time without a leader. Seats
that the log shows with workers are **orphans**: their gateway may have been lost with that leader. They
are awaited as if it was, until exactly the gateways that it had have told this leader everything.
"""

from collections.abc import Iterable

from tallyhouse.rounds.leading.presence.gateways import Name, Session, checksum
from tallyhouse.rounds.leading.presence.hearing import Hearing
from tallyhouse.stalls import FREEZE_S
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.mesh import Briefing


class Succession:
    def __init__(self, term: int, logged_term: int, hearing: Hearing, led_at: float) -> None:
        """`logged_term` is of the last entry. `led_at` is minus infinity for a shard's first leader."""
        self.led_at = led_at
        self.is_briefed = False
        self.is_seamless = False  # the last leader heard its gateways until a moment before this one led
        self.lost_at = led_at  # the latest that an earlier leader can have lost a gateway,
        self.missing_since = led_at  # or one whose workers are not all accounted for
        self._term, self._logged_term, self._hearing = term, logged_term, hearing
        self._last = Briefing()
        self._has_survived: dict[Name, bool] = {}
        self._is_settled = False

    def greet(self, name: Name, briefing: Briefing, clock: float) -> bool:
        """Returns whether it is the last leader's latest word so far."""
        is_earlier = 0 < briefing.term < self._term
        if not (self._has_survived.setdefault(name, is_earlier) and is_earlier):
            return False
        if briefing.heard_until < clock - LONGEST_GRACE_S:  # gateways may have forgotten who left since
            return False
        if not self.is_briefed:
            self.is_briefed = True
            self._hearing.go_on(briefing, self.led_at)
        if briefing.term < self._logged_term or briefing[:2] <= self._last[:2]:
            return False
        self._last = briefing
        self.is_seamless |= briefing.heard_until > self.led_at - FREEZE_S
        return True

    def may_lack_gateways(self, clock: float) -> bool:
        """That the last leader had, and that have had too little time to link to this one."""
        return not self._is_settled and clock < self.led_at + LONGEST_GRACE_S

    def settle(self, sessions: Iterable[Session], horizon: float, clock: float) -> bool:
        """Returns whether it has just found that no gateway was lost with the last leader."""
        last = self._last
        if self._is_settled or horizon <= self.led_at or last.heard_until < clock - LONGEST_GRACE_S:
            return False
        if checksum(each for each in sessions if self._has_survived.get(each.name)) != last.gateways:
            return False
        self._is_settled = True
        self.lost_at, self.missing_since = (
            min(self.led_at, last.lost_at),
            min(self.led_at, last.missing_since),
        )
        return True
