"""Keeps needs from making a message large. One with many long tags has 100 KB, and there may be thousands.

So a list of needs, or of their supplies, goes in pages, and one that is in every update is a list of ids.
"""

import hashlib
from collections.abc import Iterable
from functools import lru_cache
from typing import TypeVar

from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.model.job import Need

PAGE_BYTES = limits.MIB

Item = TypeVar("Item")


@lru_cache(4096)
def id_of(need: Need) -> int:
    return int.from_bytes(hashlib.blake2b(encode(need), digest_size=8).digest())


@lru_cache(4096)
def size_of(need: Need) -> int:
    return len(encode(need))


def page_of(items: Iterable[Item]) -> list[Item]:
    """The first so many that fill a page."""
    page, size = [], 0
    for item in items:
        page.append(item)
        if (size := size + len(encode(item))) >= PAGE_BYTES:
            break
    return page
