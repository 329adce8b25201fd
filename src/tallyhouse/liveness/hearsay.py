"""Whether nodes that are out of one process's hearing may still be serving workers.

A gateway sends its workers away when it reaches no leader, so those of a lost node are soon heard elsewhere.
That fails if the network is **split**, and the node reaches some other group's leader. Its workers then stay,
alive, for as long as the split lasts. There are two signs of that:

- The silent nodes are a majority of some group, and so may have a leader of their own.
- Another group's leader has heard the node since we last did. Gateways pass that on.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

REPEATED_S = 2.3  # within which even an idle leader repeats its word,
STANDS_S = 3.0  # and for which that stands
SLACK_S = 0.7  # by which two processes may differ on when a node fell silent


class Hearsay:
    def __init__(self, return_s: float = 0.0) -> None:
        """`return_s` is the time that a node which one leader hears again is given to reach us too."""
        self._return_s = return_s
        self.heard_at: dict[str, float] = {}  # by node: when some leader last heard it taking workers
        self._since: dict[str, float] = {}  # and from when such word has come without a break

    def hear(self, nodes: Iterable[tuple[str, float]]) -> None:
        for node, at in nodes:
            if at > self.heard_at.get(node, -math.inf) + REPEATED_S:
                self._since[node] = at
            self.heard_at[node] = max(at, self.heard_at.get(node, at))

    def may_be_serving(
        self, missing: Mapping[str, float], silent: set[str], groups: Sequence[Sequence[str]], now: float
    ) -> bool:
        """`missing` says since when no gateway of a node is heard. Nothing at all comes from the `silent`."""
        if silent and any(2 * len(silent.intersection(group)) > len(group) for group in groups):
            return True
        return any(
            self.heard_at.get(node, -math.inf) > max(since + SLACK_S, now - STANDS_S)
            and self._since[node] <= now - self._return_s
            for node, since in missing.items()
        )
