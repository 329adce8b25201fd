"""Long rounds with a slow minority keep every seat, and the checks catch faults planted in their record."""

import time

import msgspec
import pytest

from tests.promises import faults, report
from tests.promises.record import Record, read_folder
from tests.promises.trial import PANEL_SLOTS, Trial, panel_jobs

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


def seals(lines, job):
    return [line[3] for line in lines if line[0] == "seal" and line[1] == job]


def give_up_a_live_worker(lines):
    """In every round, and so in those that a fault struck."""
    for seal in seals(lines, "everyone")[1:]:
        seal["silent"] += 1


def bench_for_a_shorter_deadline(lines):
    """A slow worker, which has missed only the hasty job's deadlines, is offered no seat in a long round."""
    lines[:] = [line for line in lines if line[:4] != ["task", "w0-0", "everyone", 3]]
    seals(lines, "everyone")[2]["unoffered"] += 1


def close_a_vote_early(lines):
    seals(lines, "vote")[0].update(value=["pass", {"pass": 9, "fail": 7}], owed=2)


def name_the_loser(lines):
    seals(lines, "vote")[0]["value"][0] = "neither"


def risk_a_second_worker(lines):
    task = next(line for line in lines if line[0] == "task" and line[2] == "once")
    lines.append(["task", "w0-0" if task[1] != "w0-0" else "w0-1", *task[2:]])


PLANTS = {
    "silent though nothing was lost": give_up_a_live_worker,
    "unoffered beside a worker that could take it": bench_for_a_shorter_deadline,
    "vote closed undecided": close_a_vote_early,
    "wrong result": name_the_loser,
    "too many attempts": risk_a_second_worker,
}


@pytest.mark.parametrize(
    ("relays", "fault"),
    [(0, faults.freeze), (2, faults.kill_relay), (2, faults.terminate_relay), (2, faults.freeze_relay)],
)
def test_no_seat_is_lost_and_every_planted_fault_is_caught(tmp_path, relays, fault):
    with Trial(tmp_path, panel_jobs(20), [10, 10], relays=relays, slots=PANEL_SLOTS) as trial:
        time.sleep(6)
        fault(trial, trial.leader(1), 4)
        time.sleep(3)
        record = trial.finish()
    assert not report.broken(record)
    assert {seal.fresh for (job, _), seal in record.seals.items() if job == "everyone"} == {20}
    encoded = msgspec.json.encode(list(read_folder(tmp_path)))
    for rule, change in PLANTS.items():
        change(planted := msgspec.json.decode(encoded))
        assert rule in {finding.rule for finding in report.check(Record(planted))}
