"""Whether there has been an outage: a time in which most nodes took no workers.

Gateways close when they reach no leader, and each says how long it has taken workers without a break. That
covers restarts and long losses of majority alike. Nodes that restart one after another make no outage, so a
leader keeps the last time at which it knew that most were open. Gateways carry that over to the next leader.

One that a forced recovery ends lasts until workers have had the time to find the nodes that are left.
"""

import math
from collections.abc import Iterable

from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.timers import LONGEST_GRACE_S, SEARCH_S
from tallyhouse.wire.mesh import Service

FOUNDING_S = 0.5  # gateways of a new cluster that open this close together are not returning from an outage


class Outages:
    def __init__(self, is_founding: bool, is_recovered: bool = False) -> None:
        self._search_s = SEARCH_S if is_recovered else 0.0
        self.searching_from = math.inf  # after the usual grace. Seats wait on, but inputs start.
        self.service = Service()
        self._is_founding = is_founding
        self._founded_by = -math.inf

    def hear(self, earlier: Service) -> None:
        if earlier.open_at > self.service.open_at:
            self.service = Service(earlier.open_at, max(earlier.resumed_at, self.service.resumed_at))

    def grace_ends(self, sessions: Iterable[Session], nodes: int, lost_at: float, horizon: float) -> float:
        """The grace runs from when most nodes took workers again, or else from when the rest were lost."""
        opened: dict[str, float] = {}
        self.searching_from = math.inf
        for session in sessions:
            if session.opened_at is not None:
                node = session.name[1]
                opened[node] = min(session.opened_at, opened.get(node, math.inf))
        if not opened:
            return math.inf
        times, most = sorted(opened.values()), nodes // 2
        if len(times) <= most:
            self._note_search(max(times[-1], lost_at))
            return (
                -math.inf if self._is_founding else max(times[-1] + self._search_s, lost_at) + LONGEST_GRACE_S
            )
        since, (open_at, resumed_at) = times[most], self.service
        if self._is_founding:
            self._is_founding, self._founded_by, open_at = False, since + FOUNDING_S, since
        if since <= self._founded_by and lost_at == -math.inf:  # so no worker has had to find its way back
            open_at = max(open_at, since)
        if since > open_at:
            if not all(session.reports for session in sessions):  # the rest may have been open all along
                return since + LONGEST_GRACE_S
            resumed_at = since + self._search_s
        self.service = Service(max(open_at, horizon), resumed_at)
        self._note_search(resumed_at - self._search_s)
        return resumed_at + LONGEST_GRACE_S

    def _note_search(self, resumed_at: float) -> None:
        if self._search_s:
            self.searching_from = resumed_at + LONGEST_GRACE_S
