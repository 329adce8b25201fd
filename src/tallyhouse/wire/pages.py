"""Fetches a large round's values. rounds/replicated/pages.py says what pages hold."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

READ_AT_ONCE = 4  # twice as quick as one, and still leaves a replica's other readers their turns


async def read_all(read: Callable[[int], Awaitable[bytes]]) -> AsyncIterator[bytes]:
    """A sealed round's pages from 1, in order."""
    pages = range(1, int.from_bytes(await read(0)) + 1)
    for start in range(0, len(pages), READ_AT_ONCE):
        for body in await asyncio.gather(*map(read, pages[start : start + READ_AT_ONCE])):
            yield body
