"""An operator's consent to lose data, and the replicas that a forced recovery may go on without."""

import math
from collections import Counter

from tallyhouse.consensus.ballot import Ballot
from tallyhouse.consensus.tuning import Tuning


class Consent:
    """Silence is counted in trials, not seconds, so that neither a lost message nor a stall is a death."""

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._until = self._relay_until = -math.inf
        self._unanswered: Counter[str] = Counter()  # trials in a row, for each node

    def give(self, now: float, first_hand: bool) -> None:
        if not self.holds(now):
            self._unanswered.clear()
        self._until = now + self._tuning.force_s
        if first_hand:  # if those who are told passed it on in turn, it would never lapse
            self._relay_until = self._until

    def end(self) -> None:
        self._until = self._relay_until = -math.inf

    def holds(self, now: float) -> bool:
        return now < self._until

    def relays(self, now: float) -> bool:
        return now < self._relay_until

    def asked(self, nodes: list[str]) -> None:
        self._unanswered.update(nodes)

    def heard(self, node: str) -> None:
        del self._unanswered[node]

    def allows(self, trial: Ballot, now: float) -> bool:
        """Whether every replica has either granted the trial or is gone."""
        if not self.holds(now):
            return False
        others = trial.membership.seats.keys() - trial.granted.keys()
        return all(self._unanswered[node] > self._tuning.force_trials for node in others)
