"""Loopback proxies between nodes, relays and the rest. A cut holds bytes back and resets nothing."""

import asyncio
import json
import sys
from contextlib import suppress


async def pump(reader, writer, is_open):
    with suppress(OSError, RuntimeError):
        while data := await reader.read(1 << 18):
            await is_open.wait()
            writer.write(data)
            await writer.drain()
    await is_open.wait()
    writer.close()


async def proxy(routes):
    """A route is (from, to, near port, far port). Each line of stdin lists the ways that are now cut."""
    ways = {way: asyncio.Event() for a, b, _, _ in routes for way in ((a, b), (b, a))}

    def cut(closed):
        for way, is_open in ways.items():
            is_open.clear() if list(way) in closed else is_open.set()

    def carry(a, b, far):
        async def connected(reader, writer):
            await ways[a, b].wait()
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", far)
            except OSError:
                await ways[b, a].wait()
                writer.close()
            else:
                await asyncio.gather(
                    pump(reader, far_writer, ways[a, b]), pump(far_reader, writer, ways[b, a])
                )

        return connected

    cut([])
    for a, b, near, far in routes:
        await asyncio.start_server(carry(a, b, far), "127.0.0.1", near)
    print(flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        cut(json.loads(line))
