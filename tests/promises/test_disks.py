"""What receipts and reads owe to disks that stall, rot or come back empty."""

import re
import shutil
import time

import pytest

import tallyhouse as th
from tests.promises import faults, report
from tests.promises.fleet import question
from tests.promises.record import RESTART_S
from tests.promises.trial import HEAL_S, Trial

JOB = {"aggregate": "sum", "fanout": 10, "every": 0.5, "deadline": 2, "late": "carry"}
JOBS = {"j": JOB | {"input": question("q", work_s=1)}}

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


@pytest.mark.parametrize("spared", ["leader", "follower"])
def test_no_receipt_comes_while_only_one_disk_syncs(tmp_path, spared):
    with Trial(tmp_path, JOBS, [10], shards=1) as trial:
        time.sleep(2)
        leader = trial.leader(1)
        stalled = faults.others(trial, leader if spared == "leader" else faults.others(trial, leader)[0])
        with trial.fault("stall majority", stalled, outage=True), faults.stalled_disks(trial, stalled):
            began = time.monotonic()
            time.sleep(3)
            ended = time.monotonic()
        time.sleep(RESTART_S + 2)
        record = trial.finish()
    assert not report.broken(record)
    told = [record.outcomes[seat][0] for seat, (at, _) in record.results.items() if began < at < ended]
    receipts = [at for at, state, _, _ in told if state == "counted"]
    assert receipts and min(receipts) > ended


def test_a_running_leader_mends_its_rotten_files_and_keeps_its_vote(tmp_path):
    def rot(path, pattern):
        with open(path, "r+b") as file:
            for found in list(re.finditer(pattern, file.read(), re.DOTALL)):
                file.seek(found.end() - 1)
                file.write(bytes([found[0][-1] ^ 0x10]))

    with Trial(tmp_path, JOBS, [10], shards=1) as trial:
        digest = trial.client.job("j").seal(2).digest
        trial.client.job("j").seal(8)
        node = trial.leader(1)
        data = trial.cluster.config(node).data
        with trial.fault("rot", [node], workers=False):
            rot(min(data.glob("group-1/log-*")), rb"^.{1000}")
            for path in data.rglob("history.sqlite*"):
                rot(path, re.escape(bytes.fromhex(digest)))
            limit = time.monotonic() + HEAL_S
            for found in ("is damaged: a record", "history in"):
                while found not in trial.cluster.log(node).read_text():
                    assert time.monotonic() < limit, found
                    time.sleep(0.1)
        faults.kill(trial, faults.others(trial, node)[0], 3)
        assert not report.broken(trial.finish())


def test_the_cluster_stops_and_says_so_when_most_disks_are_empty(cluster):
    with th.connect() as client:
        client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=0.1).submit("kept").result()
    for node in cluster.names:
        cluster.kill(node)
    for node in ("b", "c"):
        shutil.rmtree(cluster.config(node).data)
    cluster.start(wait=False)
    with th.connect(cluster.profile("admin"), node="a") as client:
        client.status()  # its processes are up
        with th.connect(timeout=3 * RESTART_S) as hasty, pytest.raises(TimeoutError):
            hasty.job("j").submit("next")
        status = client.status()
    assert not any(status.leaders) and status.live.count is None
    assert "accept-data-loss" in str([node.waiting + node.alarms for node in status.nodes])
