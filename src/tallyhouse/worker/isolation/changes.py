"""What the program has set up in libraries, found by comparing them with imports in fresh interpreters.

So it does not matter how a change was made. What two fresh imports disagree on, such as an address or a
process's id, is each process's own.
"""

import sys
from collections import defaultdict, deque
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from tallyhouse.worker.isolation.outline import (
    GONE,
    ITEMS,
    MORE_ITEMS,
    ORDER,
    Key,
    Outline,
    Reader,
    items_of,
    put,
)
from tallyhouse.worker.isolation.pickling import is_found_by_name, module_of


class Path(NamedTuple):
    module: str
    steps: tuple[tuple[Key, int], ...] = ()  # a part, and which of its holders


class Change(NamedTuple):
    holder: Path
    key: str
    new: Any  # see `outline.put`

    @property
    def variable(self) -> str:
        return f"{self.holder.module}.{self.holder.steps[0][0] if self.holder.steps else self.key}"


class Comparison:
    """In the worker. Each holder is paired with the one that an import makes in its place, if any."""

    def __init__(self, modules: list[str], fresh: Outline, again: Outline) -> None:
        self.changes: list[Change] = []
        self.paths = {id(sys.modules[name]): Path(name) for name in modules}  # of the paired holders
        self._reader, self._fresh, self._unsteady = (
            Reader(modules),
            fresh,
            _unsteady(fresh, again, len(modules)),
        )
        self._paired: dict[int, object] = dict(enumerate(sys.modules[name] for name in modules))
        waiting = deque(self._paired)
        while waiting:  # nearest first, so that each has its shortest path
            waiting += self._compare(waiting.popleft())
        self.changes = [each for each in self.changes if not self._is_made_on_demand(each.new)]

    def _is_made_on_demand(self, new: Any) -> bool:
        """Whether it is a class of the library's that no import makes. Pickle would look for it by name."""
        if new is GONE or not issubclass(type(new[0]), type) or id(new[0]) in self.paths:
            return False
        return id(sys.modules.get(module_of(new[0]))) in self.paths and is_found_by_name(new[0])

    def _compare(self, number: int) -> Iterator[int]:
        """Notes one holder's changes, and yields the holders in it that it has paired."""
        holder, fresh, unsteady = self._paired[number], self._fresh[number], self._unsteady.get(number, ())
        path, parts = self.paths[id(holder)], self._reader.parts(holder)
        changed = [key for key in fresh if key not in parts and key not in unsteady]
        for key, value in parts.items():
            shape, (theirs, numbers) = (
                self._reader.shape(value, inner := list[object]()),
                fresh.get(key, (GONE, [])),
            )
            is_alone = len(inner) == len(numbers) == 1 and inner[0] is value
            if (is_alone and isinstance(key, str)) if key in unsteady else shape == theirs:
                for at, (each, other) in enumerate(zip(inner, numbers, strict=True)):
                    if other not in self._paired and id(each) not in self.paths:
                        self._paired[other] = each
                        self.paths[id(each)] = Path(path.module, (*path.steps, (key, at)))
                        yield from [other] * (key not in unsteady)
            is_same = shape == theirs and all(
                self._paired.get(other) is each for each, other in zip(inner, numbers, strict=True)
            )
            if not is_same and key not in unsteady:
                changed.append(key)
        for key in dict.fromkeys(each if isinstance(each, str) else ITEMS for each in changed):
            new = (items_of(holder),) if key == ITEMS else (parts[key],) if key in parts else GONE
            if _keys(unsteady, key) in ([], [ORDER]) and not has_address(new):
                self.changes.append(Change(path, key, new))
            elif key == ITEMS and isinstance(holder, dict):
                names = {each[0] for each in _keys(changed, ITEMS)}
                if items := [item for item in items_of(holder) if type(item[0]) is str and item[0] in names]:
                    self.changes.append(Change(path, MORE_ITEMS, (items,)))


def has_address(value: Any, depth: int = 4) -> bool:
    """As a cache has that goes by `id`. It would mean something else in another process."""
    if type(value) in (tuple, list, set, frozenset, dict):
        return depth > 0 and any(has_address(each, depth - 1) for each in value)
    return type(value) is int and 1 << 46 < value < 1 << 48 and value % 8 == 0


def _unsteady(one: Outline, other: Outline, modules: int) -> dict[int, set[Key]]:
    """For each holder of `one`, the parts that `other` has otherwise."""
    found = defaultdict[int, set[Key]](set)
    paired = {number: number for number in range(modules)}
    waiting = deque(paired)
    while waiting:
        parts, others = one[number := waiting.popleft()], other[paired[number]]
        for key in parts | others:
            if key not in parts or key not in others or parts[key][0] != others[key][0]:
                found[number].add(key)
                continue
            for inner, theirs in zip(parts[key][1], others[key][1], strict=True):
                waiting += [inner] * (inner not in paired)
                if paired.setdefault(inner, theirs) != theirs:
                    found[number].add(key)
    return found


class Holders:
    """In a process that has imported the modules."""

    def __init__(self, modules: list[str]) -> None:
        self._reader = Reader(modules)
        self._parts: dict[Path, dict[Key, object]] = {}  # as imported. So nothing replaced is finalized.

    def find(self, path: Path) -> object:
        if not path.steps:
            return sys.modules[path.module]
        (key, at), inner = path.steps[-1], list[object]()
        self._reader.shape(self._parts_of(Path(path.module, path.steps[:-1]))[key], inner)
        return inner[at]

    def apply(self, changes: list[Change]) -> None:
        for change in changes:
            self._parts_of(change.holder)
        for change in changes:
            put(self.find(change.holder), change.key, change.new)

    def _parts_of(self, path: Path) -> dict[Key, object]:
        if path not in self._parts:
            self._parts[path] = self._reader.parts(self.find(path))
        return self._parts[path]


def _keys(parts: Collection[Key], key: str) -> list[Key]:
    return [each for each in parts if not isinstance(each, str)] if key == ITEMS else [key] * (key in parts)
