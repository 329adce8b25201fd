"""Stands in a process for what the worker has and could not send, so that it is neither absent nor stale."""

import sys
from contextlib import suppress
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation.anatomy import name_of

_OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or"
_USES = (
    "repr str bytes format bool int float complex index round trunc floor ceil neg pos abs invert fspath "
    "eq ne lt le gt ge hash len iter next reversed contains getitem setitem delitem setattr delattr "
    "enter exit aenter aexit aiter anext await instancecheck subclasscheck"
)

_UNNAMED = {name_of(each): each for each in (FunctionType, ModuleType, BuiltinFunctionType)}  # in `builtins`

touched: list[Invalid] = []  # since the last task. It fails even if the handler has caught the error.


class Looks(NamedTuple):
    """Enough for a search among variables to pass over it, if it would pass over the original."""

    classes: list[tuple[str, str]]
    is_callable: bool
    names: frozenset[str] | None  # of its class's attributes, unless it may have any
    own_names: tuple[str, ...] = ()


class Onlooker:
    """In the worker."""

    def __init__(self) -> None:
        self._of_classes: dict[int, Looks] = {}

    def looks_of(self, value: Any) -> Looks:
        if id(kind := type(value)) not in self._of_classes:
            names = frozenset(_names_in(kind))
            self._of_classes[id(kind)] = Looks(
                list(map(name_of, kind.__mro__)),
                "__call__" in names,
                None if "__getattr__" in names else names,
            )
        looks = self._of_classes[id(kind)]
        with suppress(Exception):  # it has no attributes of its own
            own = _names_in(value) if issubclass(kind, type) else object.__getattribute__(value, "__dict__")
            return looks._replace(own_names=tuple(each for each in list(own) if type(each) is str))
        return looks


def _names_in(kind: type) -> list[str]:
    return [name for base in kind.__mro__ for name in list(vars(base))]


def stand_in(path: str, looks: Looks) -> object:
    def fail(*_: object, **__: object) -> NoReturn:
        error = Invalid(
            f"`{path}` was not copied to the isolated handler's process. Name it in the handler's code, or "
            "make it in a hook with @worker.on_start(per_process=True)"
        )
        touched[:] = [error]
        raise error

    def look_up(_: object, name: str) -> object:
        if name == "__class__":  # for `isinstance`
            found = (getattr(sys.modules.get(module), kind, None) for module, kind in looks.classes)
            return _UNNAMED.get(looks.classes[0]) or next(
                each for each in found if issubclass(type(each), type)
            )
        if looks.names is None or name in looks.names or {name, "__getattr__"} & {*looks.own_names}:
            fail()
        raise AttributeError(name)

    uses = _USES.split() + [side + each for each in _OPERATORS.split() for side in ("", "r")]
    methods = {f"__{each}__": fail for each in uses + ["call"] * looks.is_callable}
    return type("LeftBehind", (), {**methods, "__getattribute__": look_up})()
