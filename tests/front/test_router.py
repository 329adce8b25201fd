"""Routing through elections, against a scripted mesh."""

import asyncio
from time import monotonic
from types import SimpleNamespace
from unittest import mock

import pytest

from tallyhouse.cluster.mesh import UNLED_S, Mesh
from tallyhouse.errors import NotLeader, Unavailable
from tallyhouse.front.router import Router
from tallyhouse.wire.calls import DescribeJob, ReadSeals
from tallyhouse.wire.mesh import Lead


class Elections:
    """Each leader holds a call for its time and is deposed. The last one answers."""

    def __init__(self, *terms_s):
        self.terms_s = list(terms_s)

    def leader(self, group):
        return True

    async def call(self, group, call, reply, patience):
        if not self.terms_s:
            return "answer"
        await asyncio.sleep(self.terms_s.pop(0))
        raise NotLeader("deposed")


def test_a_long_poll_outlasts_any_number_of_elections():
    router = Router(Elections(0, 2 * UNLED_S, 2 * UNLED_S))
    assert asyncio.run(router.leader(1, ReadSeals(job=1, after=0, wait=30))) == "answer"


@pytest.mark.parametrize("call", [DescribeJob(job=1), ReadSeals(job=1, after=0)])
def test_any_other_call_is_handed_back_to_its_client(call):
    with pytest.raises(Unavailable):
        asyncio.run(Router(Elections(0, 2 * UNLED_S)).leader(1, call))


class SlowLeader:
    """A link to one that holds its calls."""

    def __init__(self):
        self.heard, self.greeting = monotonic(), SimpleNamespace(group=1)
        self.calls, self.answer = 0, asyncio.Event()

    async def call(self, call, reply):
        self.calls += 1
        return await self.answer.wait()


@pytest.mark.parametrize(
    ("strain_s", "silent_s", "is_answered"),
    [(0, 0.45, True), (0, 0.55, False), (0.4, 0.85, True), (0.4, 0.95, False)],
)
def test_a_call_stays_with_a_silent_leader_until_its_client_must_be_told(
    monkeypatch, strain_s, silent_s, is_answered
):
    async def run():
        mesh, leader = Mesh(mock.Mock(), "front"), SlowLeader()
        now = leader.sent = leader.heard
        for module in ("cluster.mesh", "front.router"):
            monkeypatch.setattr(f"tallyhouse.{module}.monotonic", lambda: now)
        mesh.notice(leader, Lead(1, True, strain_s=strain_s))
        assert mesh.asked_s == strain_s
        poll = asyncio.create_task(Router(mesh).leader(1, ReadSeals(job=1, after=0, wait=30)))
        await asyncio.sleep(0)
        now += silent_s
        mesh._mind_leaders(leader.heard, now)
        for _ in range(5):
            await asyncio.sleep(0)
        assert poll.done() != is_answered
        leader.heard = now
        leader.answer.set()
        [outcome] = await asyncio.gather(poll, return_exceptions=True)
        assert leader.calls == 1 and isinstance(outcome, Unavailable) != is_answered

    asyncio.run(run())
