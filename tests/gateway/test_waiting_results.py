"""Late work with no open round must not keep an overloaded cluster busy."""

from random import Random

import numpy as np

from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.results import LATE_ROWS, RECALL_ROWS, RETRY_ROWS, RETRY_S
from tallyhouse.model.outcome import Code
from tallyhouse.wire.mesh import RESULT, round_key

ROWS, JOBS = 40_000, 100


def queue_of(code):
    """Many jobs' results, mixed, that have all been given this answer."""
    queue = Gateway("a", b"secret", lambda token: None, Random(0), size=8).session(1).results
    rows = np.zeros(ROWS, RESULT)
    rows["seat"] = np.arange(ROWS)
    rows["key"] = [round_key(1 + row % JOBS, 1) for row in range(ROWS)]
    queue.answer((rows, []), np.full(ROWS, code, "<u4"))
    return queue


def send_all(queue):
    """Returns the rows that it sends. Each is told to wait again."""
    sent = []
    while batch := queue.take_batch():
        sent.append(batch[0])
        queue.settle([np.full(len(batch[0]), Code.WAIT, "<u4").tobytes()])
    return np.concatenate(sent)


def test_a_backlog_is_sent_again_a_little_at_a_time_and_each_result_gets_its_turn():
    queue, seats = queue_of(Code.WAIT), set()
    for turn in range(2 * ROWS // RETRY_ROWS):
        queue.upkeep(True, 0.0, turn * RETRY_S)
        sent = send_all(queue)
        assert len(sent) <= RETRY_ROWS
        seats.update(sent["seat"].tolist())
    assert len(seats) == ROWS


def test_the_results_of_a_job_that_has_opened_a_round_go_first():
    queue = queue_of(Code.WAIT)
    queue.upkeep(True, 0.0, 0.0)
    queue.wake([7])
    queue.upkeep(True, 0.0, 0.1)
    first = send_all(queue)[: min(LATE_ROWS, (ROWS - RETRY_ROWS) // JOBS)]
    assert set(first["key"].tolist()) == {round_key(7, 1)}


def test_a_look_in_history_is_for_few_rounds():
    rows, _ = queue_of(Code.RETIRED).take_retired()
    assert len(rows) == RECALL_ROWS
    assert len(set(rows["key"].tolist())) <= JOBS * RECALL_ROWS // ROWS + 1
