"""Finds this process's objects of one kind."""

import gc
from functools import partial
from itertools import chain, compress, starmap
from typing import Any, TypeVar

T = TypeVar("T")


def instances(kind: type[T]) -> list[T]:
    """Those that the collector knows and has not frozen. No proxy is asked for its `__class__`.

    Its three steps all run inside one native call. Another thread that ran meanwhile would fail on a
    tuple that it was still building, since the search holds every object.
    """
    is_of_kind = partial(type.__subclasscheck__, kind)
    heap: list[Any] = []
    fill = map(heap.extend, starmap(gc.get_objects, [()]))
    search = compress(heap, map(is_of_kind, map(type, heap)))
    empty = starmap(heap.clear, [()])
    return list(chain(filter(None, fill), search, filter(None, empty)))
