"""Which replicas make a majority while the third node is down."""

import shutil
from contextlib import closing

import pytest

import tallyhouse as th
from tests.promises.by_hand import ByHand
from tests.promises.record import RESTART_S

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_restarted_replica_counts_at_once_and_a_rebooted_one_when_confirmed(cluster, rebooted):
    with th.connect() as client, closing(ByHand(cluster.profile("worker"), "h")) as worker:
        job = client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=2)
        worker.connect("a")
        cluster.kill("c")
        asked = job.submit("only a and b hold this")
        worker.answer(worker.ticket(1), 7)
        before = asked.result(timeout=10)
        cluster.kill("b")
        if rebooted:
            shutil.rmtree(cluster.config("b").marks)
        cluster.restart("b")
        with th.connect(node="b", timeout=30) as on_b:
            on_b.live()  # its processes are up
        if rebooted:
            with th.connect(timeout=2 * RESTART_S) as hasty, pytest.raises(TimeoutError):
                hasty.job("j").submit("next", key="k")
            cluster.restart("c")
        with th.connect(timeout=30 if rebooted else RESTART_S) as later:
            assert later.job("j").submit("next", key="k").round == 2
            assert later.job("j").seal(1).record == before.record and before.value == 7
