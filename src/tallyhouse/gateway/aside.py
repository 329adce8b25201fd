"""When a gateway speaks to a shard whose bystander it is: see rounds/leading/presence/bystanders.py.

It answers each update. Unasked, it tells at its next idle beat only what would change a leader's mind.
"""

import math

from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import IDLE_BEAT_S, LONGEST_POLL_S, Supply

UNASKED_S = LONGEST_POLL_S + 2 * IDLE_BEAT_S  # after which the leader's updates may not be arriving
WORKERS_SHARE = 0.1  # of its workers, that are news when they come or go,
FREE_SHARE = 0.4  # and when they become free or busy


class Aside:
    def __init__(self) -> None:
        self.is_asked = False
        self._asked_at = -math.inf
        self._troubles: object = None  # as the leader has them

    def ask(self, now: float) -> None:
        self.is_asked, self._asked_at = True, now

    def has_news(
        self, troubles: object, told: dict[Need, Supply], supply: dict[Need, Supply], now: float
    ) -> bool:
        if self.is_asked or troubles != self._troubles or now > self._asked_at + UNASKED_S:
            return True
        return told.keys() != supply.keys() or any(_differ(told[need], supply[need]) for need in told)

    def told(self, troubles: object) -> None:
        self.is_asked, self._troubles = False, troubles


def _differ(old: Supply, new: Supply) -> bool:
    workers = max(abs(new.live - old.live), abs(new.able - old.able))
    return workers > WORKERS_SHARE * old.live or abs(new.free - old.free) > FREE_SHARE * old.able
