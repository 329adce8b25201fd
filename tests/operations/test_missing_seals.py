"""A backup fails if it lacks a seal that should exist."""

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.backup import file, take
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated.records import seal_key
from tallyhouse.wire.backup import HistoryPage
from tests.operations.helpers import run


@pytest.mark.slow
def test_a_missing_seal_fails_it_unless_the_job_had_a_keep_or_the_loss_is_allowed(tmp_path):
    with LocalCluster(nodes=1, gateways=1) as cluster, th.connect(cluster.profile("admin")) as client:
        usual = {"handler": "nobody", "aggregate": th.Sum(), "fanout": 1, "deadline": 0.2}
        jobs = [client.job(name, **usual) for name in ("kept", "expiring")]
        jobs[1].update(keep=600)
        for job in jobs * 2:
            job.submit(0).result(30)
        jobs[1].update(keep=None)
        parts = list(take.parts(client.call))
    lost = {seal_key(job.id, 1) for job in jobs}
    for at, part in enumerate(parts):
        if isinstance(part, HistoryPage):  # the others come twice, as those that were logged again can
            parts[at] = replace(part, records=2 * [each for each in part.records if each.key not in lost])
    file.write(path := tmp_path / "backup", parts)
    refusal = run("backup", "--check", path, status=1)
    assert "'kept' lacks 1 of its 2 seals" in refusal and "expiring" not in refusal
    assert "has all the rest" in run("backup", "--check", "--allow-missing", path)
