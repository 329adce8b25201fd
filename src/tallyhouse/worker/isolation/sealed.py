"""Compares and copies what a description does not look into: a library's object, or a mass of data."""

import pickle
from collections.abc import Callable, Mapping
from contextlib import suppress
from types import BuiltinFunctionType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from xxhash import xxh3_128

from tallyhouse.worker.isolation.anatomy import label
from tallyhouse.worker.isolation.pickling import Pickled, Pickler
from tallyhouse.worker.isolation.reach import PLAIN, home_of, is_library
from tallyhouse.worker.isolation.renewal import Unsendable

UNKNOWN = b""  # in place of the digest of what is too large
_CODE = type, FunctionType, ModuleType
_COPY_BYTES = 1 << 20
_DIGEST_BYTES = 1 << 26


class Copy(NamedTuple):
    pickled: Pickled
    packages: set[str]  # that loading it would import


class _TooLarge(Unsendable):
    pass


class _Bounded(Pickler):
    """It gives up early, since the handler may have no use for the value."""

    def __init__(self, places: Mapping[int, object], most_bytes: int, object_bytes: int) -> None:
        super().__init__(places)
        self._left, self._object_bytes = most_bytes, object_bytes

    def persistent_id(self, value: Any) -> object:
        size = len(value) if type(value) in (str, bytes, bytearray) else 0
        self._left -= self._object_bytes + (
            value.raw().nbytes if type(value) is pickle.PickleBuffer else size
        )
        if self._left < 0:
            raise _TooLarge("too much")
        return super().persistent_id(value)


def copy(value: object, places: Mapping[int, object], refer: Callable[[Any], object]) -> Copy | None:
    """If it is small. `refer` gives the place of a part that is described, and so is not to be copied."""
    packages = set()

    class Copier(_Bounded):
        def persistent_id(self, part: Any) -> object:
            if place := super().persistent_id(part) or (part is not value and refer(part)):
                return place
            if issubclass(type(part), (*_CODE, BuiltinFunctionType)):
                packages.add(home_of(part))
            elif type(getattr(type(part), "__del__", None)) is FunctionType:
                raise Unsendable("an object whose copy might delete what the original uses")
            return None

    with suppress(Unsendable):
        return Copy(Copier(places, _COPY_BYTES, 16).pickled(value), set(filter(is_library, packages)))
    return None


def digest(value: object) -> bytes | None:
    """The same for equal values in two interpreters, as a rule. None if pickle cannot read it."""
    texts: dict[object, object] = {}

    class Digester(_Bounded):
        def persistent_id(self, part: Any) -> object:
            place, kind = super().persistent_id(part), type(part)
            if issubclass(kind, _CODE):
                return repr(label(part))
            if kind in (set, frozenset) and {*map(type, part)} <= {*PLAIN}:
                return repr(sorted(map(repr, part)))
            return texts.setdefault(part, part) if kind is str else place

    with suppress(Exception):  # it is more than JSON would hold
        return _digest_of_data(value)
    try:
        pickled = Digester({}, _DIGEST_BYTES, 256).pickled(value)
    except Unsendable as error:
        return UNKNOWN if isinstance(error, _TooLarge) else None
    return b"".join(xxh3_128(each).digest() for each in (pickled.data, *pickled.buffers))


def _digest_of_data(value: object) -> bytes:
    """At native speed, so it needs no bound."""

    class OfData(pickle.Pickler):
        def reducer_override(self, part: object) -> Any:
            raise TypeError

    found = xxh3_128()
    pickler = OfData(SimpleNamespace(write=found.update), 3)  # in which a set is not built in
    pickler.fast = True  # so that it does not matter which equal strings are one object
    pickler.dump(value)
    return found.digest()
