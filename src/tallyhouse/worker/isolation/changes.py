"""What the program has changed in modules, found by comparing them with an import in a fresh interpreter.

So it does not matter how a change was made, or whether the module is the program's own or a library's.
"""

import sys
from collections import defaultdict, deque
from collections.abc import Collection, Iterable
from io import IOBase
from types import ModuleType
from typing import Any, NamedTuple

from tallyhouse.worker.isolation import pickling, renewal
from tallyhouse.worker.isolation.outline import GONE, ITEMS, Key, Outline, Reader, is_native, items_of
from tallyhouse.worker.isolation.pickling import module_of
from tallyhouse.worker.isolation.reach import CODE
from tallyhouse.worker.isolation.renewal import Unsendable

Path = tuple[Any, ...]  # a module's name, and then for each step a key, and which of its holders
Owner = tuple[str, str]  # a module, and its variable if the module is the program's own

_STATELESS = {"_csv", "_struct", "builtins", "msgspec.json", "msgspec.msgpack", "weakref"}  # native modules


class Change(NamedTuple):
    holder: Path
    key: str
    was: object  # the shape that the fresh import gave it
    new: Any  # see `outline.put`


class Comparison:
    """In the worker. Each holder is paired with the one that an import makes in its place, if there is one."""

    def __init__(
        self, modules: list[str], fresh: Outline, own: Collection[str], used: Collection[str]
    ) -> None:
        self.changes: defaultdict[Owner, list[Change]] = defaultdict(list)
        self.paths: dict[int, Path] = {id(sys.modules[name]): (name,) for name in modules}  # by id
        self._reader, self._fresh, self._own = Reader(modules, own), fresh, own
        self._paired: dict[int, object] = dict(enumerate(sys.modules[name] for name in modules))
        self.held: defaultdict[Owner, list[tuple[object, bool]]] = defaultdict(list)  # and if by the program
        self._walk((number, (name, ""), False) for number, name in enumerate(modules) if name not in own)
        variables = [
            (found, (name, str(key)), True)
            for number, name in enumerate(modules)
            if name in own
            for key, found in self._compare(number, (name, ""))
        ]
        self._walk(each for each in variables if each[1][1] in used)
        self._walk(each for each in variables if each[1][1] not in used)

    def check(self, owner: Owner) -> None:
        """Raises Unsendable if what an import makes cannot stand for that variable.

        Inside a library's object that has not changed, the import's own queue or native part will do.
        """
        for each, is_the_programs in self.held[owner]:
            kind = type(each)
            is_hidden = (
                is_native(kind)
                and module_of(kind) not in _STATELESS
                and not issubclass(kind, (*CODE, IOBase, ModuleType))
            )
            try:
                if is_the_programs:
                    renewal.reduce(each)
                if is_hidden and (is_the_programs or self.changes.get(owner)):
                    pickling.dump(each)
            except Unsendable as error:
                if error.is_shared or is_hidden:
                    raise

    def _walk(self, start: Iterable[tuple[int, Owner, bool]]) -> None:
        """Nearest first, so that each holder has the shortest path."""
        waiting = deque(start)
        while waiting:
            number, owner, is_the_programs = waiting.popleft()
            kind = type(holder := self._paired[number])
            if owner[1]:
                self.held[owner].append((holder, is_the_programs))
            elif issubclass(kind, CODE) and module_of(holder) not in self._own:
                owner = module_of(holder), ""
            home = module_of(holder if issubclass(kind, CODE) else kind)
            is_the_programs &= home in self._own or home in ("builtins", "collections", "types")
            waiting += ((found, owner, is_the_programs) for _, found in self._compare(number, owner))

    def _compare(self, number: int, owner: Owner) -> list[tuple[Key, int]]:
        """Notes one holder's changes, and returns the holders in it that it has paired."""
        holder, fresh, found = self._paired[number], self._fresh[number], []
        path, parts = self.paths[id(holder)], self._reader.parts(holder)
        changed = [key for key in fresh if key not in parts]
        for key, value in parts.items():
            if key not in fresh or self._reader.shape(value, inner := list[object]()) != fresh[key][0]:
                changed.append(key)
                continue
            for at, (each, theirs) in enumerate(zip(inner, fresh[key][1], strict=True)):
                if theirs not in self._paired and id(each) not in self.paths:
                    self._paired[theirs], self.paths[id(each)] = each, (*path, (key, at))
                    found.append((key, theirs))
                elif self._paired.get(theirs) is not each:
                    changed.append(key)
        for key in dict.fromkeys(each if isinstance(each, str) else ITEMS for each in changed):
            new = (items_of(holder),) if key == ITEMS else (parts[key],) if key in parts else GONE
            was = {each: fresh[each][0] for each in _keys(fresh, key)}
            whose = (owner[0], key) if owner[0] in self._own and not owner[1] else owner
            self.changes[whose].append(Change(path, key, was, new))
        return found


class Holders:
    """In a process that has imported the modules, and has yet to change them."""

    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._parts: dict[
            Path, dict[Key, object]
        ] = {}  # which also keeps what is replaced from its finalizer

    def find(self, path: Path) -> object:
        if len(path) == 1:
            return sys.modules[path[0]]
        key, at = path[-1]
        self._reader.shape(self._parts_of(path[:-1])[key], inner := list[object]())
        return inner[at]

    def is_as_expected(self, change: Change) -> bool:
        """If not, each import gives that part another value, as it does a process's id or an address."""
        try:
            parts = self._parts_of(change.holder)
        except LookupError:
            return False
        return change.was == {key: self._reader.shape(parts[key], []) for key in _keys(parts, change.key)}

    def _parts_of(self, path: Path) -> dict[Key, object]:
        if path not in self._parts:
            self._parts[path] = self._reader.parts(self.find(path))
        return self._parts[path]


def _keys(parts: Collection[Key], key: str) -> list[Key]:
    return [each for each in parts if not isinstance(each, str)] if key == ITEMS else [key] * (key in parts)
