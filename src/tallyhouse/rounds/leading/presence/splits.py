"""Which nodes a leader lacks, and whether they may be keeping their workers from it.

model/hearsay.py has the signs of that. While they may, and for a grace afterwards, the leader
expects more workers than it can see.

A starved gateway can keep its workers from a new leader too, by being slow to link to it.
"""

import math
from collections import Counter
from collections.abc import Iterable

from tallyhouse.model.hearsay import Hearsay, may_have_leader
from tallyhouse.rounds.leading.presence.gateways import Name, Session
from tallyhouse.rounds.leading.presence.outlook import LAG_S
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.wire.mesh import LEAD_SILENT_S

USUAL_GATEWAYS = 2  # on a node, which starts more only when they are crowded


class Splits:
    def __init__(self, surroundings: Surroundings) -> None:
        self.missing: list[str] = []
        self.split_at = -math.inf  # when it last may have been
        self.news_at = -math.inf  # when it last lost a node, or heard a lost one serving. Gateways are told.
        self._lost: set[str] = set()  # and not heard serving since
        self.hearsay = Hearsay()
        self._surroundings = surroundings
        self._missing_since: dict[str, float] = {}
        self._serving: dict[str, float] = {}
        self._judged_at = -math.inf

    def serving(self, clock: float) -> dict[str, float]:
        """Gateways take this for news, so a leader that has just thawed names none."""
        return self._serving if clock < self._judged_at + LAG_S else {}

    def has_unlinked(self, linked: Iterable[Name]) -> bool:
        """Whether a node that is running lacks a gateway among these."""
        counts, surroundings = Counter(node for _, node in linked), self._surroundings
        usual = min(USUAL_GATEWAYS, max(counts.values(), default=1))
        lacking = (node for node in surroundings.members if counts[node] < usual)
        return any(surroundings.silent_s(node) <= LEAD_SILENT_S for node in lacking)

    def judge(self, sessions: Iterable[Session], clock: float) -> None:
        """`sessions` are those that are not lost."""
        nodes: set[str] = set()
        self._serving, self._judged_at = {}, clock
        recovered: set[int] = set()
        for session in sessions:
            recovered.update(session.recovered)
            nodes.add(node := session.name[1])
            if session.opened_at is not None and session.known_at > clock - LAG_S:
                self._serving[node] = clock
            elif session.opened_at is not None and session.was_bystander:
                self._serving.setdefault(node, session.known_at)
        self.missing = [node for node in self._surroundings.members if node not in nodes]
        self._missing_since = {node: self._missing_since.get(node, clock) for node in self.missing}
        if (lost := self._lost.union(self.missing).difference(self._serving)) != self._lost:
            self._lost, self.news_at = lost, clock
        silent = {node for node in self.missing if self._surroundings.silent_s(node) > LEAD_SILENT_S}
        groups, own = self._surroundings.groups, self._surroundings.place[0] + 1
        is_heard_of = any(self.hearsay.has_news(node, at, clock) for node, at in self._missing_since.items())
        if is_heard_of or (silent and may_have_leader(silent, groups, own, recovered)):
            self.split_at = clock
