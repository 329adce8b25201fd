"""A proxy in front of each node, which drops connections that go quiet."""

import asyncio
import threading
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial

from tallyhouse.model.view import FRONT_PORT, WORKER_PORT, endpoint
from tallyhouse.node.ports import free_block


@contextmanager
def impatient_proxy(nodes, quiet_s):
    """Yields the addresses to use, and a list of the port offset of each connection that it dropped."""
    dropped, ready, stop = [], threading.Event(), threading.Event()

    async def relay(address, offset, reader, writer):
        async def pump(source, sink):
            with closing(sink), suppress(ConnectionError):
                while data := await source.read(1 << 16):
                    quiet.reschedule(asyncio.get_running_loop().time() + quiet_s)
                    sink.write(data)

        far_reader, far_writer = await asyncio.open_connection(*endpoint(address, offset))
        try:
            async with asyncio.timeout(quiet_s) as quiet:
                await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
        except TimeoutError:
            dropped.append(offset)
        except asyncio.CancelledError:
            pass

    async def serve():
        with ExitStack() as servers:
            for name, address in nodes.items():
                for offset in (FRONT_PORT, WORKER_PORT):
                    where = endpoint(proxied[name], offset)
                    servers.callback(
                        (await asyncio.start_server(partial(relay, address, offset), *where)).close
                    )
            ready.set()
            await asyncio.to_thread(stop.wait)

    with ExitStack() as cleanup:
        proxied = {name: cleanup.enter_context(closing(free_block())).address for name in nodes}
        thread = threading.Thread(target=lambda: asyncio.run(serve()))
        thread.start()
        cleanup.callback(thread.join)
        cleanup.callback(stop.set)
        assert ready.wait(10)
        yield proxied, dropped
