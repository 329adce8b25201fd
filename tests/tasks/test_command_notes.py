"""What a command says it has saved or spent, in the same line as its reply."""

import json
from itertools import count

import pytest

from tallyhouse import values
from tallyhouse.wire.worker import TICKET_BYTES, Offer
from tallyhouse.worker.command import Lines
from tallyhouse.worker.task import Task


@pytest.mark.parametrize(
    ("reply", "saved"), [({"retry": 1}, {"step": 7}), ({"error": "no"}, {"step": 7}), ({"value": 1}, None)]
)
def test_a_reply_after_which_the_seat_runs_again_may_save(reply, saved):
    lines = Lines(count(1), print)
    lines.request(Task(bytes(TICKET_BYTES), Offer("j", "h", "", values.encode(0), 0, 9, 0, 9, 0), 0.0))
    assert lines.hear(json.dumps({"task_id": 1, "save": {"step": 7}, "spend": {"n": 2}, **reply}).encode())
    [note] = lines.notes
    assert (note.state and values.decode(note.state), note.amounts) == (saved, {"n": 2})
