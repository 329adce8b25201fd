"""Holds what a process has loaded against the worker's `description`, so that nothing differs in silence.

Whatever differs is made as the worker has it. If that cannot be done, the handler is refused when its code
names the thing. Otherwise the thing is `left_behind`.
"""

import sys
import threading
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from importlib import import_module
from types import ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation import anatomy, left_behind, pickling, sealed
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.description import SCRIPT, Description, Made, Node, Ref, native_defaults
from tallyhouse.worker.isolation.reach import PLAIN

_MISSING = object()
_FRAMES = 12  # at most, from one object to the next
_REUSED = "__pydantic_validator__", "__pydantic_serializer__"  # a copy defers to one that its class still has


class Path(NamedTuple):
    text: str
    is_named: bool = True  # whether the handler's code has each name in it


class _Unlisted:
    """The new base of a class that the worker does not have."""


class _CannotMake(Exception):
    def __init__(self, node: Node) -> None:
        self.node = node


class Likeness:
    """`find` gives the object at a place. `restored` has the ids of what pickles have made or checked."""

    def __init__(self, description: Description, find: pickling.Find, restored: set[int]) -> None:
        self._restored = restored
        self._nodes, self._roots, modules, self._names, self._lists_subclasses = description
        self._unseen, self._find = dict(modules), find
        self._candidates: dict[int, tuple[Any, Path]] = {}  # by number: what this process has in its place
        self._taken: set[int] = set()
        self._settled: dict[int, Any] = {}
        self._stand_ins = 0
        self._partial: list[int] = []  # made with stand-ins, which an import may make needless
        self._replaced: list[object] = []  # kept, so that no finalizer deletes what the new value names

    def of_roots(self, roots: tuple[object, ...]) -> Any:
        """The handler and the hooks, once they and all modules so far are as in the worker."""
        path = Path("the handler")
        self.mend_modules((self._roots, roots, path))
        self._restored.clear()
        return self._part(self._roots, roots, path)

    @contextmanager
    def importing(self, module: str) -> Iterator[None]:
        """Around a task's import of a module that the worker has. What that did to others' data is copied.

        So the first import's changes are undone, and a reload's stand. Beside other threads, only what
        repeats a list's items is taken for the import's.
        """
        is_alone = threading.active_count() == 1
        settled = self._settled.items() if module in self._unseen else ()
        holders = [each for number, each in settled if not self._nodes[number].is_sealed]
        before = [(each, anatomy.attributes(each), anatomy.items(each)) for each in holders]
        yield
        for holder, attributes, items in before:
            if is_alone or _has_only_repeats(holder, items or []):
                _undo_changes_to_data(holder, attributes, items)
        self.mend_modules()

    def mend_modules(self, *more: tuple[Any, Any, Path]) -> None:
        """Those that have been imported since the last call."""
        names = [name for name in self._unseen if name in sys.modules]
        found = [(self._unseen.pop(name), sys.modules[name], Path(name)) for name in names]
        while found and self._partial:
            self._settled.pop(self._partial.pop(), None)
        self._pair(deque([*found, *more]))
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(min(limit + _FRAMES * len(self._nodes), 2**31 - 1))  # they may be in one chain
        try:
            for each in (*found, *more):
                self._part(*each)
        finally:
            sys.setrecursionlimit(limit)
        for number in list(self._settled):
            if self._nodes[number].subclasses and self._lists_subclasses:
                self._unlist_twins(number)
            if len(self._nodes[number].subclasses) > 1:
                self._order_subclasses(number)

    def _pair(self, named: deque[tuple[Any, Any, Path]]) -> None:
        """Nearest first, and first of all by the names that the handler uses, since those were carried."""
        others = deque[tuple[Any, Any, Path]]()
        while named or others:
            for inner in self._pairs_in(*(named or others).popleft()):
                if type(inner[0]) in (Ref, Made) and inner[1] is not _MISSING:
                    (named if inner[2].is_named else others).append(inner)

    def _pairs_in(self, shape: Any, value: Any, path: Path) -> list[tuple[Any, Any, Path]]:
        if type(shape) is Made:
            return [(*each, path) for each in _arguments(shape, anatomy.recipe_of_value(value)) or ()]
        node = self._nodes[number := shape.number]
        is_taken = number in self._candidates or (id(value) in self._taken and not node.is_sealed)
        if is_taken or node.label != anatomy.label(value) or not self._has_digest(node, value, path):
            return []
        self._candidates[number] = value, path
        self._taken.add(id(value))
        pairs = []
        if node.inside and id(value) in self._restored:
            for ref, held_there in _inside(value, node):
                pairs += self._pin(ref, held_there, path)
        if issubclass(type(value), SimpleNamespace) and type(node.attributes.get("__dict__")) is Ref:
            pairs += self._pin(node.attributes["__dict__"], vars(value), path)
        if node.recipe:
            pairs += [(*each, path) for each in _arguments(node.recipe, anatomy.recipe(value)) or ()]
        held = anatomy.attributes(value) if node.attributes else {}
        for name, each in node.attributes.items():
            pairs.append((each, held.get(name, _MISSING), self._step(path, name, held)))
        if node.items:
            for (key, each), (own_key, own) in zip(node.items, _aligned(node, value), strict=True):
                pairs += [(key, own_key, path), (each, own, self._step(path, key))]
        return pairs

    def _pin(self, ref: Ref, value: object, path: Path) -> list[tuple[Any, Any, Path]]:
        """Pairs them whatever was paired before, since what holds that value cannot be given another."""
        if (before := self._candidates.get(ref.number)) and before[0] is not value:
            self._taken.discard(id(self._candidates.pop(ref.number)[0]))
        pairs = self._pairs_in(ref, value, path)
        if before:
            self._candidates.setdefault(ref.number, before)
        return pairs

    def _has_digest(self, node: Node, value: Any, path: Path) -> bool:
        """Before anything is mended, since native code may have made its own copy of what the value holds."""
        if node.digest is None or (node.is_sealed and node.is_carried and id(value) in self._restored):
            return True
        if node.digest == sealed.UNKNOWN:
            return path.is_named and node.is_reached
        return node.digest == sealed.digest(value if node.is_sealed else native_defaults(value))

    def _step(self, path: Path, key: object, held: dict[str, Any] | None = None) -> Path:
        if type(key) is not str:
            return Path(f"{path.text}[{key if type(key) in PLAIN else '...'}]", path.is_named)
        if key in ("__dict__", "cell_contents"):
            return path
        is_named = key in self._names or key in ("__defaults__", "__kwdefaults__", "__init__", "__call__")
        if path.text == SCRIPT and held is not None:  # of which the handler's pickle has all that it names
            return Path(key, is_named and key in held)
        return Path(f"{path.text}.{key}", path.is_named and is_named)

    def _part(self, shape: Any, own: Any, path: Path) -> Any:
        """What belongs where this process has `own`."""
        try:
            return self._value(shape, own, path)
        except _CannotMake as error:
            if path.is_named and error.node.is_reached:
                raise _refusal(path) from error.__cause__
            self._stand_ins += 1
            return left_behind.stand_in(path.text, self._looks(shape, error.node))

    def _looks(self, shape: Any, lacking: Node) -> left_behind.Looks:
        if type(shape) is Ref:
            return self._nodes[shape.number].looks
        return lacking.looks._replace(classes=lacking.looks.classes[-1:], is_callable=True)

    def _value(self, shape: Any, own: Any, path: Path) -> Any:
        if type(shape) is Ref:
            return self._object(shape.number, path)
        if type(shape) is not Made:
            is_same = type(own) is type(shape) and own == shape and (shape != 0 or repr(own) == repr(shape))
            return own if is_same else shape
        pairs = _arguments(shape, anatomy.recipe_of_value(own))
        resolve = self._part if shape.make is anatomy.new_tuple else self._value
        args = [resolve(new, old, path) for new, old in pairs or [(each, _MISSING) for each in shape.args]]
        if pairs is not None and all(new is old for new, (_, old) in zip(args, pairs, strict=True)):
            return own
        made = shape.make(*args)
        return (
            own if shape.make in (anatomy.new_code, id) and type(own) is type(made) and own == made else made
        )

    def _object(self, number: int, path: Path) -> Any:
        if number not in self._settled:
            node = self._nodes[number]
            own, path = self._candidates.get(number, (_MISSING, path))
            try:
                found = self._sealed(node, own, path) if node.is_sealed else self._shell(node, own, path)
            except (_CannotMake, Invalid):
                raise
            except Exception as error:
                raise _CannotMake(node) from error
            if number not in self._settled:  # or one of its own parts has led back to it
                self._settled[number], stand_ins = found, self._stand_ins
                try:
                    self._fill(node, found, path)
                except Invalid:
                    raise
                except Exception as error:
                    del self._settled[number]
                    node.can_be_made, node.copy = False, None
                    self._replaced.append(self._candidates.pop(number, None))
                    raise _CannotMake(node) from error
                if own is _MISSING and self._stand_ins > stand_ins and not node.is_reached:
                    self._partial.append(number)
        return self._settled[number]

    def _sealed(self, node: Node, own: Any, path: Path) -> Any:
        is_used = path.is_named and node.is_reached
        if own is not _MISSING:
            return own
        if not node.copy or not (is_used or node.copy.packages <= sys.modules.keys()):
            raise _CannotMake(node)  # nothing has found how the worker has set up those packages

        def find(place: Any) -> object:
            return self._object(place.number, path) if type(place) is Ref else self._find(place)

        return pickling.load(node.copy.pickled, find)

    def _shell(self, node: Node, own: Any, path: Path) -> Any:
        if node.module and node.module not in sys.modules:
            if not (path.is_named and node.is_reached):
                raise _CannotMake(node)
            import_module(node.module)
        if not node.recipe:
            return sys.modules[node.module or SCRIPT]
        if own is not _MISSING and node.recipe.make is anatomy.new_class:
            return own
        if own is not _MISSING:
            pairs = _arguments(node.recipe, anatomy.recipe(own))
            if pairs is not None and all(self._value(new, old, path) is old for new, old in pairs):
                return own
        if not node.can_be_made:
            raise _CannotMake(node)
        return self._value(node.recipe, _MISSING, path)

    def _fill(self, node: Node, holder: Any, path: Path) -> None:
        if node.attributes or not node.is_sealed:
            self._fill_attributes(node, holder, path)
        if node.items is None:
            return
        new = [
            (self._value(key, own_key, path), self._part(each, own, self._step(path, key)))
            for (key, each), (own_key, own) in zip(node.items, _aligned(node, holder), strict=True)
        ]
        old = anatomy.items(holder) or []
        if _identities(new, holder) != _identities(old, holder):
            self._replaced.append(old)
            anatomy.set_items(holder, new)

    def _fill_attributes(self, node: Node, holder: Any, path: Path) -> None:
        self._replaced.append(held := anatomy.attributes(holder))
        is_module = issubclass(type(holder), ModuleType)
        for name, shape in node.attributes.items():
            if is_module and name not in held and self._unseen.get(f"{node.module}.{name}") == shape:
                continue  # `from package import module` imports it only if the package lacks it
            own = held.get(name, _MISSING)
            if name in _REUSED and own is not _MISSING:
                anatomy.delete_attribute(holder, name)
                own = _MISSING
            if (new := self._part(shape, own, self._step(path, name, held))) is not own:
                anatomy.set_attribute(holder, name, new)
        if node.has_more:
            return
        for name in held.keys() - node.attributes.keys():
            if type(held[name]) is not ModuleType and name != "__dict__":
                anatomy.delete_attribute(holder, name)
        if is_module or issubclass(type(holder), type):
            _order_attributes(holder, list(node.attributes))

    def _unlist_twins(self, number: int) -> None:
        """A class that a factory makes comes twice: from the import, and from a pickle."""
        base, below = self._settled[number], self._nodes[number].subclasses
        spare = Counter(each.__name__ for each in type.__subclasses__(base))
        spare.subtract(self._nodes[number].subclass_names)
        wanted = {id(self._settled.get(each)) for each in below}
        for each in type.__subclasses__(base):
            name = each.__name__
            if id(each) not in wanted and spare[name] > 0 and name in self._nodes[number].subclass_names:
                spare[name] -= 1
                try:
                    anatomy.set_attribute(each, "__bases__", (_Unlisted,))
                except TypeError as error:
                    raise _refusal(Path(f"{base.__qualname__}.__subclasses__()")) from error

    def _order_subclasses(self, number: int) -> None:
        wanted = [self._settled[each] for each in self._nodes[number].subclasses if each in self._settled]
        if [each for each in type.__subclasses__(self._settled[number]) if each in wanted] != wanted:
            for each in wanted:
                with suppress(TypeError):  # a native class has built it
                    anatomy.set_attribute(each, "__bases__", each.__bases__)  # which puts it last


def _undo_changes_to_data(
    holder: object, attributes: dict[str, Any], items: list[tuple[Any, Any]] | None
) -> None:
    for name, now in anatomy.attributes(holder).items():
        if (old := attributes.get(name, now)) is not now and is_data([old, now]):
            anatomy.set_attribute(holder, name, old)
    if (
        items is not None
        and _identities(items, holder) != _identities(new := anatomy.items(holder) or [], holder)
        and is_data([items, new])
    ):
        anatomy.set_items(holder, items)


def _has_only_repeats(holder: object, items: list[tuple[Any, Any]]) -> bool:
    """Whether it is a list that has since gained a run of the items that it had."""
    if type(holder) is not list or len(holder) <= len(items) or not is_data(now := holder.copy()):
        return False
    old, added = [each for _, each in items], now[len(items) :]
    return now == old + added and any(old[at : at + len(added)] == added for at in range(len(old)))


def _inside(mass: object, node: Node) -> Iterator[tuple[Ref, object]]:
    @cache
    def contents_at(steps: tuple[int, ...]) -> Sequence[object]:
        return anatomy.contents(contents_at(steps[:-1])[steps[-1]] if steps else mass)

    for ref, steps in node.inside:
        with suppress(IndexError):  # another thread changed it while it was packed
            yield ref, contents_at(steps[:-1])[steps[-1]]


def _order_attributes(holder: object, names: list[str]) -> None:
    held = dict(vars(holder))
    wanted = dict.fromkeys(name for name in names if name in held and not name.startswith("__"))
    if [name for name in held if name in wanted] != list(wanted):
        for name in wanted:
            anatomy.delete_attribute(holder, name)
            anatomy.set_attribute(holder, name, held[name])


def _arguments(shape: Made, recipe: anatomy.Recipe | None) -> list[tuple[Any, Any]] | None:
    """Each of the worker's beside this process's, if both make the same call."""
    if recipe and recipe[0] is shape.make and len(recipe[1]) == len(shape.args):
        return list(zip(shape.args, recipe[1], strict=True))
    return None


def _aligned(node: Node, holder: object) -> list[tuple[Any, Any]]:
    """Its item for each of the worker's. Keys that are objects go by their order, which a pickle keeps."""
    items, lacking = anatomy.items(holder) or [], (_MISSING, _MISSING)
    wanted = {key for key, _ in node.items or () if type(key) in PLAIN}
    by_key = {item[0]: item for item in items if type(item[0]) in PLAIN and item[0] in wanted}
    others = (
        item for item in items if node.is_carried and not (type(item[0]) in PLAIN and item[0] in wanted)
    )
    return [
        by_key.get(key, lacking) if type(key) in PLAIN else next(others, lacking)
        for key, _ in node.items or ()
    ]


def _identities(items: list[tuple[Any, Any]], holder: object) -> object:
    if issubclass(type(holder), set):
        return {(type(value), value) for _, value in items}
    return [(issubclass(type(holder), dict) and id(key), id(value)) for key, value in items]


def _refusal(path: Path) -> Invalid:
    return Invalid(
        f"`{path.text}` is not the same in a fresh interpreter as in the worker, and cannot be copied. "
        "Make it in the handler, or in a hook with @worker.on_start(per_process=True). If an import makes "
        "it from a setting, give that setting its value in the environment, before the worker starts"
    )
