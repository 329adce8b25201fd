"""A worker finds the one node that answers, however many of the others are dead."""

import asyncio
import socket
from contextlib import ExitStack
from random import Random

import pytest
from msgspec.structs import replace

from tallyhouse.config.profile import Profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.timers import FIRST_PATIENCE_S, GATEWAY_SILENT_S, GREETING_S, LONGEST_GRACE_S
from tallyhouse.wire.worker import Welcome
from tallyhouse.worker.connecting import Connector
from tallyhouse.worker.dialer import Dialer, Lost, NoWelcome
from tallyhouse.worker.race import first_answered
from tallyhouse.worker.session import Session


def stranded(nodes, seed=0):
    dialer = Dialer(nodes, Random(seed), 0.0)
    dialer.welcomed(Welcome(identity=b"i", worker=1, node=dialer.dial.node, nodes=nodes, echoes=True))
    dialer.failed(Lost(), GATEWAY_SILENT_S)
    return dialer


@pytest.mark.parametrize("size", [5, 9, 40])
def test_every_node_is_dialled_within_the_grace(size):
    nodes = {f"n{number}": f"n{number}:7000" for number in range(size)}
    for seed in range(200):
        dial = stranded(nodes, seed).dial
        assert {dial.node, *(rival.node for rival in dial.rivals)} == nodes.keys()
        assert dial.at + max(rival.at for rival in dial.rivals) + GREETING_S <= LONGEST_GRACE_S + 1e-9
        assert min(rival.at for rival in dial.rivals) > FIRST_PATIENCE_S / 2


def test_one_dial_reaches_the_only_node_that_is_not_frozen():
    async def echo(reader, writer):
        writer.write(await reader.read(100))

    async def main(listeners):
        nodes = {name: f"127.0.0.1:{each.getsockname()[1] - WORKER_PORT}" for name, each in listeners.items()}
        dialer, loop = stranded(nodes), asyncio.get_running_loop()
        assert all(
            rival.patience_s == dialer.dial.patience_s >= FIRST_PATIENCE_S for rival in dialer.dial.rivals
        )
        rivals = tuple(replace(rival, patience_s=60) for rival in dialer.dial.rivals)
        dial, running = replace(dialer.dial, rivals=rivals, outlasts_refusal=True), rivals[-2].node
        session = object.__new__(Session)
        session._loop, session._dialer, session._connector = loop, dialer, Connector(loop, dialer)
        session._profile, session._relay = Profile(cluster="c", nodes=nodes, token="t"), None
        async with await asyncio.start_server(echo, sock=listeners[running]):
            opened = await asyncio.wait_for(session._reach(dial), 20)
            opened.abort()
        dialer.overtaken_by(opened.dial)
        assert dialer.dial.node == running

    with ExitStack() as stack:
        listeners = {
            name: stack.enter_context(socket.create_server(("127.0.0.1", 0))) for name in "abcdefghi"
        }
        asyncio.run(main(listeners))


@pytest.mark.parametrize(("error", "expected"), [(NoWelcome, "rival"), (ConnectionRefusedError, None)])
def test_only_a_final_failure_of_the_first_attempt_ends_a_race(error, expected):
    async def fail():
        raise error

    async def answer():
        return "rival"

    async def main():
        attempts = [(0, fail), (0, fail), (0.01 if expected else 60, answer)]
        try:
            return await first_answered(attempts, lambda why: isinstance(why, OSError), id)
        except error:
            return None

    assert asyncio.run(main()) == expected
