"""Results of retired rounds get their outcomes from history, each read of which is slow in an overload."""

from unittest.mock import patch

import numpy as np
import pytest

from tallyhouse import limits
from tallyhouse.model.outcome import Code
from tallyhouse.wire.calls import Recall
from tallyhouse.wire.mesh import RESULT, round_key
from tests.replica.test_simulated_shard import story_of


@pytest.mark.parametrize(("read_bytes", "most_reads"), [(limits.MIB, 2), (1, 122)])
def test_many_rounds_share_a_read_if_they_fit_in_one(read_bytes, most_reads):
    with story_of(0) as story:
        for number in range(60):
            story.call(story.submit(f"key {number}"))
        story.until(lambda: story.leader.apps[1].service.machine.jobs[1].retired == 60)
        rows, archive = np.zeros(61, RESULT), story.leader.apps[1].archive
        rows["key"] = [round_key(9, 1), *(round_key(1, number) for number in range(1, 61))]
        with (
            patch("tallyhouse.replica.history.reads.PAGE_BYTES", read_bytes),
            patch.object(archive, "get_first", wraps=archive.get_first) as read,
        ):
            outcomes = story.ask(story.leader, Recall(rows=rows.tobytes()))
        assert np.frombuffer(outcomes, "<u4").tolist() == [Code.UNKNOWN] + [Code.TOO_OLD] * 60
        assert read.call_count <= most_reads
