"""Loopback proxies between nodes, relays and the rest. A cut holds bytes back and resets nothing."""

import asyncio
import json
import sys
from contextlib import suppress
from functools import partial


async def pump(reader, writer, is_open):
    with suppress(OSError, RuntimeError):
        while data := await reader.read(1 << 18):
            await is_open.wait()
            writer.write(data)
            await writer.drain()
    await is_open.wait()
    writer.close()


async def pump_slowly(reader, writer, is_open, delay_s):
    delayed, loop = asyncio.StreamReader(), asyncio.get_running_loop()
    queue = asyncio.Queue()

    async def read():
        with suppress(OSError):
            while data := await reader.read(1 << 18):
                queue.put_nowait((loop.time() + delay_s, data))
        queue.put_nowait((0, b""))

    async def release():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - loop.time())
            delayed.feed_data(item[1])
        delayed.feed_eof()

    await asyncio.gather(read(), release(), pump(delayed, writer, is_open))


async def proxy(routes, nodes, trip_s):
    """A route is (from, to, near port, far port). Each line of stdin lists the ways that are now cut."""
    ways = {way: asyncio.Event() for a, b, _, _ in routes for way in ((a, b), (b, a))}

    def cut(closed):
        for way, is_open in ways.items():
            is_open.clear() if list(way) in closed else is_open.set()

    def carry(a, b, far):
        copy = partial(pump_slowly, delay_s=trip_s / 2) if trip_s and a in nodes else pump

        async def connected(reader, writer):
            await ways[a, b].wait()
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", far)
            except OSError:
                await ways[b, a].wait()
                writer.close()
            else:
                await asyncio.gather(
                    copy(reader, far_writer, ways[a, b]), copy(far_reader, writer, ways[b, a])
                )

        return connected

    cut([])
    for a, b, near, far in routes:
        await asyncio.start_server(carry(a, b, far), "127.0.0.1", near)
    print(flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        cut(json.loads(line))
