"""Where a group's replicas and its leader are wanted."""

from collections.abc import Mapping
from dataclasses import dataclass, field

SHORT_OF_CPU, SHORT_OF_DISK = 1, 2


@dataclass
class Placement:
    me: str
    group: int
    nodes: list[str]
    retiring: bool = False  # this process is about to stop
    shortage: int = 0  # above 0 while it is short of something, and then it leads only if none is less so
    slowness: Mapping[str, float] = field(default_factory=dict)  # of the nodes that the cluster finds slow

    @property
    def preferred(self) -> str:
        """It leads a new group, so that groups start out on different nodes."""
        return self.nodes[self.group % len(self.nodes)]

    def rank(self, node: str, leader: str | None = None) -> int:
        """A node's place in the line to succeed `leader`: from the preferred node on, with slow ones last."""
        start = self.group % len(self.nodes)
        line = [name for name in self.nodes[start:] + self.nodes[:start] if name != leader]
        line.sort(key=lambda name: self.slowness.get(name, 1.0))
        return line.index(node) if node in line else len(line)
