"""Times how long each node's replicas have all gone unheard, for `replace_after`. Time is handed in."""

import math
from collections.abc import Set

from tallyhouse.model.view import View

LONGEST_GAP_S = 2.0  # of the time between two looks. In a longer one the fault may have been the observer's.


class Silences:
    def __init__(self) -> None:
        self._silent_s: dict[str, float] = {}
        self._looked_at = -math.inf

    def observe(self, view: View, heard: Set[str], now: float) -> None:
        gap_s = min(now - self._looked_at, LONGEST_GAP_S)
        silent = {node for nodes in view.groups for node in nodes} - heard
        before = self._silent_s
        self._silent_s = {node: before[node] + gap_s if node in before else 0.0 for node in silent}
        self._looked_at = now

    def overdue(self, view: View) -> set[str]:
        limit_s = math.inf if view.replace_after is None else view.replace_after
        return {node for node, silent_s in self._silent_s.items() if silent_s >= limit_s}
