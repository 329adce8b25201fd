"""A TCP proxy on the way from each node to each other, put there through node.toml's address table.

A cut holds bytes back in one direction, on old and new connections, as a network that drops packets does.
"""

import asyncio
import json
import sys
import tomllib
from contextlib import ExitStack, closing
from functools import partial
from itertools import permutations

import tomli_w
import uvloop

from tallyhouse.node.ports import free_block
from tests.promises.child import end, obey, spawn

HOST = "127.0.0.1"
REPLICA_PORT = 10


class Network:
    """Make it before the cluster starts."""

    def __init__(self, cluster):
        self._cleanup, routes = ExitStack(), []
        for source, target in permutations(cluster.names, 2):
            path = cluster.folder(source) / "node.toml"
            settings = tomllib.loads(path.read_text())
            block = self._cleanup.enter_context(closing(free_block()))
            port = int(settings["nodes"][target].rpartition(":")[2])
            offsets = 0, 1, 2, REPLICA_PORT
            routes += [(source, target, block.port + offset, port + offset) for offset in offsets]
            settings["nodes"][target] = block.address
            path.write_text(tomli_w.dumps(settings))
        self._process = spawn("network", json.dumps(routes), errors=cluster.dir / "network.stderr")
        self._cleanup.callback(end, self._process)
        assert self._process.stdout.readline()

    def cut(self, ways):
        """From now on, exactly these (from, to) pairs carry nothing."""
        self._process.stdin.write(json.dumps(list(ways)).encode() + b"\n")
        assert self._process.stdout.readline()

    def close(self):
        self._cleanup.close()


async def _pump(reader, writer, is_open):
    try:
        while data := await reader.read(1 << 18):
            await is_open.wait()
            writer.write(data)
            await writer.drain()
    except (OSError, RuntimeError):  # uvloop raises the latter on a closed transport
        pass
    await is_open.wait()
    writer.close()


async def _relay(out, back, port, reader, writer):
    await out.wait()
    try:
        far_reader, far_writer = await asyncio.open_connection(HOST, port)
    except OSError:
        await back.wait()
        writer.close()
        return
    await asyncio.gather(_pump(reader, far_writer, out), _pump(far_reader, writer, back))


async def _serve(routes):
    ways = {(source, target): asyncio.Event() for source, target, _, _ in routes}

    def cut(pairs):
        for way, is_open in ways.items():
            is_open.clear() if list(way) in pairs else is_open.set()
        print(flush=True)

    servers = [
        await asyncio.start_server(partial(_relay, ways[a, b], ways[b, a], far), HOST, near)
        for a, b, near, far in routes
    ]
    cut([])
    loop = asyncio.get_running_loop()
    obey(lambda line: loop.call_soon_threadsafe(cut, json.loads(line)))
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    uvloop.run(_serve(json.loads(sys.argv[1])))
