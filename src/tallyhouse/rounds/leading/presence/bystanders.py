"""Which gateways a leader can do without for now. In a large cluster that is most of them.

A **bystander** has no stake in the shard: no part in an open round, and no recent result. It reports, and is
told of rounds, only about five times a second. It still speaks at once when a worker brings it a seat or a
result, and then has a stake again.

Its rarer reports never take a seat out of the base. They hold back the horizon like any other gateway's, and
while there are bystanders the leader allows for workers that it has not heard of (see outlook.py). A round
that either of these keeps waiting **recalls** them all.
"""

from collections.abc import Collection

from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.presence.gateways import SMALL_CLUSTER, Session

RECALL_S = 0.3  # for which they stay recalled
REVIEW_S = 0.2


class Bystanders:
    def __init__(self, rounds: OpenRounds, clock: float) -> None:
        self._rounds = rounds
        self._review_at = clock + RECALL_S
        self._are_wanted = False

    def recall(self, clock: float) -> None:
        self._are_wanted, self._review_at = True, clock + RECALL_S

    def review(self, sessions: Collection[Session], clock: float) -> None:
        """Call it before taking the sessions' updates."""
        if self._are_wanted or len(sessions) <= SMALL_CLUSTER:
            self._are_wanted = False
            for session in sessions:
                session.recall()
        elif clock >= self._review_at:
            self._review_at = clock + REVIEW_S
            self._release(sessions, clock)

    def _release(self, sessions: Collection[Session], clock: float) -> None:
        if any(each.lacks for each in self._rounds.awake.values()):
            return
        with_parts = self._rounds.sessions_with_parts
        for session in sessions:
            has_stake = session.number in with_parts or clock < session.has_stake_until
            if session.has_told_all and not has_stake:
                session.stand_by()
