"""Whether nodes that are out of one process's hearing may still be serving workers.

A gateway sends its workers away when it reaches no leader, so those of a lost node are soon heard elsewhere.
That fails if the network is **split**, and the node reaches some other group's leader. Its workers then stay,
alive, for as long as the split lasts. There are two signs of that:

- The silent nodes are a majority of some group, and so may have a leader of their own. That is no sign if a
  forced recovery has given the group a leader on this side.
- Another group's leader has heard the node since we last did. Gateways pass that on.
  For the live count, that word is taken back once the group's leader has lost the node too.
"""

import math
from collections.abc import Container, Hashable, Iterable, Sequence

STANDS_S = 3.0  # a leader's word, which is longer than an idle one takes to repeat it
LOST_S = 1.0  # for which it stands at least, so that a brief cut or an election takes nothing back
SLACK_S = 0.7  # by which two processes may differ on when a node fell silent


class Hearsay:
    def __init__(self) -> None:
        self.heard_at: dict[str, float] = {}  # by node: when some leader last heard it taking workers

    def hear(self, nodes: Iterable[tuple[str, float]]) -> None:
        for node, at in nodes:
            self.heard_at[node] = max(at, self.heard_at.get(node, at))

    def has_news(self, node: str, lost_at: float, now: float) -> bool:
        return self.heard_at.get(node, -math.inf) > max(lost_at + SLACK_S, now - STANDS_S)


class LatestWord(Hearsay):
    """Of several sources, each of which may take its own word back."""

    def __init__(self) -> None:
        super().__init__()
        self._words: dict[str, dict[Hashable, float]] = {}  # by node and source

    def revise(self, source: Hashable, nodes: dict[str, float]) -> None:
        for node, at in nodes.items():
            words = self._words.setdefault(node, {})
            words[source] = at
            self.heard_at[node] = max(words.values())

    def take_back(self, source: Hashable, nodes: Iterable[str], before: float = math.inf) -> None:
        """Its word of each of these nodes, if that is so old."""
        old = [node for node in nodes if self._words.get(node, {}).get(source, math.inf) < before]
        self.revise(source, dict.fromkeys(old, -math.inf))


def may_have_leader(
    silent: set[str], groups: Sequence[Sequence[str]], own: int, recovered: Container[int]
) -> bool:
    """If our own group serves though they are its majority, a forced recovery has declared them gone.

    So it has for the `recovered` groups, whose leaders our own gateways hear. The view still lists them.
    """
    theirs = [group for group, nodes in enumerate(groups) if 2 * len(silent.intersection(nodes)) > len(nodes)]
    return own not in theirs and any(group not in recovered for group in theirs)
