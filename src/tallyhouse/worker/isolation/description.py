"""What the worker's program is: its script, its modules, and all the code and data that they hold.

Pickles and imports each get some things wrong, and no list of those is complete. So a process holds what it
has loaded against this description (see `likeness`). Each object has a number, so sharing is described too.
"""

import functools
import gc
import marshal
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tallyhouse.worker.isolation import anatomy, sealed
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.changes import has_address
from tallyhouse.worker.isolation.left_behind import Looks, Onlooker
from tallyhouse.worker.isolation.pickling import CACHED, IMMUTABLE, is_found_by_name, is_imported, module_of
from tallyhouse.worker.isolation.reach import PLAIN, Reach, is_library
from tallyhouse.worker.isolation.renewal import HANDLES

SCRIPT = "__main__"
_MANY = 5000  # parts, past which data is compared by its digest
_DEEP = 50
_FEW = 3  # large objects of one class are looked into. Any more are the nodes of a mass of data.
_LONG = 1 << 16  # characters
# Python's classes whose objects are no more than their attributes.
_PLAIN_MODULES = {"abc", "collections", "collections.abc", "enum"}
_PLAIN_CLASSES = {
    *(("argparse", "Namespace"), ("argparse", "_AttributeHolder"), ("dataclasses", "Field")),
    *(
        ("functools", "partialmethod"),
        ("functools", "singledispatchmethod"),
        ("functools", "cached_property"),
    ),
    *(("typing", "Generic"), ("typing", "Protocol")),
}
_WITH_ATTRIBUTES = np.ndarray, BaseException, frozenset, Counter, defaultdict  # that pickle may drop
_PICKLING = {"__getstate__", "__setstate__", "__reduce__", "__reduce_ex__"}
_OF_MODELS = {
    f"__pydantic_{each}__"
    for each in ("fields", "core_schema", "validator", "serializer", "private_attributes")
}


class Ref(NamedTuple):
    number: int


class Made(NamedTuple):
    """What a call returns. A shape is this, a `Ref` or a plain value, and so is each of the arguments."""

    make: Callable[..., Any]
    args: tuple[Any, ...]


@dataclass(slots=True)
class Node:
    """One object. It is a module that is imported, or has a recipe, or is sealed."""

    label: object
    looks: Looks
    is_reached: bool  # by the handler, as far as its code shows
    is_carried: bool  # by one of the parcel's pickles
    module: str | None = None  # that it is, or that defines it if it is a class
    recipe: Made | None = None
    can_be_made: bool = True
    is_sealed: bool = False
    digest: bytes | None = None
    copy: sealed.Copy | None = None
    attributes: dict[str, Any] = field(default_factory=dict)
    has_more: bool = False  # attributes, which are a library's business
    items: list[tuple[Any, Any]] | None = None
    inside: list[tuple[Ref, tuple[int, ...]]] = field(default_factory=list)  # by `anatomy.contents`
    subclasses: list[int] = field(default_factory=list)
    subclass_names: list[str] = field(default_factory=list)  # of those that are not described too


class Description(NamedTuple):
    nodes: list[Node]
    roots: Any  # the shape of the handler and the hooks
    modules: dict[str, Ref]  # in the order of their imports, and then the script
    names: set[str]  # that the handler's code uses
    lists_subclasses: bool


class Describer:
    """In the worker. What has one of the `places` is a library's, or is sent apart."""

    def __init__(
        self, reach: Reach, own: Mapping[str, ModuleType], places: Mapping[int, object], carried: set[int]
    ) -> None:
        self._reach, self._carried = reach, carried
        self._own = {**own, SCRIPT: sys.modules[SCRIPT]}
        self._names = {id(module): name for name, module in self._own.items()}
        of_sys = {id(each): ("sys", name) for name, each in vars(sys).items() if type(each) in (dict, list)}
        self._places = {**of_sys, **places}
        modules = (*sys.modules.copy().values(), *reach.objects.values())
        self._spaces = {id(vars(each)): each for each in modules if type(each) is ModuleType}
        self._spaces |= {id(object.__getattribute__(each, "__dict__")): each for each in self._own.values()}
        self._onlooker = Onlooker()
        self._nodes: list[Node] = []
        self._objects: list[Any] = []
        self._refs: dict[int, Ref] = {}
        self._small: dict[int, object] = {}
        self._large = Counter[int]()  # by class
        self._of_large: set[int] = set()  # their dicts of attributes
        self._waiting = deque[int]()

    def describe(self, roots: tuple[object, ...]) -> Description:
        shape = self._shape(roots)
        for name in {SCRIPT, *self._reach.modules} & self._own.keys():
            self._shape(self._own[name])
        while self._waiting:
            number = self._waiting.popleft()
            try:
                self._fill(node := self._nodes[number], self._objects[number])
            except Exception:  # it passes for what it is not, or another thread has changed it
                facts = node.label, node.looks, node.is_reached, node.is_carried
                self._nodes[number] = Node(*facts, is_sealed=True, digest=sealed.UNKNOWN)
        for node, each in zip(self._nodes, self._objects, strict=True):
            if node.recipe and issubclass(type(each), type):
                node.subclass_names = [one.__name__ for one in type.__subclasses__(each)]
                below = map(id, type.__subclasses__(each))
                node.subclasses = [self._refs[one].number for one in below if one in self._refs]
        modules = {name: self._refs[id(each)] for name, each in self._own.items() if id(each) in self._refs}
        return Description(self._nodes, shape, modules, self._reach.names, self._reach.lists_subclasses)

    def _shape(self, value: Any) -> Any:
        kind = type(value)
        if kind is int and value > 1 << 32 and value in self._reach.objects:
            return Made(id, (self._ref(self._reach.objects[value]),))
        if kind in PLAIN and value == value and not (kind in (str, bytes) and len(value) > _LONG):
            return value
        if kind is CodeType:
            return Made(anatomy.new_code, (marshal.dumps(value),))
        if id(value) in self._spaces:
            return Made(vars, (self._ref(self._spaces[id(value)]),))
        if (recipe := anatomy.recipe_of_value(value)) and (kind is not tuple or self._is_small(value, tuple)):
            return self._made(recipe)
        return self._ref(value)

    def _made(self, recipe: anatomy.Recipe) -> Made:
        return Made(recipe[0], tuple(map(self._shape, recipe[1])))

    def _ref(self, value: Any) -> Ref:
        if (key := id(value)) not in self._refs:
            looks = self._onlooker.looks_of(value)
            node = Node(anatomy.label(value), looks, key in self._reach.objects, key in self._carried)
            node.is_sealed = not self._is_open(value)
            self._refs[key] = Ref(number := len(self._nodes))
            self._nodes.append(node)
            self._objects.append(value)
            # Sealed ones come last, so that their copies can refer to the others.
            self._waiting.append(number) if node.is_sealed else self._waiting.appendleft(number)
        return self._refs[key]

    def _fill(self, node: Node, value: Any) -> None:
        kind = type(value)
        if node.is_sealed:
            node.copy = sealed.copy(value, self._places, self._refer)
            is_known = id(value) in self._places or module_of(kind).startswith("typing")
            is_costly = node.is_carried and not node.copy
            node.digest = None if is_known else sealed.UNKNOWN if is_costly else sealed.digest(value)
            if node.is_carried and self._is_plain(kind):
                node.inside = list(self._described_inside(value))
            if not (self._is_ours(kind) and issubclass(kind, _WITH_ATTRIBUTES)):
                return
        elif id(value) in self._names:
            node.module = self._names[id(value)]
        else:
            node.recipe, node.can_be_made = self._made(anatomy.recipe(value)), not hasattr(kind, "__del__")
        attributes = anatomy.attributes(value)
        if issubclass(kind, type):
            node.module = module_of(value) if is_imported(module_of(value)) else None
            self._shape(self._own.get(module_of(value)))
            if any(self._is_a_librarys(each) for each in (*value.__mro__, *kind.__mro__)):
                node.can_be_made, node.has_more = False, True
                node.digest = sealed.digest(native_defaults(value))
                attributes = {key: each for key, each in attributes.items() if self._is_written(key, each)}
        node.attributes = {name: self._shape(each) for name, each in attributes.items() if type(name) is str}
        if not node.is_sealed and (items := anatomy.items(value)) is not None:
            node.items = [(self._shape(key), self._shape(each)) for key, each in items]

    def _described_inside(self, mass: object) -> Iterator[tuple[Ref, tuple[int, ...]]]:
        """Such as one row of a large table that a variable also holds."""
        waiting, seen = deque[tuple[object, tuple[int, ...]]]([(mass, ())]), {id(mass)}
        while waiting:
            holder, steps = waiting.popleft()
            for at, each in enumerate(anatomy.contents(holder)):
                if type(each) not in PLAIN and id(each) not in seen:
                    seen.add(id(each))
                    if id(each) in self._refs:
                        yield self._refs[id(each)], (*steps, at)
                    elif len(steps) < _DEEP and gc.is_tracked(each):
                        waiting.append((each, (*steps, at)))

    def _refer(self, part: Any) -> Ref | None:
        if id(part) in self._refs:
            ref = self._refs[id(part)]
            return None if self._nodes[ref.number].is_sealed else ref
        is_code = issubclass(type(part), (type, FunctionType, ModuleType, CACHED))
        return self._ref(part) if is_code and self._is_open(part) else None

    def _is_open(self, value: Any) -> bool:
        kind = type(value)
        if id(value) in self._names:
            return True
        if issubclass(kind, type):
            return self._is_ours(value)
        if kind is FunctionType and id(self._spaces.get(id(value.__globals__))) in self._names:
            return True
        if id(value) in self._places and not self._is_ours(kind):
            return False
        if kind is FunctionType or kind is CACHED:
            return hasattr(value, "__qualname__") and (
                module_of(value) in self._own or not is_found_by_name(value)
            )
        if kind is ModuleType:
            return hasattr(value, "__name__") and sys.modules.get(value.__name__) is not value
        if kind in anatomy.SCALARS:
            return False
        if kind is CellType or kind is functools.partial or id(value) in self._of_large:
            return True
        if issubclass(kind, set) and not {*map(type, set.__iter__(value))} <= {*PLAIN}:
            return False  # nothing says which of its members stands for which
        is_cheap = self._is_plain(kind) and (self._is_small(value, object) or self._holds_masses(value))
        return is_cheap and not self._leaves_out_a_handle(value)

    def _holds_masses(self, value: object) -> bool:
        """Whether it is an object such as a model, of which only some attributes are large."""
        space = anatomy.attributes(value).get("__dict__", ())
        self._large[kind := id(type(value))] += 1
        if anatomy.base_of(type(value)) is not object or len(space) > _DEEP or self._large[kind] > _FEW:
            return False
        self._of_large.add(id(space))
        return True

    def _is_ours(self, kind: type) -> bool:
        module = module_of(kind)
        is_native = bool(kind.__flags__ & IMMUTABLE)
        is_homeless = not is_imported(module.partition(".")[0]) or (
            not is_library(module) and "<locals>" not in kind.__qualname__ and not is_found_by_name(kind)
        )
        return not is_native and (module in self._own or is_homeless)

    def _is_a_librarys(self, kind: type) -> bool:
        return (is_library(module_of(kind)) and not self._is_ours(kind)) or "ctypes" in module_of(kind)

    def _is_plain(self, kind: type) -> bool:
        return all(
            each in anatomy.BASES
            or module_of(each) in _PLAIN_MODULES
            or anatomy.name_of(each) in _PLAIN_CLASSES
            or self._is_ours(each)
            for each in kind.__mro__
        )

    def _is_written(self, name: str, value: object) -> bool:
        """Whether the program gave it to a class that a library has built, as far as that shows."""
        if type(value) is FunctionType or (type(value) is not tuple and anatomy.recipe_of_value(value)):
            return True
        is_managed = hasattr(type(value), "__get__") and self._is_a_librarys(type(value))
        return name in _OF_MODELS or not (name.startswith("_") or is_managed)

    def _is_small(self, value: object, through: type) -> bool:
        seen: dict[int, object] = {}
        level, count = [value], 0
        for _ in range(_DEEP):
            kinds = {id(type(each)): type(each) for each in level}
            plain = {key for key, kind in kinds.items() if issubclass(kind, through) and self._is_plain(kind)}
            new = {
                id(each): each
                for each in level
                if id(type(each)) in plain and id(each) not in seen and id(each) not in self._small
            }
            if not new:
                self._small |= seen if through is object else {}
                return True
            seen |= new
            if (count := count + len(level := gc.get_referents(*new.values()))) > _MANY:
                break
        return False

    def _leaves_out_a_handle(self, value: object) -> bool:
        """Whether its class says how to copy it, and has a reason. Any other is made whole again."""
        if all(_PICKLING.isdisjoint(vars(each)) for each in type(value).__mro__ if self._is_ours(each)):
            return False
        held = anatomy.attributes(value)
        held |= held.pop("__dict__", {})
        has_number = any(str(name).lstrip("_") in {*HANDLES, "pid"} for name in held)
        copy = sealed.copy(held, self._places, _is_no_handle)
        return has_number or has_address([*held.values()]) or not copy


def _is_no_handle(part: object) -> bool:
    return issubclass(type(part), type | FunctionType) or type(part) is np.ndarray or is_data(part)


def native_defaults(kind: type) -> object:
    """Those of a msgspec class, which nothing can set again."""
    found = getattr(kind, "__struct_defaults__", ())
    return [each for each in found if type(each) in PLAIN]
