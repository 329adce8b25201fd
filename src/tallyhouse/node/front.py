"""The front's process: the clients' listener and the HTTP one, over one router."""

import asyncio
from contextlib import closing

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import running
from tallyhouse.config.node import NodeConfig
from tallyhouse.front.api import Front
from tallyhouse.front.server import Clients
from tallyhouse.front.steward import tend
from tallyhouse.model.view import FRONT_PORT, HTTP_PORT, View
from tallyhouse.web.server import Web
from tallyhouse.wire.transport.link import listen


async def main(config: NodeConfig, stop: asyncio.Event) -> None:
    mesh = Mesh(config, "front")
    front = Front(mesh)
    clients, web = Clients(front), Web(front)

    def cut_revoked(view: View) -> None:
        clients.cut_revoked(view)
        web.cut_revoked()

    mesh.on_view, mesh.on_succession = cut_revoked, clients.tell_of_leader
    mesh.on_recoveries = clients.tell_of_recoveries
    mesh.token_use.connected = lambda: clients.token_ids() | web.token_ids()
    http = await web.listen(config.listen(HTTP_PORT))
    server = await listen(config.listen(FRONT_PORT), config.server_tls(), clients)
    with closing(server), closing(http):
        async with running(mesh.run(), clients.run(), tend(front.router), front.router.detours.run()):
            await stop.wait()
