"""Links and listeners by name. The resolver is a mock, and every connection stays on loopback."""

import asyncio
import contextlib
import logging
import signal
import socket
import time

import pytest

from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.node import binding, supervisor
from tallyhouse.wire.transport import link, names
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen
from tallyhouse.wire.transport.sockets import listen_tcp
from tallyhouse.worker.connecting import connect
from tallyhouse.worker.dialer import Dial

needs_ipv6 = pytest.mark.skipif(not binding._is_own("::1"), reason="this machine has no IPv6 on loopback")


class Resolver:
    def __init__(self):
        self.hosts, self.delay_s, self.asked, self.failure = {}, 0, [], socket.EAI_NONAME
        self._parse = socket.getaddrinfo

    def __call__(self, host, port, *_, **__):
        addresses = [host]
        if host.endswith(".test"):
            self.asked.append(host)
            time.sleep(self.delay_s)
            if host not in self.hosts:
                raise socket.gaierror(self.failure, "no such name")
            addresses = self.hosts[host]
        numeric = {"type": socket.SOCK_STREAM, "flags": socket.AI_NUMERICHOST}
        return [self._parse(address, port, **numeric)[0] for address in addresses]


@pytest.fixture
def resolver(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", mock := Resolver())
    monkeypatch.setattr(names, "_answers", {})
    monkeypatch.setattr(names, "_lookups", {})
    return mock


@contextlib.asynccontextmanager
async def serving(address="127.0.0.1"):
    with contextlib.closing(await listen((address, 0), None, Handler())) as server:
        yield server.sockets[0].getsockname()[1]


async def visit(port, host="a.test"):
    (await dial((host, port), None, Greeting(token=""), Handler())).close()


def test_a_lookup_may_take_longer_than_a_greeting_and_all_dials_share_it(resolver, monkeypatch):
    monkeypatch.setattr(link, "GREET_S", 1.0)
    resolver.hosts["a.test"], resolver.delay_s = ["127.0.0.1"], 1.2

    async def run():
        async with serving() as port:
            await asyncio.gather(*(visit(port) for _ in range(8)))

    asyncio.run(run())
    assert resolver.asked == ["a.test"]


def test_a_relay_that_gives_up_on_a_slow_lookup_gets_its_answer_next_time(resolver):
    resolver.hosts["a.test"], resolver.delay_s = ["127.0.0.1"], 0.3

    async def run():
        async with serving() as port:
            attempt = asyncio.get_running_loop(), Dial("a", "a.test", port, 0, 1)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(connect(*attempt), 0.01)
            await asyncio.wrap_future(names._lookups["a.test"])
            resolver.delay_s = 30
            (await asyncio.wait_for(connect(*attempt), 10)).close()

    asyncio.run(run())


def test_an_answer_outlives_the_name_servers_but_not_the_name(resolver, monkeypatch):
    monkeypatch.setattr(names, "FRESH_S", 10)
    for address in "127.0.0.1", "127.0.0.2":
        resolver.hosts["a.test"] = [address]
        assert asyncio.run(names.resolve("a.test")) == [address]
    resolver.hosts, resolver.failure = {}, socket.EAI_AGAIN
    assert asyncio.run(names.resolve("a.test")) == ["127.0.0.2"]
    resolver.failure = socket.EAI_NONAME
    with pytest.raises(Unavailable, match=r"cannot look up a\.test: no such name"):
        asyncio.run(visit(1))


def test_a_dial_tries_each_address(resolver):
    resolver.hosts["a.test"] = ["::1", "127.0.0.2", "127.0.0.1"]

    async def run():
        async with serving() as port:
            await visit(port)

    asyncio.run(run())


def test_a_dial_that_times_out_says_so(monkeypatch):
    monkeypatch.setattr(link, "GREET_S", 0)
    with pytest.raises(Unavailable, match=r"127\.0\.0\.1:1: timed out"):
        asyncio.run(visit(1, "127.0.0.1"))


@needs_ipv6
@pytest.mark.parametrize(("addresses", "bound"), [(["::1"], "::1"), (["::1", "127.0.0.1"], "127.0.0.1")])
def test_a_gateway_listens_on_a_name_of_either_family(resolver, addresses, bound):
    resolver.hosts["a.test"] = addresses
    with listen_tcp(("a.test", 0), shared=True) as listener:
        assert listener.getsockname()[0] == bound


@pytest.mark.parametrize(
    ("ours", "theirs", "chosen", "warning"),
    [
        (["127.0.1.1"], ["192.0.2.2"], "0.0.0.0", "listening on 0.0.0.0"),
        (["127.0.1.1"], ["2001:db8::2"], "::", "listening on ::"),
        (["127.0.1.1"], ["127.0.1.2"], "127.0.1.1", "no other machine can reach"),
        (["127.0.1.1", "192.0.2.1"], ["192.0.2.2"], "192.0.2.1", ""),
        (["2001:db8::1"], ["2001:db8::2"], "2001:db8::1", ""),
        (["2001:db8::9", "192.0.2.1"], ["192.0.2.2"], "192.0.2.1", ""),
        (["2001:db8::1", "192.0.2.1"], ["192.0.2.2"], "a.test", ""),
    ],
)
def test_a_node_listens_where_its_peers_can_reach_it(
    resolver, tmp_path, monkeypatch, caplog, ours, theirs, chosen, warning
):
    monkeypatch.setattr(binding, "_is_own", {"127.0.1.1", "192.0.2.1", "2001:db8::1"}.__contains__)
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"})
    resolver.hosts = {"a.test": ours, "c.test": theirs}
    config = load_node(tmp_path / "a")
    with caplog.at_level(logging.WARNING):
        config.listen_on(binding.choose_host(config))
    assert config.listen(2) == (chosen, 7002)
    assert warning in caplog.text and bool(warning) == bool(caplog.text)


def test_a_node_whose_name_is_unknown_says_so(resolver, tmp_path):
    init_cluster(tmp_path, {"a": "a.test:7000"})
    with pytest.raises(Invalid, match=r"cannot look up a\.test: no such name; correct the name"):
        binding.choose_host(load_node(tmp_path / "a"))


def test_a_node_does_not_settle_on_loopback_while_no_other_name_resolves(resolver, tmp_path, monkeypatch):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"})
    resolver.hosts, resolver.failure = {"a.test": ["127.0.1.1"]}, socket.EAI_AGAIN
    monkeypatch.setattr(supervisor, "check_free", lambda host, port: None)
    monkeypatch.setattr(signal, "sigtimedwait", lambda *_: resolver.hosts.update({"b.test": ["192.0.2.2"]}))
    config = load_node(tmp_path / "a")
    assert supervisor._choose_address(config) and config.listen(0) == ("0.0.0.0", 7000)
