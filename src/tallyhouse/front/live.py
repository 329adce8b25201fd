"""Gets the live count from whichever catalog replica hears the most gateways."""

import asyncio
from time import monotonic

from tallyhouse.front.router import Router
from tallyhouse.liveness.count import Count
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.link import Link

WAIT_S = 0.1  # for each of two tries; both come out of the promised two seconds


async def count_live(router: Router, query: CountLive) -> Live:
    """Ask the nearest replica. If it may be cut off from some node, ask the others as well."""
    mesh = router.mesh
    links = [link for node in mesh.view.holders(CATALOG) if (link := mesh.links.get((CATALOG, node)))]
    first = mesh.links.get((CATALOG, mesh.config.name)) or mesh.leader(CATALOG)
    best = await _ask(router, first, query)
    if not best[0].whole:
        others = await asyncio.gather(*(_ask(router, link, query) for link in links if link is not first))
        if len(mesh.view.holders(CATALOG)) > 1 and not any(count.gateways for count, _ in others):
            return Live(count=None, age=0.0)  # it misses someone, and nobody can say that they are gone
        best = max([best, *others], key=lambda got: (got[0].live.count is not None, got[0].gateways))
    count, asked = best
    count.live.age += monotonic() - asked
    return count.live


async def _ask(router: Router, link: Link | None, query: CountLive) -> tuple[Count, float]:
    asked = monotonic()
    count = await router.poll(link, query, Count, WAIT_S) if link else None
    return count or Count(Live(count=None, age=0.0)), asked
