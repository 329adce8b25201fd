import asyncio
import contextlib

from tallyhouse.wire.link import Greeting, Handler, dial, listen


class Echo(Handler):
    calls = notices = int

    async def answer(self, link, call):
        return call


def test_the_calls_of_one_turn_share_a_write_and_so_do_their_replies():
    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Echo())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
            reads, received = [], link.data_received
            link.data_received = lambda data: reads.append(data) or received(data)
            writes, write = [], link._transport.write
            link._transport.write = lambda data: writes.append(data) or write(data)
            assert await asyncio.gather(*(link.call(n, int) for n in range(100))) == list(range(100))
            assert len(writes) == len(reads) == 1
            link.send(0)
            assert len(writes) == 2  # a notice does not wait
            link.close()

    asyncio.run(run())
