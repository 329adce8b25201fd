"""uvloop calls a protocol's first and last methods itself, and one with slots takes no attribute."""

from tests.worker.hosts import script

BODY = """
import socket, uvloop

class Exits(asyncio.Protocol):
    __slots__ = ("lost",)

    def connection_lost(self, error):
        self.lost.set()
        sys.exit(3)

@worker.handler("h")
async def grade(task):
    ours, theirs = socket.socketpair()
    transport, protocol = await asyncio.get_running_loop().create_connection(Exits, sock=ours)
    protocol.lost = asyncio.Event()
    transport.close()
    await protocol.lost.wait()
    return await asyncio.sleep(0.01, 1)
"""


def test_an_exit_there_does_not_end_the_worker(gateway, profile):
    with script(profile, BODY, last="uvloop.run(worker.serve())"):
        gateway.accept()
        assert [gateway.ask(origin)[1] for origin in (1, 2)] == [1, 1]
