"""Writers that keep part of their file in memory: a compressor's state, a buffer or an index.

A fork has a copy of that part, so what it wrote would be lost, or would spoil the file. Its writes are
refused. The worker itself may go on using such a writer.
"""

import ctypes
import gc
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from gzip import GzipFile
from io import RawIOBase, TextIOWrapper
from itertools import compress, filterfalse
from typing import Any, NoReturn

from tallyhouse.errors import Invalid
from tallyhouse.worker.inherited import instances, outputs
from tallyhouse.worker.shared_files import refuse

_BaseStream: Any = GzipFile.__base__
_KINDS = {
    _BaseStream.__module__: ["BaseStream"],  # of every compressed file in Python, as of `lz4`
    "tarfile": ["_Stream"],
    "fsspec.spec": ["AbstractBufferedFile"],
    "zstandard": ["ZstdCompressionWriter"],
    "pyarrow": ["CompressedOutputStream", "BufferedOutputStream"],
    "pyarrow.ipc": ["RecordBatchFileWriter", "RecordBatchStreamWriter"],
    "pyarrow.orc": ["ORCWriter"],
    "pyarrow.parquet": ["ParquetWriter"],
}
_WRITES = ("write", "writelines", "write_batch", "write_table")
_COLLECTED = 1 << 14  # among a type's flags
_CONTAINERS = frozenset([dict, list, tuple, set])
_DATA_ITEMS = 1000  # a container with more is taken for data, and is not searched

_refused: dict[int, Any] = {}  # by id. They are kept, so that no finalizer writes a file's end.


def refuse_writes() -> None:
    """In the forker, once."""
    kinds: list[type[Any]] = [
        kind
        for module, names in _KINDS.items()
        for name in names
        if isinstance(kind := getattr(sys.modules.get(module), name, None), type)
    ]
    _refuse_text(tuple(kinds))
    for kind in kinds:
        _refused.update((id(each), each) for each in instances(kind))
    if outputs() and (hidden := {kind for kind in kinds if not kind.__flags__ & _COLLECTED}):
        _refused.update((id(each), each) for each in _uncollected(hidden))
    for kind in set(map(type, _refused.values())):
        for name in filter(partial(hasattr, kind), _WRITES):
            _replace_method(kind, name, _guarded(getattr(kind, name)))
        if kind.__name__ == "ZstdCompressionWriter":
            _replace_method(kind, "flush", _guarded(vars(kind)["flush"]))
    for writer in _refused.values():
        with suppress(AttributeError, ValueError):  # it was never fully opened
            _stop_held_methods(writer)


def _uncollected(kinds: set[type[Any]]) -> Iterator[object]:
    """What the collector does not list can be found only through what holds it."""
    holders: list[Any] = gc.get_objects()
    seen: set[int] = set()
    while some := holders[-_DATA_ITEMS:]:
        del holders[-_DATA_ITEMS:]
        small = [each for each in some if type(each) not in _CONTAINERS or len(each) <= _DATA_ITEMS]
        held = list(filterfalse(gc.is_tracked, gc.get_referents(*small)))
        for container in compress(held, map(_CONTAINERS.__contains__, map(type, held))):
            if id(container) not in seen:
                seen.add(id(container))
                holders.append(container)
        yield from compress(held, map(kinds.__contains__, map(type, held)))


class _Unshared(RawIOBase):
    """In place of a writer."""

    def __init__(self, writer: object) -> None:
        self._writer = writer

    def writable(self) -> bool:
        return True

    def write(self, _: object) -> NoReturn:
        refuse("processes cannot share a compressed file")


def _refuse_text(kinds: tuple[type, ...]) -> None:
    """A text layer's own `write` may be held already, as by a `csv.writer`, so what is beneath it refuses."""
    for text in instances(TextIOWrapper):
        with suppress(ValueError):  # it is closed or detached
            if issubclass(type(text.buffer), kinds) and text.writable():
                unshared: Any = _Unshared(text.buffer)
                TextIOWrapper.__init__(text, unshared, text.encoding, text.errors, write_through=True)


def _stop_held_methods(writer: Any) -> None:
    """A `Pickler`, say, holds `write` itself. A real `close` might write to the file, or delete it."""
    if type(writer).__name__ == "ZstdCompressionWriter":
        with suppress(Invalid):
            writer.close()  # its flush is refused, after which it counts as closed
    elif isinstance(writer, _BaseStream) and not writer.closed and writer.writable():
        refusal = partial(refuse, "processes cannot share a compressed file")
        vars(writer).update(_check_not_closed=refusal, _check_can_write=refusal)


def _guarded(write: Callable[..., Any]) -> Callable[..., Any]:
    def guarded(writer: object, /, *args: object, **options: object) -> Any:
        if id(writer) in _refused:
            refuse(f"processes cannot share a {type(writer).__name__}")
        return write(writer, *args, **options)

    return guarded


def _replace_method(kind: type, name: str, method: object) -> None:
    """A native type may refuse `setattr`, and its objects have no attributes of their own."""
    (members,) = gc.get_referents(vars(kind))
    members[name] = method
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))
