"""A command's placeholder value is no score if anything beside it says that the task failed."""

import json
from itertools import count

import pytest

from tallyhouse import values
from tallyhouse.wire.worker import ABSTAINED, ERROR, TICKET_BYTES, Offer
from tallyhouse.worker.command import Lines
from tallyhouse.worker.task import Task


def heard(**reply):
    lines = Lines(count(1), print)
    lines.request(Task(bytes(TICKET_BYTES), Offer("j", "h", "", values.encode(0), 0, 9, 0, 9, 0), 0.0))
    return lines.hear(json.dumps({"task_id": 1, **reply}).encode())


@pytest.mark.parametrize("empty", [{}, []])
@pytest.mark.parametrize(("name", "kind"), [("error", ERROR), ("abstain", ABSTAINED)])
def test_an_empty_object_or_list_is_set(name, kind, empty):
    assert heard(value=0, **{name: empty})[0] == kind


@pytest.mark.parametrize("reply", [{"value": 0, "retry": {}}, {"retry": "soon", "spend": {"tokens": 1}}])
def test_a_retry_that_is_no_number_fails_the_task_even_beside_spend(reply):
    with pytest.raises(ValueError, match="expected one line"):
        heard(**reply)


def test_a_weight_beside_the_value_is_not_dropped():
    with pytest.raises(ValueError, match="belongs inside its value"):
        heard(value="fail", weight=5)
    assert heard(value=3, weight=None)[0] == heard(value=3, weight=0)[0] == values.INT
