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

WAIT_S = 0.1  # for each of two tries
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
    """Ask the nearest replica. If it may be cut off from some node, ask the others as well."""
    mesh = router.mesh
    links = [link for node in mesh.view.holders(CATALOG) if (link := mesh.links.get((CATALOG, node)))]
    first = mesh.links.get((CATALOG, mesh.config.name)) or mesh.leader(CATALOG)
    count = await _ask(router, first, query)
    if count.whole:
        return [count]
    others = await asyncio.gather(*(_ask(router, link, query) for link in links if link is not first))
    if not count.alone and not any(other.whole or other.counted for other in others):
        return []  # it misses someone, and nobody can say that they are gone
    return [count, *others]


async def _ask(router: Router, link: Link | None, query: CountLive) -> Count:
    return (await router.poll(link, query, Count, WAIT_S) if link else None) or _UNKNOWN
