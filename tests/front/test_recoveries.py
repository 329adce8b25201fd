"""Which epochs a process follows, and what it makes of revocations from another."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallyhouse.client.connection import Connection
from tallyhouse.cluster.recoveries import signed, verified
from tallyhouse.consensus.ballot import EPOCH_SHIFT
from tallyhouse.front.server import Clients
from tallyhouse.wire.api import ReadView, RevokeToken
from tallyhouse.wire.mesh import NewView, Revoked
from tallyhouse.wire.recoveries import Proofs, Recovery
from tests.front.test_heard_revocations import FromShard, mesh  # noqa: F401

FORCED = 50 << EPOCH_SHIFT
BY_EARLY = Recovery(0, 0, 50, "early", 0, cleared_in=50)  # which the fixture's view has as revoked


@pytest.fixture
def front(mesh):  # noqa: F811
    return mesh


def test_a_refused_catalog_changes_no_view_and_revokes_nothing(front):
    before = front.view
    front.hear_of([BY_EARLY])
    front.notice(FromShard, NewView(replace(before, version=FORCED + 1, revoked=["admin"])))
    front.notice(FromShard, Revoked({"admin": FORCED + 1}))
    assert front.view == before


def test_a_token_that_a_refused_catalog_issued_recovers_no_shard(front):
    front.hear_of([BY_EARLY, Recovery(1, 0, 60, "minted", 50, cleared_in=50)])
    assert not front.recoveries.may_follow(1, 60 << EPOCH_SHIFT) and front.recoveries.may_follow(1, 7)


def test_a_token_that_is_revoked_after_its_recovery_undoes_nothing(front):
    front.hear_of([Recovery(1, 0, 50, "early", 0, cleared_in=0), Recovery(1, 0, 50, "early", 0)])
    assert front.recoveries.may_follow(1, FORCED) and not front.recoveries.may_follow(1, 7)


def test_an_earlier_shard_of_the_same_number_holds_no_later_one_back(front):
    front.hear_of([Recovery(1, 0, 50, "admin", 0)])
    front.learn(replace(front.view, version=9, born={1: 9}))
    assert front.recoveries.may_follow(1, 1)


@pytest.mark.parametrize("news", ["view", "shard"])
def test_what_a_returning_node_knows_as_revoked_is_revoked_again(front, news):
    async def ask_catalog(call, reply):
        asked.append(call)
        return front.view

    async def settle():
        front._settle_recoveries()
        await front._settling

    old, asked = replace(front.view, version=7, revoked=["early", "lost", "node-a"]), []
    front.ask_catalog = ask_catalog
    front.hear_of([recovery := Recovery(0, 0, 50, "admin", 0)])
    front.learn(replace(front.view, version=FORCED + 1))
    front.notice(FromShard, NewView(old) if news == "view" else Revoked(dict.fromkeys(old.revoked, 7)))
    front.learn(replace(front.view, version=FORCED + 2, revoked=["early"]))
    assert front.view.revoked == ["early", "lost"]
    asyncio.run(settle())
    assert asked == [RevokeToken(id="lost"), ReadView()]
    assert front.recoveries.all == [replace(recovery, cleared_in=50)]


def test_a_client_carries_a_recovery_to_another_front_and_can_make_none_up(front):
    recovery, config = Recovery(1, 0, 50, "admin", 0), front.config
    clients = Clients(SimpleNamespace(mesh=front, config=config))
    [proof] = signed([recovery], config.secret, config.cluster)
    foreign = signed([recovery], config.secret, "restored") + signed([recovery], b"guess", config.cluster)
    assert verified([b"", proof[:-1] + b"\1", *foreign], config.secret, config.cluster) == []
    link = SimpleNamespace(send=lambda notice: clients.notice(link, notice))
    client = SimpleNamespace(_proofs=[], _open_peers=lambda: [SimpleNamespace(link=link)])
    assert front.recoveries.may_follow(1, 7)
    Connection.notice(client, None, Proofs([proof]))
    assert not front.recoveries.may_follow(1, 7)
