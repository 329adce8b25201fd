"""The listener runs in this process, beside a real cluster, so that its times can be shortened."""

import asyncio
import contextlib
import socket
import threading
import time
from collections import Counter

import pytest

import tallyhouse as th
from tallyhouse.client.background import Background
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.front.api import Front
from tallyhouse.model.witness import latest
from tallyhouse.web import bodies, connection, exchange, large, load, seals
from tallyhouse.web.server import Web
from tests.web.api import JOB, ROUNDS, Api, events, until


@pytest.fixture
def api(shared):
    started = []

    async def serve():
        mesh = Mesh(shared.config("a"), "front")
        web = Web(Front(mesh))
        with contextlib.closing(await web.listen(("127.0.0.1", 0))) as server:
            started.append((web, server.sockets[0].getsockname()))
            try:
                await mesh.run()
            finally:
                for each in list(web.site.connections.open):
                    each.cut()
                await asyncio.sleep(0)

    loop = Background()
    loop.start(serve())
    ((web, where),) = until(lambda: started)
    api = Api(shared, where=where)
    api.site = web.site
    yield api
    loop.stop()
    web.site.load.parser.close()


def rest(peer):
    """All that comes before the node hangs up."""
    data = b""
    with peer, contextlib.suppress(ConnectionResetError):
        while chunk := peer.recv(1 << 16):
            data += chunk
    return data


def test_an_oversize_or_unauthorised_body_is_refused_before_it_is_sent(api):
    head = "POST /v1/jobs/j/rounds HTTP/1.1\r\nContent-Length: {}\r\nExpect: 100-continue\r\n\r\n"
    with api.dial(head.format(10)) as peer:
        assert peer.recv(99).startswith(b"HTTP/1.1 100")
    assert rest(api.dial(head.format(exchange.BODY_BYTES + 1))).startswith(b"HTTP/1.1 413")
    api.token = "wrong"
    assert rest(api.dial(head.format(10))).startswith(b"HTTP/1.1 401")


def test_a_chunked_body_is_refused_once_it_passes_the_limit(api):
    reply = api.open("POST", "/v1/jobs/j/rounds", iter([b" " * exchange.BODY_BYTES, b" "]))
    assert reply.status == 413
    assert api.site.load.held_bytes == 0


def test_a_large_body_is_parsed_by_a_child_that_is_replaced_if_it_dies(api, crew, monkeypatch):
    job, large = crew.job(th.Sum()), {"input": [0] * load.THREAD_BODY_BYTES, "key": "k"}
    monkeypatch.setattr(bodies, "parse", None)
    assert api("POST", ROUNDS, large, job=job.name)["round"] == 1
    api.site.load.parser._child.kill()
    api("POST", ROUNDS, large, 503, job=job.name)
    assert "unknown field" in api("POST", ROUNDS, large | {"x": 1}, 400, job=job.name)["message"]
    assert job.submit(large["input"], key="k").round == 1


def test_slow_heads_and_bodies_are_cut_off(api, monkeypatch):
    monkeypatch.setattr(connection, "GREET_S", 0.3)
    monkeypatch.setattr(exchange, "BODY_S", 0.3)
    assert rest(api.dial("POST /v1/jobs/j/rounds HTTP/1.1\r\nContent-Length: 9\r\n\r\n{")).startswith(
        b"HTTP/1.1 408"
    )
    with api.dial("GET /v1/live HTTP/1.1\r\nX-Drip: ") as peer, pytest.raises(ConnectionError):
        for _ in range(100):
            peer.sendall(b"x")
            time.sleep(0.05)


def test_strangers_push_out_only_strangers(api, monkeypatch):
    monkeypatch.setattr(connection, "STRANGERS", 5)
    known = api.dial("GET /v1/live HTTP/1.1\r\n\r\n")
    assert known.recv(9999).startswith(b"HTTP/1.1 200")
    strangers = [socket.create_connection(api.where, 2) for _ in range(30)]
    assert not any(map(rest, strangers[:25]))
    api("GET", "/healthz")
    known.sendall(f"GET /v1/live HTTP/1.0\r\nAuthorization: Bearer {api.token}\r\n\r\n".encode())
    assert b"HTTP/1.0 200" in rest(known)


def test_large_bodies_share_a_bound_that_spares_small_requests(api, crew, monkeypatch):
    monkeypatch.setattr(load, "HELD_BYTES", 100_000)
    job = crew.job(th.Sum())
    with api.dial("POST /v1/jobs/j/rounds HTTP/1.1\r\nContent-Length: 200000\r\n\r\n" + " " * 110_000):
        until(lambda: api.site.load.held_bytes > 90_000)
        api("POST", ROUNDS, {"input": "x" * 50_000}, 503, job=job.name)
        api("POST", ROUNDS, {"input": "x"}, job=job.name)
    api("POST", ROUNDS, {"input": "x" * 50_000}, job=job.name)
    until(lambda: api.site.load.held_bytes == 0)


def test_a_quiet_stream_is_kept_alive_and_sees_the_next_seal_once(api, crew, monkeypatch):
    monkeypatch.setattr(seals, "KEEP_ALIVE_S", 0.05)
    job = crew.job(th.Sum(), deadline=0.05)
    stream = events(api("GET", JOB + "/events", job=job.name))
    assert [next(stream) for _ in range(3)] == [(None, None, None)] * 3
    its_id = f"{job.id}-1-{latest([job.submit(0).result(5).record])}"
    job.close()
    assert [(kind, id) for kind, id, _ in stream if kind] == [("seal", its_id), ("end", None)]


def test_a_reader_that_never_reads_is_cut_off_with_a_reason(api, crew, monkeypatch):
    monkeypatch.setattr(exchange, "UNREAD_S", 0.3)
    crew.hire(lambda task, _: "x" * 60_000, count=1)
    job = crew.job(th.Collect(), fanout=1)
    peer = api.dial(f"GET /v1/jobs/{job.name}/events HTTP/1.1\r\n\r\n")
    until(lambda: job.submit(0).result(5) and api.site.answered["stream_seals", 200], 60)
    assert api.site.load.held_bytes == 0
    assert b"cut off for not reading" in rest(peer)[-200:]


def test_many_viewers_cost_the_leaders_one_listing(api, monkeypatch):
    jobs, listings = api.site.front.jobs, []
    monkeypatch.setattr(
        jobs, "all", lambda viewer, real=jobs.all: listings.append(time.monotonic()) or real(viewer)
    )
    began = time.monotonic()
    for _ in range(50):
        assert api.open("GET", "/v1/overview").status == 200
    assert len(listings) <= 1 + (time.monotonic() - began) / 0.9


def test_one_jobs_costly_replies_hold_up_no_other_jobs():
    async def main():
        shared, gate, size = load.Load(), threading.Event(), load.LARGE_BYTES + 1
        costly = asyncio.gather(*(shared.convert("costly", size, gate.wait) for _ in range(20)))
        try:
            assert await asyncio.wait_for(shared.convert("other", size, lambda: 7), 5) == 7
        finally:
            gate.set()
            await costly

    asyncio.run(main())


def test_a_large_seal_may_take_longer_to_render_than_a_request_has(api, crew, monkeypatch):
    @contextlib.asynccontextmanager
    async def slowly(order, pages, real=large.rendered):
        await asyncio.sleep(3)
        async with real(order, pages) as rendered:
            yield rendered

    crew.hire(lambda task, _: "x" * 1_000_000, count=5)
    job = crew.job(th.Collect(), fanout=5, quorum=1, deadline=20)
    job.submit(0).result(20)
    job.close()
    monkeypatch.setattr(large, "rendered", slowly)
    monkeypatch.setattr(exchange, "ANSWER_S", 2)
    monkeypatch.setattr(exchange, "KEEP_ALIVE_S", 1)
    status, seal = api.send("GET", ROUNDS + "/{round}", job=job.name, round=1)
    assert status == 200 and len(seal["value"]) == 5
    kinds = [kind for kind, _, _ in events(api("GET", JOB + "/events", job=job.name))]
    assert kinds[0] is None and kinds[-2:] == ["seal", "end"]


def test_the_end_of_a_last_reply_has_as_long_as_any_part_to_be_read(api, monkeypatch):
    waits, real = [], connection.Connection.cut_in
    monkeypatch.setattr(connection.Connection, "cut_in", lambda self, s: waits.append(s) or real(self, s))
    api("GET", "/v1/live")
    until(lambda: waits[-1] == exchange.UNREAD_S)


def test_a_jobs_streams_share_one_call_and_one_rendering_for_each_seal(api, crew, monkeypatch):
    def counting(work, name):
        return lambda *arguments: counts.update([name]) or work(*arguments)

    job, router, counts = crew.job(th.Sum(), deadline=0.01), api.site.front.router, Counter()
    with contextlib.ExitStack() as stack:
        streams = [events(stack.enter_context(api("GET", JOB + "/events", job=job.name))) for _ in range(100)]
        assert {next(stream) for stream in streams} == {(None, None, None)}
        monkeypatch.setattr(router, "leader", counting(router.leader, "calls"))
        monkeypatch.setattr(seals, "_json", counting(seals._json, "renderings"))
        for number in 1, 2, 3:
            job.submit(0)
            assert {next(filter(any, stream))[2]["round"] for stream in streams} == {number}
    assert counts["renderings"] == 3 and counts["calls"] <= 6
