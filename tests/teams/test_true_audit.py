"""Nothing is done without an event, or under another token's name."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.wire.api import IssueToken
from tests.catalog.test_service import Group
from tests.client.conftest import shared  # noqa: F401
from tests.web.api import JOB, Api

# ruff: noqa: F811


def test_only_the_request_that_issued_a_token_gets_it_again_even_after_a_snapshot():
    group, call = Group(), IssueToken(id="t", role="reader", request=b"first")
    assert group.do(call) is None
    for replica in group.leader, group.follower:
        replica.restore(replica.snapshot()(), 0)
    assert group.do(call) is None
    assert isinstance(group.do(replace(call, request=b"second")), th.Conflict)


@pytest.mark.slow
def test_a_token_cannot_be_copied_by_issuing_its_id(shared):
    with th.connect(shared.profile("admin")) as admin:
        admin.call(IssueToken(id="once", role="reader"), str)
        for call in (
            IssueToken(id="once", role="reader"),
            IssueToken(id="admin", role="admin", note="admin.toml"),
        ):
            with pytest.raises(th.Conflict, match="has been used"):
                admin.call(call, str)


@pytest.mark.slow
def test_cancels_that_meet_in_one_node_are_each_put_down_once_to_their_own_tokens(shared):
    names = ["ann", "bob", "cat", "dan", "eve", "fay"]
    apis = {name: Api(shared) for name in names}
    with th.connect(shared.profile("admin")) as admin, ThreadPoolExecutor(len(names)) as pool:
        job = admin.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=5, paused=True)
        for name, api in apis.items():
            api.token = admin.call(IssueToken(id=name, role="submitter"), str)
            job.submit(0, key=name)
        list(pool.map(lambda name: apis[name]("POST", JOB + "/cancel", {"keys": [name]}, job="j"), names))
        cancels = [event for event in admin.audit(job="j") if event.action == "cancelled"]
    assert sorted(event.token for event in cancels) == names
    assert min(event.count for event in cancels) == 1  # a resent call counts again
