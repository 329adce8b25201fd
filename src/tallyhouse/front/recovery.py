"""A front's part in a forced recovery: it says what it sees, and passes on the operator's orders."""

import asyncio

from tallyhouse.catalog.commands import OfferView
from tallyhouse.errors import Unavailable
from tallyhouse.front.router import Router
from tallyhouse.front.status import survey
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import Order, Recover, Sighting
from tallyhouse.wire.calls import AbandonGaps, ForceRecover
from tallyhouse.wire.transport.link import Link

SIGHT_S = 1.5  # for a replica to answer
RECOVER_S = 10.0


async def read_sighting(router: Router) -> Sighting:
    mesh = router.mesh
    view, replicas = mesh.view, await survey(router, SIGHT_S)
    seen = [(node, status) for (_, node), status in replicas.items()]
    joining = [group for group, nodes in view.joining.items() if mesh.config.name in nodes]
    unbegun = [group for group in joining if not any(path.exists() for path in mesh.config.files(group))]
    return Sighting(view=view, replicas=seen, obstacles=mesh.obstacles, unbegun=unbegun)


async def pass_orders(router: Router, call: Recover, author: str) -> list[int]:
    async def carry_out(order: Order) -> bool:
        links = router.mesh.links.items()
        replicas = [link for (group, node), link in links if group == order.group and node not in order.gone]
        had_gaps = await asyncio.gather(*(_prepare(link, order, call) for link in replicas))
        if order.force:  # last, as it raises the term that the other calls name
            force = ForceRecover(
                gone=order.gone, term=order.term, least_epoch=call.least_epoch, witnesses=order.witnesses
            )
            force.author = author
            await asyncio.gather(*(link.call(force) for link in replicas))
        return any(had_gaps) or (order.force and bool(replicas))

    try:
        async with asyncio.timeout(RECOVER_S):
            acted = await asyncio.gather(*map(carry_out, call.orders))
    except TimeoutError:
        raise Unavailable("a replica did not answer the order to recover") from None
    return [order.group for order, has_acted in zip(call.orders, acted, strict=True) if has_acted]


async def _prepare(link: Link, order: Order, call: Recover) -> bool:
    """Whether the replica had gaps in its history."""
    if order.group != CATALOG:
        had_gaps: bool = await link.call(AbandonGaps(gone=order.gone, term=order.term), bool)
        return had_gaps
    if call.view:
        await link.call(OfferView(view=call.view))
    return False
