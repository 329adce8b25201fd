"""Sets the slots that gateways count beside the seats that wait in shards, by handler and tags."""

import asyncio
from collections.abc import Iterable

from tallyhouse.front.live import count_live
from tallyhouse.front.router import Router
from tallyhouse.model.teams import Viewer, sees_job
from tallyhouse.wire.api import Capacity, CountLive, Live, ReadCapacity
from tallyhouse.wire.calls import ReadWaiting, Waiting

WAIT_S = 0.25
POOLS = 50  # that a status lists

Pool = tuple[str, tuple[str, ...]]  # a handler, and tags


async def read_capacity(router: Router, call: ReadCapacity, viewer: Viewer) -> Capacity:
    live, waiting = await asyncio.gather(
        count_live(router, CountLive(group_by=call.tags, viewer=viewer)), read_waiting(router, viewer)
    )
    return capacity_of(call.handler, call.tags, live, waiting)


async def read_waiting(router: Router, viewer: Viewer) -> list[Waiting] | None:
    """From every shard's leader. None if one does not answer, since a part would read as too little."""
    view = router.mesh.view
    links = [router.mesh.leader(shard) for shard in range(1, len(view.groups)) if shard not in view.founding]
    polls = (router.poll(link, ReadWaiting(), list[Waiting], WAIT_S) for link in links if link)
    replies = [reply for reply in await asyncio.gather(*polls) if reply is not None]
    if len(replies) < len(links):
        return None
    return [each for reply in replies for each in reply if sees_job(viewer, each.team)]


def needed_tags(waiting: list[Waiting] | None) -> tuple[str, ...]:
    return tuple({tag for _, tags in _most_needed(waiting or []) for tag in tags})


def list_pools(live: Live, waiting: list[Waiting] | None) -> list[Capacity]:
    """Each handler as a whole, and with each set of tags that a job needs. `live` has `needed_tags`."""
    served = sorted({handler for group in live.groups for handler in group.handlers})
    pools = dict.fromkeys([*_most_needed(waiting or []), *((handler, ()) for handler in served)])
    return [capacity_of(handler, tags, live, waiting) for handler, tags in sorted(list(pools)[:POOLS])]


def capacity_of(
    handler: str | None, tags: tuple[str, ...], live: Live, waiting: list[Waiting] | None
) -> Capacity:
    def fits(handlers: Iterable[str], other_tags: Iterable[str]) -> bool:
        return (handler is None or handler in handlers) and all(tag in other_tags for tag in tags)

    capacity = Capacity(handler=handler, tags=tags)
    if live.count is not None:
        groups = [group for group in live.groups if fits(group.handlers, group.tags)]
        capacity.workers = sum(group.workers for group in groups)
        capacity.slots = sum(group.slots for group in groups)
        capacity.free = sum(group.free for group in groups)
    if waiting is not None:
        waits = [each for each in waiting if fits([each.handler], each.tags)]
        capacity.waiting = sum(each.seats for each in waits)
        capacity.longest_wait = round(max((each.longest for each in waits), default=0.0), 3)
    return capacity


def _most_needed(waiting: list[Waiting]) -> list[Pool]:
    ranked = sorted(waiting, key=lambda each: (-each.seats, each.handler, each.tags))
    pools = dict.fromkeys((each.handler, tags) for each in ranked for tags in ((), each.tags))
    return list(pools)[:POOLS]
