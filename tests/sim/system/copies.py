"""Checks after every step of a replica that each confirmed record is on a majority of the disks.

A disk has a record if its history has synced it, or if the entry that made it is in the log after the
snapshot. One that a fault has harmed is excused until it is repaired.
"""

from bisect import bisect_right
from itertools import combinations
from operator import itemgetter

from tallyhouse.storage import spans

_index = itemgetter(0)


class Copies:
    """Of one shard's records."""

    def __init__(self, world, group):
        self._world, self._group = world, group
        self._made = [(0, 0, 0)]  # each applied entry's index and term, and the last record by then
        self._parts = {}  # each node's latest history and member, which outlast their process
        self._checked = None

    def applied(self, index, term, seq):
        if index > self._made[-1][0]:
            self._made.append((index, term, seq))

    def check(self, harmed):
        for node in self._world.nodes:
            if self._group in node.apps and node.hosts[self._group].member:
                history = node.apps[self._group].archive._history
                self._parts[node.name] = history, node.hosts[self._group].member
        held = {
            name: (history._stored, self._logged(member)) for name, (history, member) in self._parts.items()
        }
        names, last = {node.name for node in harmed}, self._made[-1][2]
        if (state := (last, names, held)) == self._checked:
            return
        self._checked = state
        holders = self._world.view.groups[self._group]
        lacked = {name: spans.gaps(spans.union(*held.get(name, ())), last) for name in holders}
        for nodes in combinations(sorted(lacked.keys() - names), (len(lacked) + 1) // 2):
            gaps = lacked[nodes[0]]
            for name in nodes:
                gaps = spans.common(gaps, lacked[name])
            if gaps:
                where = f"{' or '.join(nodes)} at {self._world.clock.now:.3f}"
                text = f"confirmed records are on too few disks: {gaps} are not on {where}"
                self._world.seen.too_few_copies.setdefault(self._group, text)

    def _logged(self, member):
        """The records that a replay of its log would make."""
        log, made = member._log, self._made
        first = bisect_right(made, member._machine.snapshot_index, key=_index) - 1
        last = bisect_right(made, log.synced, key=_index) - 1
        while last > first and made[last][0] >= log.base and not log.has(*made[last][:2]):
            last -= 1
        return ((made[first][2] + 1, made[last][2] + 1),) if made[last][2] > made[first][2] else ()
