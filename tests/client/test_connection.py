"""Failover between fronts, against scripted ones."""

import asyncio
import contextlib
import ctypes
import os
import signal
import socket
import struct
import threading
from time import monotonic, sleep
from unittest import mock

import pytest

import tallyhouse as th
from tallyhouse.client import connection
from tallyhouse.config.profile import Profile
from tallyhouse.model.view import NodeInfo
from tallyhouse.wire.api import BUSY_BEAT_S, ApiCall, ClusterInfo, DescribeCluster, Live, NewLeader, Stalling
from tallyhouse.wire.transport.link import Handler, dial, listen
from tests.wire.test_cut_links import DROP_ALL, SO_ATTACH_FILTER


class Front(Handler):
    """Answers a live count after `delay` seconds, or fails in the way that `mode` says."""

    calls = ApiCall

    def __init__(self, name, nodes):
        self.name, self.nodes, self.leaders = name, nodes, {}
        self.mode, self.delay, self.asked, self.links = "well", 0.0, 0, []

    def admit(self, link):
        if link.greeting.token != "right" or self.mode == "foreign":
            raise th.Unauthorized("the token is wrong")
        self.links.append(link)

    async def answer(self, link, call):
        if isinstance(call, DescribeCluster):
            nodes = {name: NodeInfo(address) for name, address in self.nodes.items()}
            return ClusterInfo(id="id", node=self.name, nodes=nodes, leaders=self.leaders)
        self.asked += 1
        if self.mode == "cut off":
            raise th.Unavailable("no leader")
        until = monotonic() + self.delay
        while monotonic() < until:
            await asyncio.sleep(BUSY_BEAT_S)
            if self.mode != "silent":
                link.beat()
        return Live(count=ord(self.name), age=0.0)


@contextlib.asynccontextmanager
async def fronts(names="abc", token="right"):
    nodes = {}
    made = {name: Front(name, nodes) for name in names}
    async with contextlib.AsyncExitStack() as stack:
        for name, front in made.items():
            front.server = await listen(("127.0.0.1", 0), None, front)
            stack.callback(front.server.close)
            nodes[name] = f"127.0.0.1:{front.server.sockets[0].getsockname()[1]}"
        yield Profile(cluster="id", token=token, nodes=dict(nodes)), made


def in_loop(test):
    return lambda: asyncio.run(test())


async def answerer(client):
    return chr((await client.live()).count)


async def settled(client):
    await asyncio.sleep(0.05)
    return await answerer(client)


@in_loop
async def test_calls_leave_a_silent_front_well_inside_a_second():
    async with fronts() as (profile, made), th.aio.connect(profile) as client:
        first = made[await settled(client)]
        first.mode, first.delay = "silent", 60
        began = monotonic()
        answers = await asyncio.gather(*(answerer(client) for _ in range(500)))
        assert first.name not in answers
        assert 0.15 < monotonic() - began < 0.7


@in_loop
async def test_a_slow_handshake_does_not_make_a_client_patient_with_that_front():
    async with fronts() as (profile, made):
        for front in made.values():
            front.admit = lambda link: sleep(0.7)
        async with th.aio.connect(profile) as client:
            first = made[await settled(client)]
            first.mode, first.delay = "silent", 60
            began = monotonic()
            assert await answerer(client) != first.name
            assert monotonic() - began < 0.7


@in_loop
async def test_a_long_call_leaves_its_fourth_silent_front_as_quickly_as_its_first():
    async with fronts() as (profile, made), th.aio.connect(profile) as client:
        for front in made.values():
            front.delay = 60
        call = asyncio.create_task(client.live())
        for _ in range(4):
            await asyncio.sleep(connection.HELD_S + 0.3)
            (holder,) = (front for front in made.values() if front.links[0].answering)
            holder.mode, began = "silent", monotonic()
            while holder.links[0].answering:
                await asyncio.sleep(0.01)
            assert monotonic() - began < 0.7
            holder.mode = "well"
            holder.links[0].beat()
        call.cancel()


@in_loop
async def test_a_slow_front_that_beats_keeps_its_call():
    async with fronts() as (profile, made), th.aio.connect(profile) as client:
        first = made[await settled(client)]
        first.delay = 0.5
        assert await answerer(client) == first.name


@in_loop
async def test_fronts_that_are_all_too_busy_to_beat_still_answer():
    async with fronts() as (profile, made), th.aio.connect(profile, timeout=5) as client:
        for front in made.values():
            front.mode, front.delay = "silent", 0.5
        await answerer(client)
        assert sum(front.asked for front in made.values()) <= 4


@in_loop
async def test_a_front_that_was_only_slow_makes_the_client_more_patient():
    async with fronts() as (profile, made), th.aio.connect(profile) as client:
        first = made[await settled(client)]
        first.mode, first.delay = "silent", 60
        assert await answerer(client) != first.name
        first.links[0].beat()
        async with asyncio.timeout(5):
            while not client._connected._lenience_s:
                await asyncio.sleep(0.01)


@in_loop
async def test_calls_stay_for_longer_with_a_front_that_has_said_that_it_keeps_stalling():
    async with fronts() as (profile, made), th.aio.connect(profile) as client:
        first = made[await settled(client)]
        first.mode, first.delay, began = "silent", 60, monotonic()
        first.links[0].send(Stalling(0.5))
        assert await answerer(client) != first.name
        assert monotonic() - began > 0.5


@in_loop
async def test_one_good_node_of_six_is_found():
    async with fronts("abcdef") as (profile, made):
        for name in "abcde":
            made[name].mode = "cut off"
        async with th.aio.connect(profile, timeout=5) as client:
            assert await answerer(client) == "f"


@in_loop
async def test_a_timeout_gives_the_last_cause_and_a_pinned_client_asks_nobody_else():
    async with fronts() as (profile, made), await th.aio.connect(profile, node="b", timeout=0.3) as client:
        made["b"].mode = "cut off"
        with pytest.raises(TimeoutError, match=r"within 0\.3 s: node b: no leader"):
            await client.live()
        assert not made["a"].links and not made["c"].links


@in_loop
async def test_a_timeout_keeps_a_stated_cause_if_its_node_was_still_heard():
    """The deadline falls in the second attempt, on a made-up link and clock."""
    attempts = mock.AsyncMock(side_effect=[th.Unavailable("its disk is full"), TimeoutError()])
    deadline = connection.Deadline(60, "no answer", lambda: 30 * attempts.call_count)
    async with fronts("a") as (profile, _):
        pinned = connection.Connection(profile, "a", None)
        pinned._peers["a"] = connection._Peer("a", mock.Mock(call=attempts, heard=0.0), 0.0)
        with pytest.raises(TimeoutError, match="within 60 s: node a: its disk is full"):
            await pinned.call(DescribeCluster(), ClusterInfo, deadline)
        await pinned.close()


@in_loop
async def test_a_wrong_token_fails_at_once_but_one_foreign_node_does_not():
    async with fronts(token="wrong") as (profile, _):
        with pytest.raises(th.Unauthorized):
            await asyncio.wait_for(th.aio.connect(profile), 2)
    async with fronts() as (profile, made):
        made["a"].mode = "foreign"
        async with th.aio.connect(profile) as client:
            assert await answerer(client) in "bc"


@in_loop
async def test_clients_spread_over_nodes():
    async with fronts() as (profile, _):
        clients = [await th.aio.connect(profile) for _ in range(40)]
        assert set(await asyncio.gather(*map(settled, clients))) == set("abc")
        await asyncio.gather(*(client.close() for client in clients))


@in_loop
async def test_a_client_learns_nodes_that_its_profile_lacks():
    async with fronts("ab") as (profile, made):
        del profile.nodes["b"]
        async with th.aio.connect(profile) as client:
            made["a"].mode = "cut off"
            assert await answerer(client) == "b"


@in_loop
async def test_a_list_from_a_node_that_knows_no_leader_makes_a_client_forget_no_node():
    async with fronts("abcdefgh") as (profile, made):
        old = Profile(cluster="id", token="right", nodes={"a": profile.nodes["a"]})
        with mock.patch.object(connection, "LEARN_S", 0.02):
            async with asyncio.timeout(30), th.aio.connect(old) as client:
                known = client._connected._addresses
                while len(known) < len(made):
                    await asyncio.sleep(0.02)
                for front in made.values():
                    front.nodes = old.nodes
                await asyncio.sleep(0.3)
                assert known == profile.nodes
                for front in made.values():
                    front.leaders = {0: "a"}
                while len(known) == len(made):
                    await asyncio.sleep(0.02)


def test_a_token_never_goes_in_the_clear_to_another_machine_that_a_node_names(monkeypatch):
    dialled = []

    async def dial_only_loopback(where, *rest):
        dialled.append(where[0])
        if where[0] != "127.0.0.1":
            raise th.Unavailable("not dialled")
        return await dial(where, *rest)

    async def run():
        async with fronts("a") as (profile, made):
            made["a"].nodes["far"] = "far.test:7000"
            async with th.aio.connect(profile, timeout=3) as client:
                while "far" not in client._connection._addresses:
                    await answerer(client)
                made["a"].admit = mock.Mock(side_effect=th.Unavailable("it is stopping"))  # keeping its port
                for link in made["a"].links:
                    link.close()
                await client.live()

    monkeypatch.setattr(connection, "dial", dial_only_loopback)
    with pytest.raises(TimeoutError, match=r"far\.test:7000 is another machine"):
        asyncio.run(run())
    assert set(dialled) == {"127.0.0.1"}


@in_loop
async def test_a_link_that_is_cut_is_not_left_to_the_kernels_resends():
    async with fronts("a") as (profile, made), th.aio.connect(profile, timeout=20) as client:
        program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
        far = made["a"].links[0]._transport.get_extra_info("socket")
        far.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        with mock.patch.object(connection, "DEAD_S", 60):
            assert await answerer(client) == "a" and len(made["a"].links) == 2


@in_loop
async def test_a_dead_link_is_dialled_again():
    async with fronts("a") as (profile, made), th.aio.connect(profile) as client:
        made["a"].delay = 0.2
        call = asyncio.create_task(answerer(client))
        await asyncio.sleep(connection.TICK_S)
        made["a"].links[0].close()
        assert await call == "a"


@in_loop
async def test_closing_ends_the_calls_in_flight():
    async with fronts("a") as (profile, made):
        made["a"].delay = 60
        client = await asyncio.to_thread(th.connect, profile)
        call = asyncio.create_task(asyncio.to_thread(client.live))
        await asyncio.sleep(0.1)
        client.close()
        for waiting in (call, asyncio.to_thread(client.live)):
            with pytest.raises(th.Invalid, match="closed"):
                await waiting


@pytest.fixture
def served():
    loop = asyncio.new_event_loop()
    context = fronts("a")
    profile, made = loop.run_until_complete(context.__aenter__())
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    yield profile, made["a"]
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.run_until_complete(context.__aexit__(None, None, None))
    loop.close()


def test_ctrl_c_interrupts_a_call_and_the_client_goes_on(served):
    profile, front = served
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    with th.connect(profile) as client:
        front.delay = 60
        threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
        with pytest.raises(KeyboardInterrupt):
            client.live()
        signal.signal(signal.SIGINT, before)
        front.delay = 0
        assert client.live().count


def test_a_forked_child_is_told_to_connect_again_and_the_parent_is_unharmed(served):
    profile, front = served
    with th.connect(profile) as client:
        if (child := os.fork()) == 0:
            try:
                with pytest.raises(th.Invalid, match="fork"):
                    client.live()
                client.close()
                with th.connect(profile) as own:
                    os._exit(0 if own.live().count else 1)
            finally:
                os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        assert client.live().count and len(front.links) == 2


@in_loop
async def test_a_programs_own_pause_does_not_use_up_a_timeout():
    async with fronts() as (profile, made), th.aio.connect(profile, timeout=1.5) as client:
        for front in made.values():
            front.delay = 0.2
        call = asyncio.create_task(client.live())
        await asyncio.sleep(0.02)
        sleep(2)
        assert (await call).count


@in_loop
async def test_calls_leave_a_silent_front_as_soon_as_another_says_that_it_was_deposed():
    async with fronts() as (profile, made):
        with mock.patch.object(connection, "SILENT_S", 30), mock.patch.object(connection, "DEAD_S", 30):
            async with th.aio.connect(profile) as client:
                first = made[await settled(client)]
                first.mode, first.delay = "silent", 60
                call = asyncio.create_task(answerer(client))
                other = next(front for front in made.values() if front is not first)
                async with asyncio.timeout(10):
                    while not call.done():
                        await asyncio.sleep(0.1)
                        for link in other.links:
                            link.send(NewLeader(1, other.name, first.name))
                assert await call != first.name


def test_a_silence_does_not_hide_the_cause_that_a_node_stated():
    deadline = connection.Deadline(1, "no answer", lambda: 0.0)
    deadline.note("node a went silent")
    deadline.note("node b: its disk is full", is_stated=True)
    deadline.note("node a went silent"), deadline.note("node c went silent")
    assert str(deadline.error()) == "no answer within 1 s: node b: its disk is full; then node c went silent"
    deadline.cause = ""
    deadline.note("node a went silent")
    assert deadline.cause == "node a went silent"
