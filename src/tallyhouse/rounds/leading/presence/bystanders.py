"""Which gateways a leader can do without for now. In a large cluster that is most of them.

A **bystander** has no stake in the shard: no part in an open round, or in a recent one. The leader
**polls** them all together, from a fixed budget, and each answers once. Between polls one speaks only if a
worker brings it a result, or a seat, which gives it a stake, or if it has large news: see gateway/aside.py.

Its rarer reports never take a seat out of the base. They hold back the horizon like any other gateway's, so
a round that waits for the horizon asks for a poll. While there are bystanders the leader allows for workers
that it has not heard of (see outlook.py), so a round that lacks workers **recalls** them.
"""

import math
from collections.abc import Collection

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.gateways import SMALL_CLUSTER, Session
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.wire.mesh import IDLE_BEAT_S, LONGEST_POLL_S, TICK_S, Supply

RECALL_S = 0.3  # for which they stay recalled
REVIEW_S = 0.2
POLLED_PER_S = 40  # gateways, unless that would leave them for longer than LONGEST_POLL_S
LEAST_POLL_S = 1.5 * TICK_S  # between two that rounds ask for
SLIGHT_SHARE = 0.05  # of the running seats that a round can spare. So few more results come within a tick.
SLIGHT_FOR_S = 1.0  # and the patience, from its start. No worker can yet have been gone for 2 s and that.


class Resting:
    """The sum of what some bystanders last said, so that a leader's step need not go through them."""

    def __init__(self, sessions: list[Session]) -> None:
        self.sessions, self.reports = sessions, [each.reports for each in sessions]
        self.known_at = min((each.known_at for each in sessions), default=math.inf)
        self.joining_since = min((each.joining_since for each in sessions), default=math.inf)
        self.stale = {each.number for each in sessions if each.is_stale}
        self.totals: dict[Need, Supply] = {}  # fleet_counts.py fills it in


class Bystanders:
    def __init__(self, rounds: OpenRounds, clock: float) -> None:
        self.are_allowed = False  # by the size of the cluster
        self._rounds, self._resting = rounds, Resting([])
        self._review_at = clock + RECALL_S
        self._polled_at = clock
        self._are_wanted = self._is_awaited = False

    def set_apart(self, sessions: list[Session]) -> tuple[list[Session], Resting]:
        """The others, and those that are resting."""
        resting = [each for each in sessions if each.leeway_s == math.inf]
        if resting != self._resting.sessions or [each.reports for each in resting] != self._resting.reports:
            self._resting = Resting(resting)
        return [each for each in sessions if each.leeway_s < math.inf] if resting else sessions, self._resting

    def recall(self, clock: float) -> None:
        self._are_wanted, self._review_at = True, clock + RECALL_S

    def await_horizon(self, open_round: OpenRound, labels: Labels, clock: float) -> None:
        """For a round whose unknown seats may be keeping it open. A wide one nearly always has a few."""
        round_, base = open_round.round, (labels.fresh | labels.owed).bit_count()
        spare = (labels.fresh | labels.running).bit_count() - round_.spec.quorum_count(base)
        is_slight = labels.unknown.bit_count() <= SLIGHT_SHARE * spare and open_round.losses_to_spare >= 0
        self._is_awaited |= not is_slight or clock > round_.started + round_.patience_s + SLIGHT_FOR_S

    def review(self, sessions: Collection[Session], is_troubled: bool, clock: float) -> None:
        """Call it before taking the sessions' updates. `is_troubled` while workers may be changing nodes."""
        self.are_allowed = len(sessions) > SMALL_CLUSTER
        if self._are_wanted or not self.are_allowed:
            self._are_wanted = self._is_awaited = False
            for session in sessions:
                session.recall()
                session.load_at_poll = None
            return
        if clock >= self._review_at:
            self._review_at = clock + REVIEW_S
            self._release(sessions, clock)
        usual_s = IDLE_BEAT_S if is_troubled else min(len(sessions) / POLLED_PER_S, LONGEST_POLL_S)
        if clock >= self._polled_at + (LEAST_POLL_S if self._is_awaited else usual_s):
            self._polled_at, self._is_awaited = clock, False
            for session in sessions:
                session.load_at_poll = session.load
                if session.is_resting:
                    session.updated_at = -math.inf

    def _release(self, sessions: Collection[Session], clock: float) -> None:
        if any(each.lacks for each in self._rounds.awake.values()):
            return
        with_parts = self._rounds.sessions_with_parts
        for session in sessions:
            has_stake = session.number in with_parts or clock < session.has_stake_until
            if session.has_told_all and not (has_stake or session.is_bystander):
                session.stand_by()
