"""The workers on every gateway's rolls, kept so that counting them costs the same for any size of fleet.

Workers that are on the same rolls form a group, and each group's size is kept up to date. Most are on one
gateway's rolls. One that has just moved is on two's, which makes it part of another group, so it counts once.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Set

Roll = object  # any key
_Group = frozenset[Roll]
Groups = list[tuple[_Group, int]]  # each with its size

_NONE: _Group = frozenset()


class Rolls:
    def __init__(self) -> None:
        self._members: dict[Roll, set[int]] = defaultdict(set)
        self._group_of: dict[int, _Group] = {}  # by worker
        self._sizes: Counter[_Group] = Counter()
        self._shared: dict[_Group, _Group] = {}  # so that a group's workers share one object

    def change(self, roll: Roll, joined: bytes, left: bytes) -> None:
        """Each is a column of 64-bit ids."""
        if left:
            leavers = _ids(left) & self._members[roll]
            self._members[roll] -= leavers
            self._regroup(leavers, lambda group: group - {roll})
        if joined:
            joiners = _ids(joined) - self._members[roll]
            self._members[roll] |= joiners
            self._regroup(joiners, lambda group: group | {roll})

    def drop(self, roll: Roll) -> None:
        self._regroup(self._members.pop(roll, set()), lambda group: group - {roll})

    def size(self, roll: Roll) -> int:
        return len(self._members.get(roll, ()))

    def find(self, workers: Set[int], rolls: Set[Roll]) -> set[int]:
        """Those of these workers that are on any of these rolls."""
        return {worker for roll in rolls for worker in self._members[roll] & workers}

    def count(self, rolls: Set[Roll], others: Set[int]) -> int:
        """The workers that are on any of these rolls or among the others, each once."""
        return sum(size for _, size in self.groups(rolls, others))

    def groups(self, rolls: Set[Roll], others: Set[int]) -> Groups:
        """The same workers by group: all of the rolls that some are on, and how many."""
        rest = Counter(self._group_of.get(worker, _NONE) for worker in others)
        on_rolls = [(group, size) for group, size in self._sizes.items() if not group.isdisjoint(rolls)]
        return [*on_rolls, *((group, size) for group, size in rest.items() if group.isdisjoint(rolls))]

    def _regroup(self, workers: set[int], change: Callable[[_Group], _Group]) -> None:
        known = self._group_of.keys() & workers
        by_group: dict[_Group, list[int]] = defaultdict(list)
        for worker in known:
            by_group[self._group_of.pop(worker)].append(worker)
        if len(known) < len(workers):
            by_group[_NONE] = list(workers - known)
        for before, members in by_group.items():
            if before:
                self._sizes[before] -= len(members)
                if not self._sizes[before]:
                    del self._sizes[before], self._shared[before]
            if after := change(before):
                after = self._shared.setdefault(after, after)
                self._sizes[after] += len(members)
                self._group_of.update(dict.fromkeys(members, after))


def _ids(column: bytes) -> set[int]:
    return set(memoryview(column).cast("Q"))
