"""Which nodes hold which replicas, and the steps from one layout to the next.

One shard, the **companion**, is kept on the catalog's nodes. So in any split, the side that can give a new
job its name also has a shard for it.
"""

from collections import Counter
from collections.abc import Mapping, Set

from msgspec.structs import replace

from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.view import CATALOG, GROUPS, NodeInfo, View


def add(view: View, name: str, info: NodeInfo) -> View:
    """The node gets no replicas yet: `step` gives it some once it runs."""
    if name in view.nodes and replace(view.nodes[name], joined=info.joined) == info:
        return view
    if name in view.nodes:
        raise Conflict(f"there is already a node {name}, at {view.nodes[name].address}")
    return replace(view, version=view.version + 1, nodes=view.nodes | {name: info})


def remove(view: View, name: str) -> View:
    if name not in view.nodes:
        raise NotFound(f"there is no node {name!r}; the nodes are {', '.join(view.nodes)}")
    nodes = view.nodes | {name: replace(view.nodes[name], leaving=True)}
    left, needed = len(_staying(nodes)), len(view.groups[CATALOG])
    if left < needed:
        raise Conflict(
            f"removing {name} would leave {left} nodes for groups of {needed} replicas; add a node first"
        )
    return replace(view, version=view.version + 1, nodes=nodes)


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
) -> View:
    """The next view, or the same one. A group changes one replica at a time.

    `up` nodes run and can write. `crowded` ones still have workers. `absent` ones have long failed to join.
    `unfit` ones get only the replicas of a leaving node that no other can take.
    A `sound` group has exactly its listed nodes as members, all voting and with whole history.
    A `steady` one lacks only a minority, which are not up or are leaving, and were not joining it.
    A `stalled` shard is new, and has not got started. `loads` are the shards', as measured.
    """
    plan = _Plan(view, up, unfit, sound, steady, loads)
    shards = plan.wanted_shards() if view.shards is None else view.shards
    plan.vacate(absent)
    plan.found_again(stalled)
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
        nodes = sorted(self._takers, key=self._held.__getitem__)[: len(self.groups[CATALOG])]
        theirs = set(self.groups[CATALOG])
        if theirs <= set(self._takers) and theirs not in map(set, self.groups[1:]):
            nodes = list(self.groups[CATALOG])
        self._held.update(nodes)
        self.born[group] = self._version
        return nodes

    def vacate(self, absent: Set[str]) -> None:
        """A group is never sound with a node that is dead or cannot join, so those do not wait for that."""
        companion = self._nearest_catalog()[0]
        for group, nodes in enumerate(self.groups):
            given_up = absent & set(self.joining.get(group, ()))
            for node in [node for node in nodes if self._nodes[node].leaving or node in given_up]:
                spare = [other for other in self._takers if other not in nodes]
                if self._nodes[node].leaving:
                    spare = spare or [other for other in self._running if other not in nodes]
                may_be_stuck = node not in self._up or node in self.joining.get(group, ())
                if group == companion:
                    spare = [other for other in spare if other in self.groups[CATALOG]] or spare
                if spare and (group in self._movable or may_be_stuck):
                    self._move(group, node, min(spare, key=self._burden))

    def accompany_catalog(self) -> None:
        group, theirs = self._nearest_catalog()[0], self.groups[CATALOG]
        targets = [node for node in theirs if node in self._takers and node not in self.groups[group]]
        sources = [node for node in self.groups[group] if node not in theirs]
        if targets and sources and {CATALOG, group} <= self._movable & self._sound:
            self._move(group, max(sources, key=self._burden), targets[0])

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
        held, has_heir = self._held, self._may_add(wanted)
        shards = (self._movable & self._sound) - {CATALOG}
        for group in sorted(shards, key=lambda group: (-self._loads.get(group, 0), group)):
            nodes = self.groups[group]
            source = max(nodes, key=self._burden)
            spare = [node for node in self._takers if node not in nodes]
            target = min(spare, key=self._burden, default=source)
            if held[source] - held[target] > 1 and (has_heir or self._nearest_catalog() != [group]):
                self._move(group, source, target)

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
