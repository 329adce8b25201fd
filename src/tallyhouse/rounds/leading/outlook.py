"""How far a leader can trust what it has heard, and promise 4's graces for workers that lose their gateway.

The **horizon** is the latest time up to which every gateway has told the leader everything. One gateway's
word that a worker has gone is believed only once the horizon has reached it, since the worker may have gone
to another gateway that is slow to say so. Graces are measured against the horizon for the same reason.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from tallyhouse.wire.mesh import IDLE_BEAT_S, LEAD_BEAT_S
from tallyhouse.wire.worker import BEAT_S

OUTAGE_GRACE_S = 3.0  # after a restart or a time without a majority, from when workers can be heard again
LOSS_GRACE_SHARE = 0.1  # of a round's deadline, after the loss of a gateway or a leader; at most the above
PAUSE_GRACE_SHARE = 0.02  # of a round's deadline, for a worker that has just been judged silent,
MOST_PAUSE_GRACE_S = 0.5  # and at most
HURRIED_DEADLINE_S = 5.0  # a round with a shorter one has no time for that
LAG_S = 0.35  # a gateway whose knowledge is older than this cannot vouch for its workers
HORIZON_SLACK_S = 0.07  # by which the horizon trails a verdict when all is well

assert LAG_S > IDLE_BEAT_S + 2 * LEAD_BEAT_S, "a gateway that reports on time must not count as lagging"
assert LEAD_BEAT_S < HORIZON_SLACK_S < BEAT_S, "a worker is judged silent no sooner than a beat after it left"


class Outlook(NamedTuple):
    horizon: float = math.inf
    lagging: Collection[int] = ()  # sessions, by number
    lost_at: float = -math.inf  # when workers last lost a gateway, as far as this leader can tell
    outage: bool = False  # any worker may still be on its way back
    taking_over: bool = False  # some gateway has yet to tell this leader of its seats

    def expects_workers(self, deadline: float) -> bool:
        """Whether workers may exist that no gateway is reporting."""
        in_grace = self.horizon < self.lost_at + loss_grace_s(deadline)
        return in_grace or self.outage or self.taking_over or bool(self.lagging)


def loss_grace_s(deadline: float) -> float:
    return min(OUTAGE_GRACE_S, LOSS_GRACE_SHARE * deadline)


def pause_grace_s(deadline: float) -> float:
    """Workers that stop together are judged silent in 0.3 s, which a garbage collection can take."""
    return 0.0 if deadline < HURRIED_DEADLINE_S else min(MOST_PAUSE_GRACE_S, PAUSE_GRACE_SHARE * deadline)
