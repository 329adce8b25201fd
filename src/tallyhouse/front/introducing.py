"""Takes the view to nodes that do not come for it, as they may know none of the catalog's present nodes."""

import asyncio
import contextlib
from collections.abc import Iterable

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.errors import TallyhouseError
from tallyhouse.formats.numbers import outdated
from tallyhouse.model.view import REPLICA_PORT, WATCHER, View, endpoint
from tallyhouse.wire.mesh import NewView
from tallyhouse.wire.recoveries import Recoveries
from tallyhouse.wire.transport.link import Greeting, Handler, dial


class Introducer:
    def __init__(self, mesh: Mesh) -> None:
        self._config, self._recoveries = mesh.config, mesh.recoveries
        self._calls: dict[str, asyncio.Task[None]] = {}  # by node. A dial ends by itself.

    def tell(self, view: View, nodes: Iterable[str]) -> None:
        self._calls = {node: task for node, task in self._calls.items() if not task.done()}
        for node in nodes:
            if node not in self._calls:
                self._calls[node] = asyncio.create_task(self._tell(view, node))

    async def _tell(self, view: View, node: str) -> None:
        config, is_on_trial = self._config, not self._config.requires_checksum
        greeting = Greeting(token=config.node_token, role="front", node=config.name, to=node, group=WATCHER)
        for address in config.addresses_of(node, view):
            with contextlib.suppress(TallyhouseError):
                where = endpoint(address, REPLICA_PORT)
                link = await dial(where, config.client_tls(), greeting, Handler(), WATCHER)
                if not outdated(node, link.peer, view.formats):  # or it would save only a part
                    link.send(Recoveries(self._recoveries.all))
                    link.send(NewView(view, is_on_trial))
                link.close()
