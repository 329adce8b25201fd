"""Nodes are stopped politely in turn, under a deadline that leaves a moved worker almost no grace."""

import time

import pytest

from tests.promises import faults, report
from tests.promises.fleet import question
from tests.promises.trial import Trial

pytestmark = pytest.mark.slow

JOB = {"aggregate": "sum", "fanout": 150, "deadline": 2, "every": 0.1, "quorum": 1}


def test_no_round_gives_up_on_a_worker(tmp_path):
    jobs = {"sum": JOB | {"input": question("same", least_s=0.5, work_s=0.2)}}
    with Trial(tmp_path, jobs, [50] * 3, shards=1) as trial:
        for node in "abc":
            time.sleep(5)
            faults.terminate(trial, node, 3)
        record = trial.finish()
    assert len(record.seals) > 100
    assert not [finding for finding in report.check(record) if not finding.starved]
