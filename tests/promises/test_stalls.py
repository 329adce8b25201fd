"""How much lateness the machine's stalls excuse."""

import pytest

from tests.promises.record import Record


@pytest.mark.parametrize(
    ("stalls", "excused_s"),
    [
        ([("machine", 1, 2)], 1),
        ([("machine", 1, 2), ("disk", 1, 2)], 1),
        ([("machine", 1, 3), ("core", 2, 4)], 3),
        ([("machine", 1, 2), ("disk", 3, 4), ("workers", 5, 6)], 2),
        ([("machine", 9, 12)], 1),
    ],
)
def test_a_pause_counts_once_though_a_wait_saw_it_too(stalls, excused_s):
    record = Record([*(["stall", *stall] for stall in stalls), ["end", 20]])
    assert record.starved(0, 10, excused_s) and not record.starved(0, 10, excused_s + 0.1)
