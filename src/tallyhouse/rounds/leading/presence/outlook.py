"""How far a leader can trust what it has heard.

The **horizon** is the latest time up to which every gateway has told the leader everything. One gateway's
word that a worker has gone is believed only once the horizon has reached it, since the worker may have gone
to another gateway that is slow to say so.

The **greeted** time is the latest time such that every worker that had reached a gateway by then has been
welcomed, and has said which seats it holds. A wait for a worker is over only when this time passes its
end. So one that is back in time keeps its seats, however long its greeting takes.

    greeted <= horizon <= now
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from tallyhouse.rounds.leading.presence.hearing import Hearing
from tallyhouse.timers import BEAT_S, LONGEST_GRACE_S, grace_s
from tallyhouse.wire.mesh import IDLE_BEAT_S, LEAD_BEAT_S

LAG_S = 0.35  # a gateway whose knowledge is older than this cannot vouch for its workers
HORIZON_SLACK_S = 0.07  # by which the horizon trails a verdict when all is well

assert LAG_S > IDLE_BEAT_S + 2 * LEAD_BEAT_S, "a gateway that reports on time must not count as lagging"
assert LEAD_BEAT_S < HORIZON_SLACK_S < BEAT_S, "a worker is judged silent no sooner than a beat after it left"


class WayBack(NamedTuple):
    """When the workers of gateways that have just been lost should be at others, if they live."""

    usually_by: float = -math.inf  # unless they have yet to find that theirs is silent
    surely_by: float = -math.inf
    is_slow: bool = False  # they have, and no relay will bring them sooner
    some_by: float = math.inf  # relays have brought some seats of each round whose tasks they had


class Outlook(NamedTuple):
    horizon: float = math.inf
    greeted: float = math.inf
    lagging: Collection[int] = ()  # sessions, by number
    lost_at: float = -math.inf  # when workers last lost a gateway, as far as this leader can tell
    outage: bool = False  # any worker may still be on its way back
    taking_over: bool = False  # some gateway has yet to tell this leader of its seats
    has_bystanders: bool = False  # whose workers it hears of late
    is_split: bool = False  # nodes that it has lost may have kept their workers: see splits.py
    hearing: Hearing = Hearing()
    is_briefed: bool = False  # so that clock reaches back before this leader: see succession.py
    orphaned_at: float = math.inf  # and the latest that an earlier leader can have lost a gateway
    is_seamless: bool = False  # so the last leader's verdicts stand
    hears_none: bool = False  # every gateway is lost or lagging
    way_back: WayBack = WayBack()

    @property
    def is_after_fault(self) -> bool:
        """Whether a new leader or a lost gateway may still be calling for a look at every round."""
        return self.taking_over or self.greeted < self.lost_at + LONGEST_GRACE_S + LAG_S

    def had_fault_since(self, time: float) -> bool:
        """Whether the shard has changed its leader, lost a gateway or been unable to hear."""
        return self.outage or max(self.lost_at, self.hearing.deaf_until) > time

    def expects_workers(self, patience: float) -> bool:
        """Whether workers may exist that no gateway is reporting."""
        in_grace = self.greeted < self.lost_at + grace_s(patience)
        is_behind = self.taking_over or self.has_bystanders or bool(self.lagging)
        return in_grace or is_behind or self.outage or self.is_split
