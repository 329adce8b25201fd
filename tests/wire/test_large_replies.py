import asyncio
import contextlib

import pytest

from tallyhouse.errors import TooLarge
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen


class Zeros(Handler):
    calls = int

    async def answer(self, link, call):
        return bytes(call)


class Modest(Handler):
    frame_bytes = 10_000


def test_a_reply_that_is_too_large_fails_only_its_own_call():
    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Zeros())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Modest())
            large, small = (asyncio.create_task(link.call(size, bytes)) for size in (20_000, 5))
            with pytest.raises(TooLarge, match="the reply is 20,0"):
                await large
            assert await small == bytes(5) and link.open
            link.close()

    asyncio.run(run())
