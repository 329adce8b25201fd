"""A backup fails if it lacks a seal that should exist."""

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.backup import file, take
from tallyhouse.backup.survey import Contents
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated.records import seal_key
from tallyhouse.wire.backup import HistoryPage
from tests.operations.helpers import run
from tests.rounds.bench import Bench


@pytest.mark.slow
def test_a_missing_seal_fails_it_unless_the_job_had_a_keep_or_the_loss_is_allowed(tmp_path):
    with LocalCluster(nodes=1, gateways=1) as cluster, th.connect(cluster.profile("admin")) as client:
        usual = {"handler": "nobody", "aggregate": th.Sum(), "fanout": 1, "deadline": 0.2}
        jobs = [client.job(name, **usual) for name in ("kept", "expiring")]
        jobs[1].update(keep=600)
        jobs.append(client.job("for a day", **usual, keep=86_400))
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
    assert "'for a day' lacks 1 of its 2 seals" in refusal
    assert "has all the rest" in run("backup", "--check", "--allow-missing", path)


def test_in_an_old_job_with_a_keep_only_a_seal_after_a_recent_one_is_missed():
    machine = Bench(keep=86_400).shard.machine
    machine.clock, machine.jobs[1].sealed = 1e6, 5
    samples = {1: [(2, 1e6 - 86_000), (4, 1e6 - 100)]}
    contents = Contents(None, {1: machine}, {1: [2, 4]}, samples)
    assert contents.holes == ["job 'job' lacks 1 of its 5 seals"]
