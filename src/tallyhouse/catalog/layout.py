"""Which nodes hold which replicas, and the steps from one layout to the next.

One shard, the **companion**, is kept on the catalog's nodes. So in any split, the side that can give a new
job its name also has a shard for it.

Zones come first. Replicas move until no zone has a majority of a group, and no move for balance undoes that.
"""

from collections import Counter
from collections.abc import Mapping, Set

from msgspec.structs import replace

from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.view import CATALOG, GROUPS, NodeInfo, View
from tallyhouse.model.zones import Zones, choose, surplus

ONE_COPY = (
    "this cluster began with one node, so it keeps one copy of everything, however many nodes it has; "
    "take a `tallyhouse backup`, and `tallyhouse restore` it onto three or more"
)


def has_one_copy(view: View) -> bool:
    """No group ever changes its size."""
    return len(view.groups[CATALOG]) == 1


def add(view: View, name: str, info: NodeInfo) -> View:
    """The node gets no replicas yet: `step` gives it some once it runs."""
    if name in view.nodes and replace(view.nodes[name], joined=info.joined) == info:
        return view
    if name in view.nodes:
        raise Conflict(f"there is already a node {name}, at {view.nodes[name].address}")
    return replace(view, version=view.version + 1, nodes=view.nodes | {name: info})


def remove(view: View, name: str) -> View:
    _check_listed(view, name)
    nodes = view.nodes | {name: replace(view.nodes[name], leaving=True)}
    left, needed = len(_staying(nodes)), len(view.groups[CATALOG])
    if left < needed:
        raise Conflict(
            f"removing {name} would leave {left} nodes for groups of {needed} replicas; add a node first"
        )
    return replace(view, version=view.version + 1, nodes=nodes)


def set_zones(view: View, zones: Zones) -> View:
    """An empty zone takes a node's away."""
    for name in zones:
        _check_listed(view, name)
    nodes = {name: replace(info, zone=zones.get(name, info.zone)) for name, info in view.nodes.items()}
    return replace(view, version=view.version + 1, nodes=nodes)


def _check_listed(view: View, name: str) -> None:
    if name not in view.nodes:
        raise NotFound(f"there is no node {name!r}; the nodes are {', '.join(view.nodes)}")


def resting(view: View) -> bool:
    """Whether `step` would change nothing even if all were well, so that nobody need look."""
    everyone, every = view.nodes.keys(), set(range(len(view.groups)))
    return step(view, everyone, set(), every, {}) == view


def step(
    view: View,
    up: Set[str],
    crowded: Set[str],
    sound: Set[int],
    loads: Mapping[int, float],
    steady: Set[int] = frozenset(),
    stalled: Set[int] = frozenset(),
    absent: Set[str] = frozenset(),
    unfit: Set[str] = frozenset(),
    dead: Set[str] = frozenset(),
) -> View:
    """The next view, or the same one. A group changes one replica at a time.

    `up` nodes run and can write. `crowded` ones still have workers. `absent` ones have long failed to join.
    `unfit` ones get only the replicas of a leaving node that no other can take.
    `dead` ones have been silent for `replace_after`. They lose their replicas, and stay listed.
    A `sound` group has exactly its listed nodes as members, all voting and with whole history.
    A `steady` one lacks only a minority, which are not up or are leaving, and were not joining it.
    A `stalled` shard is new, and has not got started. `loads` are the shards', as measured.
    """
    plan = _Plan(view, up, unfit, sound, steady, loads)
    shards = plan.wanted_shards() if view.shards is None else view.shards
    plan.vacate(absent, dead)
    plan.found_again(stalled)
    plan.spread_over_zones()
    plan.accompany_catalog()
    plan.spread_replicas(shards)  # before new shards fill a new node, so that it relieves the jobs that exist
    plan.add_shards(shards)
    held = {node for nodes in (*plan.groups, *plan.retiring.values()) for node in nodes}
    nodes = {name: info for name, info in view.nodes.items() if not info.leaving or name in held | crowded}
    former = view.former | {
        name: sorted({*view.former.get(name, ()), info.address})
        for name, info in view.nodes.items()
        if name not in nodes
    }
    after = replace(
        view,
        nodes=nodes,
        groups=plan.groups,
        retiring=plan.retiring,
        joining=plan.joining,
        founding=plan.founding,
        born=plan.born,
        former=former,
    )
    return view if after == view else replace(after, version=view.version + 1)


def _staying(nodes: dict[str, NodeInfo]) -> list[str]:
    return [name for name, info in nodes.items() if info.replicas and not info.leaving]


class _Plan:
    def __init__(
        self,
        view: View,
        up: Set[str],
        unfit: Set[str],
        sound: Set[int],
        steady: Set[int],
        loads: Mapping[int, float],
    ) -> None:
        settled = {*sound, *steady}
        self.groups = [list(nodes) for nodes in view.groups]
        self.retiring = {group: nodes for group, nodes in view.retiring.items() if group not in settled}
        self.joining = {group: nodes for group, nodes in view.joining.items() if group not in settled}
        self.founding = [group for group in view.founding if group not in settled]
        self.born = dict(view.born)
        self._nodes, self._up, self._loads, self._version = view.nodes, up, loads, view.version + 1
        self._sound, self._movable = sound, settled
        self._zones = view.zones
        self._running = [node for node in _staying(view.nodes) if node in up]
        self._takers = [node for node in self._running if node not in unfit]
        self._held = Counter(node for nodes in self.groups[1:] for node in nodes)

    def wanted_shards(self) -> int:
        """One for each node, but only once some node holds nothing."""
        if all(self._held[node] for node in self._takers):
            return len(self.groups) - 1
        return sum(node in self._up or self._held[node] > 0 for node in _staying(self._nodes))

    def add_shards(self, wanted: int) -> None:
        while self._may_add(wanted):
            self.founding.append(len(self.groups))
            self.groups.append(self._founders(len(self.groups)))

    def _may_add(self, wanted: int) -> bool:
        return len(self._takers) >= len(self.groups[CATALOG]) and len(self.groups) < min(wanted + 1, GROUPS)

    def found_again(self, stalled: Set[int]) -> None:
        """A first election needs every founder. The shard has no jobs yet, so others can start it afresh."""
        for group in self.founding:
            if group in stalled and len(self._takers) >= len(self.groups[CATALOG]):
                self._held.subtract(self.groups[group])
                self.groups[group] = self._founders(group)
                self.retiring.pop(group, None)
                self.joining.pop(group, None)

    def _founders(self, group: int) -> list[str]:
        theirs = set(self.groups[CATALOG])
        nodes = choose(sorted(self._takers, key=self._held.__getitem__), len(theirs), self._zones)
        is_as_safe = self._surplus(CATALOG) <= surplus(nodes, self._zones)
        if is_as_safe and theirs <= set(self._takers) and theirs not in map(set, self.groups[1:]):
            nodes = list(self.groups[CATALOG])
        self._held.update(nodes)
        self.born[group] = self._version
        return nodes

    def vacate(self, absent: Set[str], dead: Set[str]) -> None:
        """A group is never sound with a leaver that is down or a node that cannot join, so those do not wait.

        Nobody has given up a `dead` node. It may be across a split, in a majority of its own.
        """
        companion = self._nearest_catalog()[0]
        for group, nodes in enumerate(self.groups):
            given_up = {node for node in self.joining.get(group, ()) if node in absent}
            given_up |= {node for node in nodes if self._nodes[node].leaving}
            for node in [node for node in nodes if node in given_up or node in dead]:
                most = self._bearable_surplus(group, node)
                spare = self._safest(group, node, self._takers, most)
                if self._nodes[node].leaving:
                    spare = spare or self._safest(group, node, self._running, most)
                may_be_stuck = node not in self._up or node in self.joining.get(group, ())
                if group == companion:
                    spare = [other for other in spare if other in self.groups[CATALOG]] or spare
                if spare and (group in self._movable or (node in given_up and may_be_stuck)):
                    self._move(group, node, min(spare, key=self._burden))

    def _bearable_surplus(self, group: int, source: str) -> int:
        """A move waits for a safe node that is down, unless it makes good a replica that is gone for ever."""
        retiring = self.retiring.get(group, [])
        leaving = [node for node in (source, *retiring) if self._nodes[node].leaving]
        if any(node not in self._up for node in leaving):
            return len(self.groups[group])
        heirs = _staying(self._nodes) if source in leaving else retiring  # a failed move may be undone
        after = (self._surplus_after(group, source, node) for node in heirs if node not in self.groups[group])
        return max(self._surplus(group), min(after, default=0))

    def _safest(self, group: int, source: str, nodes: list[str], most: int) -> list[str]:
        """Those that leave the least surplus in the source's place, if that is not over `most`."""
        spare = [node for node in nodes if node not in self.groups[group]]
        after = {node: self._surplus_after(group, source, node) for node in spare}
        least = min([most, *after.values()])
        return [node for node in spare if after[node] == least]

    def spread_over_zones(self) -> None:
        for group in sorted(self._movable & self._sound):
            if now := self._surplus(group):
                self._lessen_surplus(group, now - 1)

    def _lessen_surplus(self, group: int, most: int) -> None:
        moves = [
            (source, target)
            for source in sorted(self.groups[group], key=self._burden, reverse=True)
            for target in self._safest(group, source, self._takers, most)
        ]
        if group == self._nearest_catalog()[0]:
            theirs = self.groups[CATALOG]
            moves = [move for move in moves if move[0] not in theirs and move[1] in theirs] or moves
        if moves:
            self._move(group, *min(moves, key=lambda move: self._burden(move[1])))

    def accompany_catalog(self) -> None:
        group, theirs = self._nearest_catalog()[0], self.groups[CATALOG]
        if not {CATALOG, group} <= self._movable & self._sound:
            return
        targets = [node for node in theirs if node in self._takers]
        sources = [node for node in self.groups[group] if node not in theirs]
        for source in sorted(sources, key=self._burden, reverse=True):
            if safe := self._safest(group, source, targets, self._surplus(group)):
                self._move(group, source, safe[0])
                return

    def _nearest_catalog(self) -> list[int]:
        """The shards that have most of its nodes."""
        theirs = set(self.groups[CATALOG])
        shared = [len(theirs.intersection(nodes)) for nodes in self.groups]
        most = max(shared[1:])
        return [group for group in range(1, len(shared)) if shared[group] == most]

    def spread_replicas(self, wanted: int) -> None:
        """Only their numbers call for a move, since it copies history. Load picks which one moves.

        The companion stays, unless a new shard is about to take its place.
        """
        has_heir = self._may_add(wanted)
        shards = (self._movable & self._sound) - {CATALOG}
        for group in sorted(shards, key=lambda group: (-self._loads.get(group, 0), group)):
            move = self._evening_move(group)
            if move and (has_heir or self._nearest_catalog() != [group]):
                self._move(group, *move)

    def _evening_move(self, group: int) -> tuple[str, str] | None:
        for source in sorted(self.groups[group], key=self._burden, reverse=True):
            emptier = [node for node in self._takers if self._held[source] - self._held[node] > 1]
            if safe := self._safest(group, source, emptier, self._surplus(group)):
                return source, min(safe, key=self._burden)
        return None

    def _surplus(self, group: int) -> int:
        return surplus(self.groups[group], self._zones)

    def _surplus_after(self, group: int, source: str, target: str) -> int:
        return surplus([target if node == source else node for node in self.groups[group]], self._zones)

    def _burden(self, node: str) -> tuple[int, float]:
        return self._held[node], sum(
            load for group, load in self._loads.items() if node in self.groups[group]
        )

    def _move(self, group: int, source: str, target: str) -> None:
        nodes = self.groups[group]
        nodes[nodes.index(source)] = target
        self.retiring[group] = [node for node in (*self.retiring.get(group, ()), source) if node != target]
        self.joining[group] = [node for node in (*self.joining.get(group, ()), target) if node != source]
        self._movable.discard(group)
        if group != CATALOG:
            self._held[source] -= 1
            self._held[target] += 1
