"""The catalog after a forced recovery, and its guards against late copies of calls."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tallyhouse.catalog.commands import Adopt, ClaimFounding, NoteTokens, Reconcile, Reshape
from tallyhouse.consensus.ballot import EPOCH_SHIFT, epoch
from tallyhouse.errors import NotFound, Unavailable
from tallyhouse.replica.catalog import CatalogApp
from tallyhouse.wire.api import (
    UNSEEN,
    AddNode,
    ListTokens,
    OpenJob,
    ReadView,
    RemoveNode,
    RevokeToken,
    TokenInfo,
)
from tests.catalog.test_service import VIEW, Group, spec

RECOVERED = replace(VIEW, version=7 << EPOCH_SHIFT)


def recover(group, shards=(1, 2, 3)):
    group.do(Adopt(view=RECOVERED, tokens=[], gap=1000))
    for shard in shards:
        group.do(Reconcile(shard=shard, jobs=[]))


def test_a_new_epochs_leader_adopts_its_best_view_above_every_abandoned_one_and_skips_ids():
    mesh = SimpleNamespace(view=replace(VIEW, version=5, revoked=["t"], founding=[3]))
    app = CatalogApp(Mock(mesh=mesh, links=set()))
    app.service.lead(3 << EPOCH_SHIFT, 0)
    for _ in range(3):
        app.flush()
        if entry := app.service.propose(0):
            app.service.apply(entry, 0)
    stored = app.service.catalog.stored
    assert (epoch(stored.view.version), stored.view.revoked, stored.view.founding) == (3, ["t"], [])
    assert 1 << 20 <= stored.last_job <= 1 << 24
    mesh.view = replace(VIEW, version=900)
    app.flush()
    assert app.service.propose(0) is None


def test_no_name_is_given_out_until_every_shard_has_listed_its_jobs():
    survivor, group = replace(Group().create("j"), shard=3, state="made", first=None), Group()
    recover(group, shards=[1, 2])
    assert isinstance(group.create("j"), Unavailable)
    assert isinstance(group.do(OpenJob(name="j")), Unavailable)
    assert group.do(Reconcile(shard=3, jobs=[survivor])) == []
    assert group.create("j") == survivor
    assert group.create("k").id > 1000


def test_of_two_jobs_with_one_name_the_newer_is_kept():
    group = Group()
    old = group.create("j")
    new = replace(old, id=9, shard=2)
    assert group.do(Reconcile(shard=2, jobs=[new])) == [old]
    assert group.do(Reconcile(shard=1, jobs=[old])) == [old]
    assert group.do(OpenJob(name="j")) == new


def test_a_token_whose_issue_was_lost_can_be_listed_and_revoked():
    group = Group()
    assert isinstance(group.do(RevokeToken(id="idle")), NotFound)
    recover(group)
    group.do(NoteTokens(tokens=[TokenInfo(id="busy", role="admin")]))
    assert group.do(RevokeToken(id="idle")) is None
    assert [(each.id, each.revoked) for each in group.do(ListTokens())] == [("busy", False), ("idle", True)]
    assert isinstance(group.do(RevokeToken(id="node-a")), NotFound)


@pytest.mark.parametrize("end", ["gone", "refused"])
def test_a_late_copy_of_a_create_does_not_bring_the_job_back(end):
    group = Group()
    first = OpenJob(name="j", spec=spec(), seen=UNSEEN)
    create = replace(first, seen=group.do(first))
    assert isinstance(group.do(OpenJob(name="j")), NotFound)
    job = group.do(create)
    assert group.do(create) == group.do(first) == job
    group.mark(job, end)
    assert group.do(first) == group.do(create) == job.id
    assert group.do(replace(first, seen=job.id + 1)) == job.id  # from a history that was abandoned
    assert isinstance(group.do(OpenJob(name="j")), NotFound)
    assert group.do(replace(first, seen=job.id)).id > job.id


def test_other_creates_and_the_deletes_of_older_jobs_do_not_hold_up_a_create():
    group = Group()
    old = group.create("old")
    seen = group.do(OpenJob(name="j", spec=spec(), seen=UNSEEN))
    group.mark(old, "gone")
    group.create("other")
    assert group.do(OpenJob(name="j", spec=spec(), seen=seen)).name == "j"


def test_a_late_copy_of_a_change_of_nodes_does_not_undo_a_later_one():
    group = Group()
    add, remove = AddNode(name="d", address="d:1", seen=0), RemoveNode(name="d", seen=1)
    assert group.do(add) is group.do(remove) is None
    group.do(Reshape(view=replace(VIEW, version=3)))
    assert group.do(add) == 3 and "d" not in group.do(ReadView()).nodes
    assert group.do(replace(add, seen=3)) is None
    assert group.do(remove) == 4 and not group.do(ReadView()).nodes["d"].leaving


def test_a_shard_that_is_laid_out_afresh_is_founded_afresh():
    group = Group()
    group.do(Reshape(view=replace(VIEW, version=1, founding=[3], born={3: 1})))
    assert group.do(ClaimFounding(group=3, node="a", nonce=b"crashed", born=1))
    group.do(Reshape(view=replace(VIEW, version=2, founding=[3], born={3: 2})))
    assert group.do(ClaimFounding(group=3, node="a", nonce=b"slow", born=1)) == []
    assert group.do(ClaimFounding(group=3, node="a", nonce=b"new", born=2)) == list("abc")


def test_a_recovery_keeps_the_logs_revocations_whatever_view_the_operator_trusted():
    app = CatalogApp(Mock(mesh=SimpleNamespace(view=replace(VIEW, version=9)), links=set()))
    app.service.catalog.apply(Adopt(view=replace(VIEW, version=2, revoked=["leaked"]), tokens=[]))
    app.service.lead(3 << EPOCH_SHIFT, 0)
    app.flush()
    app.service.apply(app.service.propose(0), 0)
    view = app.service.catalog.stored.view
    assert (epoch(view.version), view.revoked) == (3, ["leaked"])
