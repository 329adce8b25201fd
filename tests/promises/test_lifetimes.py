"""Where a worker, a job and a seal end."""

import time
from contextlib import closing

import pytest

import tallyhouse as th
from tallyhouse.model.outcome import Code
from tests.promises.by_hand import NOT_OFFERED, ByHand
from tests.worker.hosts import leader_of

JOB = {"handler": "h", "aggregate": th.Sum(), "fanout": 1, "deadline": 60, "late": "carry"}


def test_a_ticket_counts_for_no_other_worker_and_in_no_recreated_job(cluster):
    profile = cluster.profile("worker")
    with th.connect() as client, closing(ByHand(profile, "h")) as old, closing(ByHand(profile, "h")) as new:
        old.connect("a")
        deleted = client.job("j", **JOB)
        deleted.submit("same")
        ticket = old.ticket(1)
        old.close()
        new.connect("b")
        deleted.delete()
        asked = client.job("j", **JOB).submit("same")
        own = new.ticket(1, not_job=ticket[:4])  # it may also get the first job's seat, offered again
        old.connect("a")
        old.answer(ticket, 7)
        assert old.outcome(ticket) == Code.JOB_CLOSED  # the delete stopped its round
        with pytest.raises(th.NotFound):
            deleted.seal(1)
        for worker, node, stale in ((old, "c", own), (new, "b", ticket)):
            worker.connect(node)
            worker.answer(stale, 7)
            assert worker.outcome(stale) == NOT_OFFERED
        new.answer(own, 100)
        assert new.outcome(own) == 1
        seal = asked.result(timeout=10)
        assert (seal.value, seal.fresh, seal.late) == (100, 1, 0)


def test_a_receipt_is_kept_when_the_job_closes_and_its_leader_dies(cluster):
    with th.connect() as client, closing(ByHand(cluster.profile("worker"), "h")) as worker:
        job = client.job("j", **JOB | {"deadline": 3, "close": "deadline"})
        worker.connect("a")
        job.submit("only")
        worker.answer(ticket := worker.ticket(1), 7)
        assert worker.outcome(ticket) == 1
        job.close()
        cluster.kill(leader_of(client, job.info().shard))
        assert [seal.value for seal in job.seals(timeout=10)] == [7]


def test_a_round_past_its_retention_is_expired_on_every_node_and_never_missing(cluster):
    with th.connect() as client:
        job = client.job("j", **JOB | {"deadline": 0.1, "keep": 1})
        seal, limit = job.submit("first").result(), time.monotonic() + 30
    for node in cluster.names:
        with th.connect(node=node) as client, pytest.raises(th.Expired):
            while time.monotonic() < limit:
                assert client.job("j").seal(1, timeout=0).record == seal.record
                time.sleep(0.1)
