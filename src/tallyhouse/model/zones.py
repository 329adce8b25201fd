"""The rule that no zone holds a majority of a group. A node with no zone counts as a zone of its own."""

import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from tallyhouse.errors import Invalid

Zones = Mapping[str, str]  # by node, for those that have one


def check_zone(node: str, zone: str) -> None:
    if not re.fullmatch("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}", zone):
        raise Invalid(f"node {node}'s zone is {zone!r}; it must be 1 to 63 letters, digits, '.', '-' or '_'")


def majority_zone(nodes: Sequence[str], zones: Zones) -> str | None:
    return next((zone for zone, count in _counts(nodes, zones).items() if 2 * count > len(nodes)), None)


def surplus(nodes: Sequence[str], zones: Zones) -> int:
    """How many of a group's replicas must change zone before none has a majority."""
    return sum(max(0, count - _share(len(nodes))) for count in _counts(nodes, zones).values())


def choose(candidates: Sequence[str], size: int, zones: Zones) -> list[str]:
    """The group with the least surplus that they can make, from the earliest of them."""
    chosen: list[str] = []
    for node in candidates:
        if node not in zones or _counts(chosen, zones)[zones[node]] < _share(size):
            chosen.append(node)
        if len(chosen) == size:
            return chosen
    return [*chosen, *(node for node in candidates if node not in chosen)][:size]


def _share(size: int) -> int:
    return max(1, size // 2)


def _counts(nodes: Iterable[str], zones: Zones) -> Counter[str]:
    return Counter(zones[node] for node in nodes if node in zones)
