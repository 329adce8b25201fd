"""A team that uses up one of a front's limits shuts nobody else out."""

import asyncio
import contextlib

import pytest

import tallyhouse as th
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.profile import load_profile
from tallyhouse.config.tokens import Token
from tallyhouse.front import room, server
from tallyhouse.front.api import Front
from tallyhouse.web import connection, load
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ReadSeals, Submit
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen
from tests.client.conftest import shared  # noqa: F401
from tests.teams.rig import profile_of
from tests.web.api import ROUNDS, until
from tests.web.test_limits import api  # noqa: F401

# ruff: noqa: F811

INPUT = bytes(10_000)


def token_of(cluster, role, team):
    return load_profile(profile_of(cluster, role, team)).token


@pytest.mark.parametrize(
    "call", [lambda job: ReadSeals(job=job, after=0), lambda job: Submit(job=job, input=INPUT, request=b"")]
)
def test_calls_on_many_jobs_and_with_many_tokens(call):
    shared_room = room.Room("a")
    with contextlib.ExitStack() as held:

        def hold(job, token):
            held.enter_context(shared_room.hold(Forward(shard=1, call=call(job)), token))

        refused = 0
        for job in range(1, 2 * room.CALLS):
            try:
                hold(job, Token(str(job // 100), "submitter", "greedy"))
            except th.Unavailable:
                refused += 1
        assert refused > room.CALLS / 2
        for _ in range(200):
            hold(0, Token("t", "submitter", "modest"))


@pytest.mark.slow
def test_http_connections(shared, api, monkeypatch):
    monkeypatch.setattr(connection, "CONNECTIONS", 40)
    admin, api.token = token_of(shared, "admin", ""), token_of(shared, "reader", "greedy")
    until(lambda: not api.site.connections.open)
    with contextlib.ExitStack() as stack:

        def status():
            return stack.enter_context(api.dial("GET /v1/live HTTP/1.1\r\n\r\n")).recv(999)[9:12]

        assert [status() for _ in range(42)] == [b"200"] * 40 + [b"503"] * 2
        api("GET", "/healthz")
        for api.token in admin, token_of(shared, "reader", "modest"), token_of(shared, "submitter", "greedy"):
            assert api.open("GET", "/metrics").status == 200
            until(lambda: len(api.site.connections.open) == 40)
    api.token = token_of(shared, "reader", "greedy")
    api("GET", "/v1/live")


@pytest.mark.slow
def test_http_bodies(shared, api, monkeypatch):
    monkeypatch.setattr(load, "HELD_BYTES", 1_000_000)
    with th.connect(profile_of(shared, "submitter", "modest")) as client:
        client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)
    api.token, sent = token_of(shared, "submitter", "greedy"), 1_000_000 + load.FREE_BYTES
    with api.dial("POST /v1/jobs/j/rounds HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n" + " " * sent):
        until(lambda: api.site.load.held_bytes == 1_000_000)
        api.token = token_of(shared, "submitter", "modest")
        api("POST", ROUNDS, {"input": "x" * 30_000}, job="j")


@pytest.mark.slow
def test_clients(shared, monkeypatch):
    monkeypatch.setattr(server, "LINKS", 40)
    greedy, modest = (token_of(shared, "reader", team) for team in ("greedy", "modest"))

    async def run():
        clients = server.Clients(Front(Mesh(shared.config("a"), "front")))
        with contextlib.ExitStack() as stack:
            listener = stack.enter_context(contextlib.closing(await listen(("127.0.0.1", 0), None, clients)))

            async def connect(token):
                link = await dial(listener.sockets[0].getsockname(), None, Greeting(token=token), Handler())
                stack.callback(link.close)

            for _ in range(40):
                await connect(greedy)
            with pytest.raises(th.Unavailable, match="limit"):
                await connect(greedy)
            await connect(modest)

    asyncio.run(run())


def test_slow_readers_of_large_seals():
    async def run():
        places = load.Load().large_seals

        async def read_slowly():
            async with places.take("greedy"):
                await asyncio.Event().wait()

        readers = [asyncio.create_task(read_slowly()) for _ in range(10)]
        await asyncio.sleep(0)
        async with asyncio.timeout(10), places.take("modest"):
            assert not any(reader.done() for reader in readers)

    asyncio.run(run())
