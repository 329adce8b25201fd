from random import Random
from unittest.mock import Mock

import pytest

from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.tuning import Tuning


@pytest.mark.parametrize(
    ("took_s", "intervals", "is_due"), [(0.1, 1.3, True), (10, 5.9, False), (10, 10.1, True)]
)
def test_a_slow_snapshot_lets_the_log_grow_further_before_the_next(took_s, intervals, is_due):
    log, tuning = Mock(), Tuning()
    log.size_bytes.return_value, log.position.return_value.index = intervals * tuning.snapshot_bytes, 0
    machine = Machine(service=Mock(work=lambda: 0), log=log, tuning=tuning, random=Random(0))
    save = machine.next_save(False, 0.0)
    machine.saving = True
    assert machine.next_save(False, took_s) is None
    machine.saving = False
    machine.saved(save)
    assert bool(machine.next_save(False, took_s + 2)) == is_due
