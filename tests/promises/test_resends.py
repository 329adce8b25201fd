"""A worker whose receipt was lost sends its result again."""

import time
from contextlib import closing

import pytest

import tallyhouse as th
from tests.promises.by_hand import ByHand
from tests.worker.hosts import leader_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "forget_s", [0, pytest.param(135, marks=[pytest.mark.idle, pytest.mark.timeout(300)])]
)
def test_every_resend_gets_the_first_receipt_and_none_is_carried(cluster, forget_s):
    def resend(nodes):
        for node in nodes:
            worker.connect(node)
            worker.answer(ticket, 7)
            assert worker.outcome(ticket) == 1

    with th.connect() as client, closing(ByHand(cluster.profile("worker"), "h")) as worker:
        job = client.job(
            "once", handler="h", aggregate=th.Sum(), fanout=1, deadline=2, close="deadline", late="carry",
            late_window=3,
        )  # fmt: skip
        worker.connect("a")
        first = job.submit("first")
        ticket = worker.ticket(1)
        worker.answer(ticket, 7)
        resend(cluster.names)
        with pytest.raises(th.NotFound):
            job.seal(1, timeout=0)
        assert first.result(timeout=10).value == 7

        job.update(deadline=600, close="quorum")
        job.submit("open to late work")
        resend(cluster.names)
        leader = leader_of(client, job.info().shard)
        cluster.kill(leader)
        resend(set(cluster.names) - {leader})

        time.sleep(4 + forget_s)  # past the window for late work
        for node in cluster.names:
            cluster.kill(node)
        time.sleep(1)
        cluster.start()
        resend(cluster.names)
        worker.answer(worker.ticket(2), 100)
        seal = job.seal(2, timeout=10)
        assert (seal.value, seal.fresh, seal.late) == (100, 1, 0)
        assert job.seal(1).contributors() == [("by-hand", 1, 0)]
