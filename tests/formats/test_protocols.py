"""A link's ends agree on the highest protocol that both speak, and a client's is apart from a node's."""

import asyncio
import contextlib
import tomllib
from pathlib import Path

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.formats import numbers
from tallyhouse.wire.frames import HEADER, frame
from tallyhouse.wire.transport.link import CLOSE, GREET, READY, Handler, listen


def answer_to(**greeting):
    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Handler())) as server:
            reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
            with contextlib.closing(writer):
                writer.write(frame(GREET, encode(greeting | {"token": ""})))
                size, kind, _ = HEADER.unpack(await reader.readexactly(HEADER.size))
                return kind, decode(await reader.readexactly(size))

    return asyncio.run(run())


@pytest.mark.parametrize(
    ("role", "oldest", "newest", "agreed"),
    [
        ("replica", 19, 20, 20),
        ("replica", 20, 21, 21),
        ("replica", 21, 22, 21),
        ("replica", 22, 23, None),
        ("replica", 15, 19, None),
        ("client", 15, 15, 15),
        ("client", 15, 21, 17),
        ("client", 13, 14, None),
    ],
)
def test_the_highest_common_protocol(monkeypatch, role, oldest, newest, agreed):
    spoken = {"OLDEST_LINK": 20, "LINK": 21, "OLDEST_CLIENT": 15, "CLIENT": 17}
    for name, number in spoken.items():
        monkeypatch.setattr(numbers, f"{name}_PROTOCOL", number)
    kind, answer = answer_to(role=role, oldest=oldest, protocol=newest, of_a_later_release=True)
    if agreed:
        assert (kind, answer["protocol"], answer["release"]["name"]) == (READY, agreed, numbers.RELEASE)
    else:
        assert kind == CLOSE and "upgrade the older one" in answer[1]


def test_a_driver_of_0_8_0_is_told_to_upgrade():
    kind, (error, text) = answer_to(protocol=9, role="client")
    assert (kind, error) == (CLOSE, "ProtocolError")
    assert "the caller speaks 9; upgrade the older one" in text and numbers.RELEASE in text


def test_the_release_is_the_packages():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert project["version"] == numbers.RELEASE
