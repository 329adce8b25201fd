"""Late results that are woken again and again must not keep older ones from their outcomes."""

from unittest.mock import Mock

import numpy as np

from tallyhouse.gateway.results import ResultQueue
from tallyhouse.model.outcome import Code
from tallyhouse.wire.mesh import RESULT, round_key


def test_old_results_are_sent_though_woken_ones_would_fill_every_report(monkeypatch):
    """The leader is overloaded. Each of job 1's rounds has sealed by the time that its late work comes."""
    monkeypatch.setattr(ResultQueue, "_present", lambda self, batch: batch)
    queue = ResultQueue(Mock(worker=[0]), Mock(), Mock(open={}, answered={}))
    line = np.zeros(60_000, RESULT)
    line["key"] = [round_key(1, 1), round_key(2, 1)] * 30_000
    queue.add((line, []))
    answered = 0
    for step in range(400):
        queue.wake([1])
        queue.upkeep(True, 0.01, step / 20)
        rows, _ = queue.take_batch()
        is_old = rows["key"] == round_key(2, 1)
        queue.settle([np.where(is_old, Code.TOO_OLD, Code.WAIT).astype("<u4").tobytes()])
        answered += is_old.sum()
    assert answered == 30_000


def test_a_line_that_has_stood_is_sent_within_seconds_though_reports_are_few(monkeypatch):
    monkeypatch.setattr(ResultQueue, "_present", lambda self, batch: batch)
    queue = ResultQueue(Mock(worker=[0]), Mock(), Mock(open={}, answered={}))
    for second in range(60):
        late = np.zeros(2000, RESULT)
        late["key"], late["word"] = round_key(1, 1), second
        queue.add((late, []))
        queue.upkeep(True, 0.01, second)
        rows, _ = queue.take_batch()
        queue.settle([np.full(len(rows), Code.TOO_OLD, "<u4").tobytes()])
    assert rows["word"].min() > 59 - 8
