"""Gets the live count from whichever catalog replica misses the fewest workers."""

import asyncio
from time import monotonic

from msgspec.structs import replace

from tallyhouse.front.router import Router
from tallyhouse.liveness.count import Count, best
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.census import CENSUS_S
from tallyhouse.wire.transport.link import Link

WAIT_S = 0.1  # for an answer that the count can do without,
LONGEST_WAIT_S = 0.5  # and for one that it needs
OLDEST_S = 1.95  # an answer with older news, as after a slow try or a stall here, is asked for again
DISPUTES = 4  # times that the replicas may disagree before the count is unknown

_UNKNOWN = Count(Live(count=None, age=0.0))


async def count_live(router: Router, query: CountLive) -> Live:
    """As a cut heals, each replica may lack a gateway that another hears. Their next censuses settle that."""
    for _ in range(DISPUTES):
        began = monotonic()
        counts = await _gather(router, query)
        count, took_s = best(counts), monotonic() - began
        if count and max(count.live.age, count.unheard_s) + took_s <= OLDEST_S:
            return replace(count.live, age=count.live.age + took_s)
        if all(count.live.count is None for count in counts):
            break
        if not count:
            await asyncio.sleep(CENSUS_S)
    return _UNKNOWN.live


async def _gather(router: Router, query: CountLive) -> list[Count]:
    """Ask the nearest replica. If it may be cut off from some node, ask the others as well.

    A replica that is slow to answer may be frozen, or only far away. So it is awaited past WAIT_S for as long
    as the others' answers give no count.
    """
    mesh = router.mesh
    links = [link for node in mesh.view.holders(CATALOG) if (link := mesh.links.get((CATALOG, node)))]
    first = mesh.links.get((CATALOG, mesh.config.name)) or mesh.leader(CATALOG)
    asked = [_ask(router, first, query)]
    await asyncio.wait(asked, timeout=WAIT_S)
    if not any(count.whole for count in _borne_out(asked)):
        asked += [_ask(router, link, query) for link in links if link is not first]
        await asyncio.wait(asked, timeout=WAIT_S)
    while not best(counts := _borne_out(asked)) and (awaited := [each for each in asked if not each.done()]):
        await asyncio.wait(awaited, return_when=asyncio.FIRST_COMPLETED)
    return counts


def _borne_out(asked: list[asyncio.Task[Count | None]]) -> list[Count]:
    """The answers so far, unless they miss someone and nobody can say that they are gone."""
    count, *others = counts = [(each.done() and each.result()) or _UNKNOWN for each in asked]
    is_sure = count.whole or count.alone or any(other.whole or other.counted for other in others)
    return counts if is_sure else []


def _ask(router: Router, link: Link | None, query: CountLive) -> asyncio.Task[Count | None]:
    """The call outlives its count, so that the router learns to skip a replica that never answers."""
    task = asyncio.create_task(router.poll(link, query, Count, LONGEST_WAIT_S) if link else asyncio.sleep(0))
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return task
