"""Keeps a view on what it is a view of. Pickle would give each data of its own."""

import gc
import sys
from array import array
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Container
from functools import partial
from operator import getitem, methodcaller
from types import BuiltinMethodType, MappingProxyType
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

_Recipe = tuple[Callable[..., Any], tuple[Any, ...]]
_MEMORY = np.ndarray, memoryview, bytearray, array
_OF_DICTS = {
    type(getattr(kind(), name)()): getattr(kind, name)
    for kind in (dict, OrderedDict)
    for name in ("keys", "values", "items")
}


class Memory(NamedTuple):
    """The place of an array that several objects show. It is sent once, apart from them all."""

    number: int


def shared_among(objects: Collection[Any]) -> list[object]:
    owners = [_owner(each) for each in objects if issubclass(type(each), _MEMORY)]
    if torch := sys.modules.get("torch"):
        tensors = (each for each in objects if type(each) in (torch.Tensor, torch.nn.Parameter))
        owners += [
            each.untyped_storage() for each in tensors if each.layout is torch.strided and not each.is_meta
        ]
    counts = Counter(map(id, owners))
    return list({id(each): each for each in owners if counts[id(each)] > 1 and each is not None}.values())


def of_container(value: Any) -> _Recipe | None:
    kind = type(value)
    if kind is MappingProxyType:
        return _new_proxy, (gc.get_referents(value)[0],)
    if type(kind) is type and kind in _OF_DICTS:
        return _OF_DICTS[kind], (gc.get_referents(value)[0],)
    if kind is BuiltinMethodType and issubclass(type(value.__self__), dict | list | set):
        return getattr, (value.__self__, value.__name__)
    return None


def of_memory(value: Any, placed: Container[int]) -> _Recipe | None:
    """If what owns its memory has a place."""
    if getattr(type(value), "__module__", None) == "torch.storage":
        return _of_storage(value, placed)
    if not issubclass(type(value), np.ndarray | memoryview):
        return None
    owner = _owner(value)
    if owner is None or owner is value or id(owner) not in placed or not value.nbytes:
        loses_flag = type(value) is np.ndarray and not (value.flags.writeable or value.flags.forc)
        return (_read_only, (value.copy(),)) if loses_flag else None
    if type(value) is np.ma.MaskedArray:
        options = {"fill_value": value.fill_value, "hard_mask": value.hardmask}
        return partial(np.ma.MaskedArray, **options), (value.data, value.mask)
    seen = np.asarray(value)
    if _flat(owner).dtype.hasobject and seen.dtype != owner.dtype:
        return (getitem, (owner, field)) if (field := _field_shown(owner, seen)) else None
    start = seen.ctypes.data - _flat(owner).ctypes.data
    layout = owner, start, seen.shape, seen.strides, seen.dtype, seen.flags.writeable
    if type(value) is memoryview:
        return _new_memoryview, layout
    kind: Any = type(value)
    return (_new_array, (kind, *layout)) if kind.__reduce__ is np.ndarray.__reduce__ else None


def _of_storage(storage: Any, placed: Container[int]) -> _Recipe | None:
    """PyTorch pickles a tensor as a view of a typed storage, which it makes anew each time."""
    torch = sys.modules["torch"]
    if type(storage) is torch.UntypedStorage:  # whose own pickle cannot be loaded
        whole = torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)
        return methodcaller("untyped_storage"), (whole,)
    if type(storage) is torch.TypedStorage and id(storage._untyped_storage) in placed:
        return _new_storage, (type(storage), storage._untyped_storage, storage.dtype)
    return None


def _new_storage(kind: Any, untyped: object, dtype: object) -> object:
    return kind(wrap_storage=untyped, dtype=dtype, _internal=True)


def _owner(value: Any) -> Any:
    """The last in the chain of its bases that is one block."""
    owner = None
    while value is not None:
        kind = type(value)
        if kind in (bytearray, array) or (kind is np.ndarray and value.flags.forc):
            owner = value
        if kind is memoryview:
            value = next(iter(gc.get_referents(*gc.get_referents(value))), None)  # `obj`, unless released
        else:
            value = value.base if issubclass(kind, np.ndarray) or kind.__name__ == "DummyArray" else None
    return owner


def _field_shown(records: Any, view: Any) -> str | None:
    fields = records.dtype.names or ()
    return next(
        (each for each in fields if records[each].__array_interface__ == view.__array_interface__), None
    )


def _flat(owner: Any) -> Any:
    return owner.ravel("K") if type(owner) is np.ndarray else np.frombuffer(owner, "u1")


def _new_array(
    kind: type, owner: Any, start: int, shape: Any, strides: Any, dtype: Any, writeable: bool
) -> Any:
    made: Any
    flat = _flat(owner)
    if flat.dtype.hasobject:  # which is no buffer
        made = as_strided(flat[start // flat.itemsize :], shape, strides).view(kind)
    else:
        made = np.ndarray(shape, dtype, flat.view("u1"), start, strides).view(kind)
    return made if writeable else _read_only(made)


def _read_only(made: Any) -> object:
    made.flags.writeable = False
    return made


def _new_proxy(mapping: Any) -> object:
    return MappingProxyType(mapping)


def _new_memoryview(*layout: Any) -> memoryview:
    return memoryview(_new_array(np.ndarray, *layout))
