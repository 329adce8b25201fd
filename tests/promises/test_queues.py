"""Throttled, cancelled and piled-up inputs outlast a failover, and the checks catch faults planted there."""

import time

import msgspec
import pytest

from tests.promises import backups, faults, report
from tests.promises.check_answers import CLOCK_S
from tests.promises.check_queues import RATE_S
from tests.promises.record import Record, read_folder
from tests.promises.test_checker import first
from tests.promises.trial import Trial, queue_jobs

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


def cancelled(lines):
    return first(lines, "seal", lambda _, __, seal: seal["cancelled"])


def run_a_cancelled_round(lines):
    _, job, round, seal = cancelled(lines)
    lines.append(["task", "w0-0", job, round, 0, 0.0, 0.0, seal["key"]])


def cancel_and_go_on(lines):
    """The input is made to have waited, as none does if its driver is slower than the job's rate."""
    told = Record(lines).starts["rated", 1] - 2 * CLOCK_S
    first(lines, "enqueued", lambda job, _, round, *__: (job, round) == ("rated", 1))[4:] = told, told
    lines.append(["cancel", "rated", None, told + 0.001, told + 0.002])


def allow_a_round_too_few(lines):
    """Than the job ran at its fastest, however slow that was."""
    starts = [line[3]["started"] for line in lines if line[:2] == ["seal", "rated"]]
    most = max(sum(began <= at < began + RATE_S for at in starts) for began in starts)
    job = first(lines, "job", lambda name, _: name == "rated")[2]
    job["rate"] = (most - 1.5) * job["fanout"] / (RATE_S + 1)


def without(kind, where=lambda *_: True):
    def change(lines):
        lines[:] = [line for line in lines if line[0] != kind or not where(*line[1:])]

    return change


def setting(kind, at, value, where=lambda *_: True):
    return lambda lines: first(lines, kind, where).__setitem__(at, value)


PLANTS = {
    "a cancelled round ran": run_a_cancelled_round,
    "started though cancelled": cancel_and_go_on,
    "withdrawn by no cancel": without("cancel"),
    "a round that nobody asked for": without("enqueued", lambda _, __, round, *___: round == 2),
    "over its rate": allow_a_round_too_few,
    "a backup failed": setting("backup", 3, "an error"),
    "a backup lacks a seal": setting("restored", 3, 0, lambda _, job, *__: job == "bystander"),
    "a backup lacks an input": setting("restored", 4, 0, lambda _, job, *__: job == "piled"),
    "a restored job asks something else": setting("asked again", 2, "rated"),
}


@pytest.mark.timed
def test_nothing_is_lost_or_comes_back_and_every_planted_fault_is_caught(tmp_path):
    with Trial(tmp_path, queue_jobs(), [10] * 4) as trial:
        time.sleep(8)
        with backups.being_taken(trial, "backup"):
            faults.kill(trial, trial.leader(trial.jobs["piled"]["shard"]), 1)
        time.sleep(3)
        trial.finish()
    backups.restore_all(tmp_path, "piled")
    lines = list(read_folder(tmp_path))
    assert not report.broken(Record(lines))
    encoded = msgspec.json.encode(lines)
    for rule, change in PLANTS.items():
        change(planted := msgspec.json.decode(encoded))
        assert rule in {finding.rule for finding in report.check(Record(planted))}
