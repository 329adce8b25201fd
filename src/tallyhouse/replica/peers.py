"""Asks a shard's other replicas about its history."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from tallyhouse.errors import TallyhouseError
from tallyhouse.wire.history import HistoryCall, HistoryReply
from tallyhouse.wire.link import Link

PEER_PATIENCE_S = 1.0
HEDGE_S = 0.05


async def ask_in_turn(links: list[Link], call: HistoryCall) -> AsyncIterator[HistoryReply]:
    """Their replies, asking from the end of the list. A slow peer is not waited for alone."""
    asking: list[asyncio.Task[HistoryReply | None]] = []
    try:
        while links or asking:
            if links:
                asking.append(asyncio.create_task(_ask(links.pop(), call)))
            await asyncio.wait(
                asking, timeout=HEDGE_S if links else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in [task for task in asking if task.done()]:
                asking.remove(task)
                if reply := task.result():
                    yield reply
    finally:
        for task in asking:
            task.cancel()


async def _ask(link: Link, call: HistoryCall) -> HistoryReply | None:
    with contextlib.suppress(TallyhouseError, TimeoutError):
        reply: HistoryReply = await asyncio.wait_for(link.call(call, HistoryReply), PEER_PATIENCE_S)
        return reply
    return None
