"""Single faults under load, each followed by every check."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import psutil
import pytest

from tests.promises import faults, report
from tests.promises.fleet import question
from tests.promises.trial import Trial

pytestmark = pytest.mark.slow

JOB = {"aggregate": "sum", "fanout": 10, "quorum": 0.8, "every": 0.2, "deadline": 2, "input": question("q")}


def lengthy(*values):
    return pytest.param(*values, marks=pytest.mark.timeout(300))


def counts(record, began, ended):
    return [count for _, asked, at, count, _ in record.rows["live"] if began <= asked and at <= ended]


@pytest.mark.parametrize("seconds", [4, lengthy(10)])
@pytest.mark.parametrize("fault", [faults.freeze, faults.stall_disk])
def test_the_others_keep_sealing_while_the_leader_is_stuck(tmp_path, fault, seconds):
    with Trial(tmp_path, {"j": JOB}, [30], shards=1, proxies=True) as trial:
        time.sleep(2)
        fault(trial, trial.leader(1), seconds)
        time.sleep(1)
        record = trial.finish()
    assert not report.broken(record)
    (stuck,) = record.faults
    during = [seal for who, seal in record.seals.items() if stuck.began < record.starts[who] < stuck.ended]
    assert len(during) >= 5 * seconds - 1 and during[-3].status == "complete"


def test_the_others_keep_sealing_when_the_leader_has_a_stalled_disk_and_one_follower(tmp_path):
    with Trial(tmp_path, {"j": JOB}, [30], shards=1, proxies=True) as trial:
        time.sleep(2)
        leader = trial.leader(1)
        pair = [leader, faults.others(trial, leader)[0]]
        with trial.fault("cut link and stall disk", pair, front=False, partial=True):
            trial.network.cut([pair, pair[::-1]])
            time.sleep(1)
            with faults.stalled_disks(trial, [leader]):
                time.sleep(4)
            trial.network.cut([])
        time.sleep(1)
        record = trial.finish()
    assert not report.broken(record)


@pytest.mark.parametrize("fault", [faults.isolate, faults.mute, faults.deafen])
def test_a_reader_moves_on_when_its_node_is_cut_off_but_still_answers(tmp_path, fault):
    def follow():
        return [(seal.round, time.monotonic()) for seal in islice(job.seals(timeout=10), 30)]

    with Trial(tmp_path, {"j": JOB}, [10], shards=1, proxies=True) as trial, ThreadPoolExecutor() as pool:
        job = trial.client.job("j")
        reading = pool.submit(follow)
        job.seal(5)
        fault(trial, trial.client.status().node, 4)
        read = reading.result()
        record = trial.finish()
    assert not report.broken(record)
    assert [round for round, _ in read] == list(range(1, 31))
    assert all(at < record.starts["j", round] + JOB["deadline"] + 1 for round, at in read)


@pytest.mark.parametrize(
    "ways", [[1, -1], lengthy([1]), lengthy([-1])], ids=["both", "from_leader", "to_leader"]
)
@pytest.mark.parametrize("seconds", [3, lengthy(12)])
def test_rounds_keep_every_worker_while_the_leader_is_cut_from_one_node(tmp_path, ways, seconds):
    job = JOB | {"fanout": 30, "quorum": 1, "floor": 0.1, "input": question("q", work_s=0.3)}
    with Trial(tmp_path, {"j": job}, [30], shards=1, proxies=True) as trial:
        time.sleep(2.5)
        leader = trial.leader(1)
        pair = [leader, faults.others(trial, leader)[0]]
        faults.cut_partly(trial, "cut link", [pair[::way] for way in ways], seconds)
        time.sleep(1)
        record = trial.finish()
    assert not report.broken(record)
    (cut,) = record.faults
    during = [seal for who, seal in record.seals.items() if cut.began < record.starts[who] < cut.ended]
    assert 30 in [seal.fresh for seal in during[-7:-2]]


@pytest.mark.parametrize("fault", [faults.kill_majority, faults.cut_all, lengthy(faults.reboot_all)])
def test_a_time_without_a_majority_drops_no_slow_worker(tmp_path, fault):
    slow_minority = question("q", slow=0.4, slow_s=8)
    job = JOB | {"fanout": 30, "quorum": 1, "floor": 0.1, "every": 2, "deadline": 30, "input": slow_minority}
    with Trial(tmp_path, {"j": job}, [30], shards=1, proxies=True) as trial:
        time.sleep(3)
        fault(trial, trial.leader(1), 2)
        record = trial.finish()
    assert not report.broken(record)
    assert {seal.fresh for seal in record.seals.values()} == {30}


def in_processes(workers, most=250):
    """More would need most of a core, and their beats would come late."""
    return [min(most, workers - taken) for taken in range(0, workers, most)]


@pytest.mark.timed(alone=True)
@pytest.mark.parametrize("scale", [10, lengthy(1)])
def test_a_wave_of_silence_then_nearly_all_then_a_new_fleet(tmp_path, scale):
    def settle():
        time.sleep(3.5)
        moments.append(time.monotonic())

    size, moments = 1000 // scale, []
    job = JOB | {"fanout": size, "every": 0.5, "deadline": 1}
    first, second = in_processes(size * 3 // 10), in_processes(size * 7 // 10 - 10)
    with Trial(tmp_path, {"j": job}, [*first, *second, 10]) as trial:
        for wave in trial.fleets[: len(first)], trial.fleets[len(first) : -1]:
            for fleet in wave:
                trial.signal(fleet, "freeze")
            settle()
        trial.hire(*in_processes(size // 2) * 2)
        settle()
        record = trial.finish()
    assert not report.broken(record)
    expected = [(size * 7 // 10, "complete"), (10, "short"), (size + 10, "complete")]
    for at, (live, status) in zip(moments, expected, strict=True):
        assert set(counts(record, at - 1, at)) == {live}
        seal = [seal for who, seal in record.seals.items() if record.first_read[who] < at][-1]
        assert seal.status == status and seal.fresh <= live


@pytest.mark.parametrize("seconds", [8, lengthy(90)])
def test_workers_slower_than_the_deadline_leave_no_growing_queue(tmp_path, seconds):
    def memory():
        pids = [pid for node in trial.cluster.names for pid in trial.cluster.pids(node).values()]
        return sum(psutil.Process(pid).memory_info().rss for pid in pids)

    job = JOB | {"every": 0.05, "late": "carry", "late_window": 2, "input": question("q", least_s=3)}
    with Trial(tmp_path, {"j": job}, [10], shards=1) as trial:
        time.sleep(seconds * 2 / 3)
        before = memory()
        time.sleep(seconds / 3)
        info = trial.client.job("j").info()
        assert memory() < before * 1.05 and info.opened - info.sealed <= 2 / 0.05 + 5
        record = trial.finish()
    assert not report.broken(record)
    assert {(seal.status, seal.fresh, seal.owed) for seal in record.seals.values()} == {("short", 0, 10)}
