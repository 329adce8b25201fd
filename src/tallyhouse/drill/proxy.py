"""A proxy process: carries one node's connections to the others, delays them, and holds them during a cut.

Nothing is refused or reset while a cut lasts, just as on a real network.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from functools import partial
from time import monotonic

import uvloop
from msgspec.structs import replace

from tallyhouse.config.files import write_toml
from tallyhouse.config.node import SETTINGS_FILE
from tallyhouse.drill.crew import Cut, Heal, Note, Post
from tallyhouse.model.view import FRONT_PORT, REPLICA_PORT, endpoint
from tallyhouse.node.local import LocalCluster

CHUNK_BYTES = 1 << 18
CHUNKS_ON_THE_WAY = 1024  # of one connection, after which its sender waits


def _alias(index: int) -> str:
    """The loopback address at which the node with this index finds all others, on their usual ports."""
    return f"127.2.0.{index + 1}"


def reroute(cluster: LocalCluster) -> dict[str, str]:
    """Point each node at its proxy, and return the real addresses."""
    real = dict(cluster.config(cluster.names[0]).settings.nodes)
    for index, name in enumerate(real):
        nodes = {peer: f"{_alias(index)}:{endpoint(address, 0)[1]}" for peer, address in real.items()}
        settings = replace(cluster.config(name).settings, nodes=nodes | {name: real[name]})
        write_toml(cluster.folder(name) / SETTINGS_FILE, settings)
    return real


async def arrivals(source: asyncio.StreamReader, delay_s: float) -> AsyncGenerator[bytes, None]:
    """What is read, and then its end, each so much later."""
    if not delay_s:
        while data := await source.read(CHUNK_BYTES):
            yield data
        return
    on_the_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(CHUNKS_ON_THE_WAY)

    async def read() -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(CHUNK_BYTES):
                await on_the_way.put((monotonic() + delay_s, data))
        await on_the_way.put((monotonic() + delay_s, b""))

    reading = asyncio.create_task(read())
    try:
        while True:
            due, data = await on_the_way.get()
            await asyncio.sleep(due - monotonic())
            if not data:
                return
            yield data
    finally:
        reading.cancel()


class Proxy:
    def __init__(self, post: Post) -> None:
        self._post, self._nodes = post, post.orders.nodes
        self._source = list(self._nodes)[post.index]
        self._one_way_s = post.orders.scenario.cluster.round_trip_ms / 2000
        self._cuts: dict[str, Cut] = {}
        self._healed = asyncio.Event()

    async def run(self) -> None:
        for target, address in self._nodes.items():
            for offset in FRONT_PORT, REPLICA_PORT:
                where = endpoint(address, offset)
                carry = partial(self._carry, target, where)
                await asyncio.start_server(carry, _alias(self._post.index), where[1], limit=CHUNK_BYTES)
        self._post.tell(Note("done"))
        while True:
            match await asyncio.to_thread(self._post.signals.get):
                case Cut() as cut:
                    self._cuts[cut.node] = cut
                case Heal(node):
                    del self._cuts[node]
                    self._healed.set()

    def _blocked(self, sender: str, receiver: str, port: int | None) -> bool:
        """With no port this is a new connection, whose handshake needs both directions."""
        for cut in self._cuts.values():
            named = cut.ports is None or (cut.node == self._source and (port is None or port in cut.ports))
            if named and (receiver == cut.node or (sender == cut.node and not (cut.one_way and port))):
                return True
        return False

    async def _pass(self, sender: str, receiver: str, port: int | None) -> None:
        while self._cuts and self._blocked(sender, receiver, port):
            self._healed.clear()
            await self._healed.wait()

    async def _carry(
        self,
        target: str,
        where: tuple[str, int],
        near_in: asyncio.StreamReader,
        near_out: asyncio.StreamWriter,
    ) -> None:
        peer = near_out.get_extra_info("peername")
        with contextlib.closing(near_out), contextlib.suppress(OSError):
            await self._pass(self._source, target, None)
            if peer and not near_in.at_eof():
                far_in, far_out = await asyncio.open_connection(*where, limit=CHUNK_BYTES)
                await asyncio.gather(
                    self._pump(near_in, far_out, self._source, target, peer[1]),
                    self._pump(far_in, near_out, target, self._source, peer[1]),
                )

    async def _pump(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, sender: str, receiver: str, port: int
    ) -> None:
        with contextlib.suppress(OSError):
            async with contextlib.aclosing(arrivals(source, self._one_way_s)) as chunks:
                async for data in chunks:
                    await self._pass(sender, receiver, port)
                    if sink.is_closing():
                        break
                    sink.write(data)
                    await sink.drain()
        await self._pass(sender, receiver, port)
        sink.close()


def main(post: Post) -> None:
    uvloop.run(Proxy(post).run())
