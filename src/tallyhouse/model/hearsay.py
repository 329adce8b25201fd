"""Whether nodes that are out of one process's hearing may still be serving workers.

A gateway sends its workers away when it reaches no leader, so those of a lost node are soon heard elsewhere.
That fails if the network is **split**, and the node reaches some other group's leader. Its workers then stay,
alive, for as long as the split lasts. There are two signs of that:

- The silent nodes are a majority of some group, and so may have a leader of their own. That is no sign if a
  forced recovery has given the group a leader on this side.
- Another group's leader has heard the node since we last did. Gateways pass that on.
"""

import math
from collections.abc import Container, Iterable, Sequence

STANDS_S = 3.0  # a leader's word, which is longer than an idle one takes to repeat it
SLACK_S = 0.7  # by which two processes may differ on when a node fell silent


class Hearsay:
    def __init__(self) -> None:
        self.heard_at: dict[str, float] = {}  # by node: when some leader last heard it taking workers

    def hear(self, nodes: Iterable[tuple[str, float]]) -> None:
        for node, at in nodes:
            self.heard_at[node] = max(at, self.heard_at.get(node, at))

    def has_news(self, node: str, lost_at: float, now: float) -> bool:
        return self.heard_at.get(node, -math.inf) > max(lost_at + SLACK_S, now - STANDS_S)


def may_have_leader(
    silent: set[str], groups: Sequence[Sequence[str]], own: int, recovered: Container[int]
) -> bool:
    """If our own group serves though they are its majority, a forced recovery has declared them gone.

    So it has for the `recovered` groups, whose leaders our own gateways hear. The view still lists them.
    """
    theirs = [group for group, nodes in enumerate(groups) if 2 * len(silent.intersection(nodes)) > len(nodes)]
    return own not in theirs and any(group not in recovered for group in theirs)
