"""Workers that are real processes get real signals while the leader is killed."""

import time
from contextlib import ExitStack

import tallyhouse as th
from tests.promises import history
from tests.promises.child import read_lines
from tests.promises.clients import fingerprint
from tests.promises.fleet import HANDLER, Fleet, question
from tests.worker.hosts import leader_of

WORKERS = 8


def test_every_receipt_is_in_one_seal_on_every_node(cluster, tmp_path):
    with ExitStack() as cleanup, th.connect(cluster.profile("admin")) as client:
        fleets = [Fleet(cluster.profile("worker"), tmp_path, f"w{n}", 1) for n in range(WORKERS)]
        for fleet in fleets:
            cleanup.callback(fleet.kill)
        client.wait_for_workers(WORKERS, timeout=60)
        began = time.monotonic()
        job = client.job(
            "sum", handler=HANDLER, aggregate=th.Sum(), fanout=WORKERS, quorum=0.7, every=0.05, deadline=1,
            late="carry", input=question("same", work_s=0.3),
        )  # fmt: skip
        job.seal(10)
        leader = leader_of(client, job.info().shard)
        fleets[0].kill()
        fleets[1].freeze()
        cluster.kill(leader)
        killed_at = time.monotonic()
        fleets[2].kill()
        fleets[3].freeze()
        job.seal(job.info().opened + 30)
        fleets[1].thaw()
        fleets[3].thaw()
        thawed_at = time.monotonic()
        cluster.restart(leader)
        job.seal(job.info().opened + 40)
        job.close()
        reads = [
            ["read", "reader", "sum", seal.round, began, fingerprint(seal.record)] for seal in job.seals()
        ]

    lines = [line for fleet in fleets for line in read_lines(fleet.log) if line[0] != "connected"]
    told = {(w, origin, seat): rest for kind, w, _, origin, seat, *rest in lines if kind == "outcome"}
    receipts = {who: at for who, (at, state, _, _) in told.items() if state == "counted"}
    assert min(receipts.values()) < killed_at < max(receipts.values())
    assert {"w1-0", "w3-0"} <= {worker for (worker, _, _), at in receipts.items() if at > thawed_at}

    assert not history.broken([*lines, *reads, *history.history_lines(cluster, "sum", began)])
