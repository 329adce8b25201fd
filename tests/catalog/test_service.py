from collections import Counter
from pathlib import Path

import msgspec
import pytest

from tallyhouse.aggregates import Sum
from tallyhouse.catalog.commands import Adopt, Mark, Measured, Relist, Reshape, Weigh
from tallyhouse.catalog.service import CatalogService
from tallyhouse.errors import Conflict, Invalid, NotFound, NotLeader, Unauthorized
from tallyhouse.model.audit import Author
from tallyhouse.model.job import JobSpec
from tallyhouse.model.view import NodeInfo, View
from tallyhouse.wire.api import AddNode, IssueToken, ListTokens, OpenJob, RemoveNode, RevokeToken, SetStore

VIEW = View(0, {name: NodeInfo(f"{name}:1") for name in "abc"}, [list("abc")] * 4)


def spec(fanout=10):
    return JobSpec(handler="h", aggregate=Sum(), fanout=fanout, deadline=2, every=2)


class Group:
    def __init__(self, view=VIEW):
        self.leader, self.follower = CatalogService(), CatalogService()
        self.leader.lead(1, 0)
        self.do(Adopt(view=view, tokens=[]))

    def do_all(self, commands):
        replies = []
        for command in commands:
            self.leader.submit(command, replies.append)
        while entry := self.leader.propose(0):
            self.leader.apply(entry, 0)
            self.follower.apply(entry, 0)
        assert self.leader.snapshot()() == self.follower.snapshot()()
        return replies

    def do(self, command):
        return self.do_all([command])[0]

    def create(self, name, fanout=10):
        return self.do(OpenJob(name=name, spec=spec(fanout), input=b"first"))

    def mark(self, job, event):
        return self.do(Mark(name=job.name, job=job.id, event=event))


@pytest.fixture
def group():
    return Group()


def test_new_jobs_avoid_a_busy_shard_at_first_and_a_burst_of_them_is_spread(group):
    group.do(Measured(loads={1: 10**12}))
    shards = [group.create(f"j{k}").shard for k in range(60)]
    assert 1 not in shards[:10]
    assert Counter(shards) == {1: 20, 2: 20, 3: 20}


def test_500_jobs_created_at_once_are_balanced_by_load(group):
    jobs = group.do_all(OpenJob(name=f"j{k}", spec=spec(max(50, 20_000 // k))) for k in range(1, 501))
    assert [job.id for job in jobs] == list(range(1, 501))
    loads = Counter()
    for job in jobs:
        loads[job.shard] += job.load
    assert loads.keys() == {1, 2, 3}
    assert max(loads.values()) < 1.01 * min(loads.values())


def test_a_closed_job_makes_room(group):
    big, *_ = [group.create(name, fanout) for name, fanout in [("a", 900), ("b", 10), ("c", 10)]]
    group.do(Weigh(name="a", job=big.id, load=0))
    assert group.create("d").shard == big.shard


def test_an_interrupted_create_is_handed_to_the_next_attach(group):
    assert isinstance(group.do(OpenJob(name="j")), NotFound)
    job = group.create("j")
    assert group.do(OpenJob(name="j")).first.input == b"first"
    group.mark(job, "made")
    assert group.do(OpenJob(name="j")).first is None


def test_a_refusal_frees_the_name_unless_the_job_was_made(group):
    refused = group.create("j")
    group.mark(refused, "refused")
    assert group.mark(refused, "made") is None
    job = group.create("j")
    group.mark(job, "made")
    assert group.mark(job, "refused").state == "made"


def test_a_recreated_job_is_new_and_survives_a_late_delete(group):
    old = group.create("j")
    group.mark(old, "deleting")
    assert group.mark(old, "made").state == "deleting"
    group.mark(old, "gone")
    new = group.create("j")
    assert new.id > old.id
    assert group.mark(old, "deleting") is group.mark(old, "gone") is None
    assert group.do(OpenJob(name="j")) == new


def test_state_stays_flat_as_jobs_come_and_go(group, monkeypatch):
    def come_and_go(numbers):
        jobs = group.do_all(OpenJob(name=f"j{k}", spec=spec()) for k in numbers)
        group.do_all(Mark(name=job.name, job=job.id, event="gone") for job in jobs)

    monkeypatch.setattr("tallyhouse.catalog.state.GONE_NAMES", 300)
    come_and_go(range(1000, 1600))  # which fills the list of deleted names
    empty = len(group.leader.snapshot()())
    come_and_go(range(2000, 4000))
    assert len(group.leader.snapshot()()) < empty + 8


def test_relisted_jobs_get_their_names_back_and_their_ids_are_not_reused(group):
    lost = group.do_all(OpenJob(name=f"j{k}", spec=spec()) for k in range(5))
    recovered = Group()
    recovered.do(Relist(jobs=lost))
    assert recovered.do(OpenJob(name="j3")) == lost[3]
    assert recovered.create("new").id == 6


def test_a_step_from_an_old_view_cannot_undo_a_revocation(group):
    group.do(IssueToken(id="t", role="reader"))
    assert isinstance(group.do(IssueToken(id="t", role="admin")), Conflict)
    assert isinstance(group.do(RevokeToken(id="typo")), NotFound)
    group.do(RevokeToken(id="t"))
    group.do(Reshape(view=msgspec.structs.replace(VIEW, version=1)))
    assert [(token.id, token.revoked) for token in group.do(ListTokens())] == [("t", True)]


def test_a_founding_shard_takes_no_jobs(group):
    group.do(Reshape(view=msgspec.structs.replace(VIEW, version=1, founding=[3])))
    assert {group.create(f"j{k}").shard for k in range(6)} == {1, 2}


def test_a_deposed_leader_fails_what_waits(group):
    replies = []
    group.leader.submit(ListTokens(), replies.append)
    group.leader.propose(0)
    group.leader.submit(ListTokens(), replies.append)
    group.leader.follow(0)
    assert [type(reply) for reply in replies] == [NotLeader] * 2
    with pytest.raises(NotLeader):
        group.leader.submit(ListTokens(), replies.append)


def test_a_snapshot_is_of_the_moment_it_was_taken(group):
    first = group.create("a", 900)
    capture = group.leader.snapshot()
    second = group.create("b")
    group.mark(first, "made")
    for service in group.leader, group.follower:
        service.restore(capture(), 0)
    assert group.do(OpenJob(name="a")) == first
    assert group.create("b") == second


def test_stored_formats():
    snapshot, entry = msgspec.msgpack.decode(Path(__file__).with_name("catalog-v1.msgpack").read_bytes())
    service = CatalogService()
    service.restore(snapshot, 0)
    service.apply(entry, 0)
    stored = service.catalog.stored
    assert {job.name: job.state for job in stored.jobs.values()} == {"old": "made", "new": "creating"}
    assert stored.view.revoked == ["t"]
    with pytest.raises(Invalid, match="format 99"):
        service.restore(msgspec.msgpack.encode((99, {})), 0)


@pytest.mark.parametrize(
    "command",
    [
        RevokeToken(id="x"),
        IssueToken(id="z", role="admin"),
        AddNode(name="d", address="d:1"),
        RemoveNode(name="a"),
        SetStore(store="s3://bucket"),
        OpenJob(name="j", spec=spec()),
    ],
)
def test_a_command_is_refused_if_an_earlier_one_in_the_log_revoked_its_author(group, command):
    group.do_all([IssueToken(id=id, role="admin") for id in "xy"])
    late = msgspec.structs.replace(command, author=Author("y", 0))
    revoked, refused = group.do_all([RevokeToken(id="y", author=Author("x", 0)), late])
    assert revoked is None and isinstance(refused, Unauthorized)
    assert [(token.id, token.revoked) for token in group.do(ListTokens())] == [("x", False), ("y", True)]
    stored = group.leader.catalog.stored
    assert (stored.view.nodes, stored.view.store, stored.jobs) == (VIEW.nodes, "", {})


def test_a_cluster_of_one_node_takes_no_other_that_would_seem_to_hold_a_copy():
    group = Group(View(0, {"a": NodeInfo("a:1")}, [["a"], ["a"]]))
    refusal = group.do(AddNode(name="b", address="b:1"))
    assert isinstance(refusal, Conflict) and "tallyhouse restore" in str(refusal)
    assert group.do(AddNode(name="g", address="g:1", replicas=False)) is None
    assert group.leader.catalog.stored.view.nodes.keys() == {"a", "g"}
