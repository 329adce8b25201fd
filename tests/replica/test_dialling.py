import asyncio
from unittest.mock import Mock

from tallyhouse.cluster import mesh
from tallyhouse.replica import server
from tallyhouse.wire.transport.link import Greeting


def test_a_stuck_dial_starts_afresh_when_its_node_dials_in(tmp_path, monkeypatch):
    """A dial may wait for TCP's next try, or for a TLS handshake that a reboot has lost."""
    dialled = []

    async def never_answered(where, tls, greeting, handler, group):
        dialled.append(greeting.to)
        await asyncio.Future()

    async def dial_in(node):
        replica.opened(Mock(greeting=Greeting(token="", role="replica", node=node), heard=0.0))
        await asyncio.sleep(0)

    async def run():
        dialling = asyncio.create_task(replica.mesh.run())
        await asyncio.sleep(mesh.STUCK_S + 0.05)
        assert dialled == ["b", "c"]
        await dial_in("b")
        await dial_in("b")  # each of its processes does, and a new dial is left to finish
        assert dialled == ["b", "c", "b"]
        dialling.cancel()

    monkeypatch.setattr(server, "Host", Mock())
    monkeypatch.setattr(server, "CatalogApp", lambda replica: Mock(notices=int, calls=int))
    monkeypatch.setattr(mesh, "dial", never_answered)
    config = Mock(**{"addresses_of.return_value": ["127.0.0.1:1"]})
    config.name = "a"
    config.log.return_value = tmp_path
    config.view.return_value = Mock(groups=[["a", "b", "c"]], holders=lambda group: ["a", "b", "c"])
    replica = server.Server(config, 0)
    asyncio.run(run())
