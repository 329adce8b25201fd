"""An operator's consent to lose data, and the replicas that a forced recovery may go on without."""

import math
from collections import Counter

from tallyhouse.consensus.ballot import Ballot
from tallyhouse.consensus.messages import Order
from tallyhouse.consensus.tuning import Tuning


class Consent:
    """A replica is gone only if the operator could not reach it, and this one cannot either.

    Silence is counted in pre-votes, not seconds, so that neither a lost message nor a stall is a death.
    """

    def __init__(self, tuning: Tuning) -> None:
        self.order = Order([], 0)
        self._tuning = tuning
        self._until = self._relay_until = -math.inf
        self._unanswered: Counter[str] = Counter()  # pre-votes in a row, for each node
        self._betters: set[str] = set()  # those that have shown a better log, with a seat or without

    def give(self, order: Order, now: float, first_hand: bool, pre_vote_s: float) -> None:
        """It lasts long enough to count the pre-votes, which are `pre_vote_s` apart."""
        if not self.holds(now):
            self._unanswered.clear()
            self._betters.clear()
        elif not first_hand and order.least_epoch < self.order.least_epoch:  # an earlier command's
            return
        lasts_s = max(self._tuning.force_s, 2 * self._tuning.force_pre_votes * pre_vote_s)
        self.order, self._until = order, now + lasts_s
        if first_hand:  # if those who are told passed it on in turn, it would never lapse
            self._relay_until = self._until

    def end(self) -> None:
        self._until = self._relay_until = -math.inf

    def holds(self, now: float) -> bool:
        return now < self._until

    def relays(self, now: float) -> bool:
        return now < self._relay_until

    def expects_nobody(self, nodes: list[str], now: float) -> bool:
        """Whether all are named as gone, and none has answered the last pre-vote."""
        return self.holds(now) and all(node in self.order.gone and self._unanswered[node] for node in nodes)

    def asked(self, nodes: list[str]) -> None:
        self._unanswered.update({*nodes, *self._betters})

    def heard(self, node: str) -> None:
        del self._unanswered[node]

    def outranked(self, node: str) -> None:
        self._betters.add(node)
        self.heard(node)

    def allows(self, pre_vote: Ballot, now: float) -> bool:
        """Whether every replica has either granted the pre-vote or is gone."""
        witnesses = set(self.order.witnesses) - pre_vote.backers
        others = (pre_vote.membership.seats.keys() | self._betters | witnesses) - pre_vote.granted.keys()
        if not self.holds(now) or not others.issubset(self.order.gone):
            return False
        return all(self._unanswered[node] > self._tuning.force_pre_votes for node in others)
