"""Gets the live count from whichever catalog replica misses the fewest workers."""

import asyncio
from time import monotonic

from msgspec.structs import replace

from tallyhouse.front.router import Router
from tallyhouse.liveness.count import Count, best
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.link import Link

WAIT_S = 0.1  # for each of two tries; both come out of the promised two seconds

_UNKNOWN = Count(Live(count=None, age=0.0))


async def count_live(router: Router, query: CountLive) -> Live:
    """Ask the nearest replica. If it may be cut off from some node, ask the others as well."""
    mesh = router.mesh
    links = [link for node in mesh.view.holders(CATALOG) if (link := mesh.links.get((CATALOG, node)))]
    first = mesh.links.get((CATALOG, mesh.config.name)) or mesh.leader(CATALOG)
    began = monotonic()
    count = await _ask(router, first, query)
    if not count.whole:
        others = await asyncio.gather(*(_ask(router, link, query) for link in links if link is not first))
        if len(mesh.view.holders(CATALOG)) > 1 and not any(other.counted for other in others):
            return _UNKNOWN.live  # it misses someone, and nobody can say that they are gone
        count = best([count, *others]) or _UNKNOWN
    return replace(count.live, age=count.live.age + monotonic() - began)


async def _ask(router: Router, link: Link | None, query: CountLive) -> Count:
    return (await router.poll(link, query, Count, WAIT_S) if link else None) or _UNKNOWN
