"""A worker machine's relay: the real core and server, on the fake network."""

import asyncio

from tallyhouse.relay.server import RelayServer, listen_for_workers
from tallyhouse.worker.dialer import Moved
from tests.sim.system.node import Machine

PORT = 7
LOOK_S = 0.02


class Server(RelayServer):
    def __init__(self, relay):
        super().__init__(relay.profile, listen_for_workers(relay.address))
        self._relay, self._carrier = relay, None

    async def open_link(self, link, protocol):
        async with asyncio.timeout(link.dial.connect_s):
            end, _ = await self._loop.create_connection(lambda: protocol, link.dial.host, link.dial.port)
        end.splits = end.peer.splits = True
        return end

    def _worker_opened(self, number, now):
        """As on a Unix socket, which only its two ends can close."""
        super()._worker_opened(number, now)
        self._direct.add(number)

    def serve_links(self):
        """A worker's visit to a node ends with the link that carried it."""
        links = self.core.links
        for link, why in links.to_close:
            if link is self._carrier:
                end = self._link_sockets[link].transport
                was_left = isinstance(why, Moved) or not end.closed
                self._relay.unlinked("move" if was_left else "reset" if end.broken else "loss")
        if links.active and links.active is not self._carrier:
            for worker in self._relay.workers:
                worker.linked(links.active.node)
        self._carrier = links.active
        super().serve_links()


class Relay(Machine):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.address, self.process, self.server = f"{name}:{PORT}", None, None
        self.profile = {name: node.address for name, node in world.view.nodes.items()}
        self.start()

    @property
    def serving(self):
        return bool(self.server and self.server.node)

    @property
    def workers(self):
        return [w for w in self.world.workers if w.end and w.end.peer.process is self.process]

    def start(self):
        if self.process is None:
            self.process, self.powered = self.new_process(), True
            self.process.call_soon(self._serve)

    def kill(self, resets=True):
        if self.process:
            self.powered = resets
            self.process.kill(resets)
            self.process = self.server = None

    def terminate(self, done):
        process, server = self.process, self.server

        def look():
            if process.alive and server.core.workers.hellos:
                self.world.clock.after(LOOK_S, look)
                return
            if process.alive:
                self.kill()
            done()

        process.feed(server.drain)
        self.world.clock.after(LOOK_S, look)

    def unlinked(self, how):
        for worker in self.workers:
            worker.unlinked(how)

    def _serve(self):
        self.server = Server(self)
        self.server.start()
