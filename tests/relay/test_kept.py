"""A relay's table of kept tasks, against a dict."""

import struct
from random import Random

import numpy as np
import pytest

from tallyhouse.model.outcome import Code
from tallyhouse.relay._tasks import Tasks
from tallyhouse.relay.workers import WORKER
from tallyhouse.values import BLOB
from tallyhouse.wire.frames import Splitter
from tallyhouse.wire.relay import ANSWER, SENT
from tallyhouse.wire.worker import HELD, RELEASED

ACTS = "hold", "finish", "release", "answer", "cancel"


def inventory(tasks):
    kept = {}
    for _, count, payload in Splitter(1 << 30).feed(tasks.inventory(0.0)[0]):
        at = count * SENT.size
        for ticket, kind, word, _ in SENT.iter_unpack(payload[:at]):
            kept[ticket[:12]] = payload[at : (at := at + word)] if kind == BLOB else None
    return kept


@pytest.mark.parametrize("seed", range(6))
def test_it_holds_what_a_dict_would_while_it_grows_and_shrinks(seed):
    random, rows, model = Random(seed), np.zeros(2, WORKER), {}
    rows["welcomed"] = True
    tasks = Tasks(rows, *(np.zeros(2, kind) for kind in ("u2", "u2", "?", "?", "?", "f8")))
    for step in range(12_000):
        key = struct.pack("<III", random.randrange(4), random.randrange(5 << seed), random.randrange(3))
        is_filling = step // 4000 % 2 == 0
        (act,) = random.choices(ACTS, [is_filling] * 2 + [0.3] * 3)
        if act in ("answer", "cancel"):
            outcome = struct.pack("<I", Code.CANCELLED if act == "cancel" else 7)
            tasks.take_answers(ANSWER.pack(1, key + outcome))
        else:
            kind, blob = {"hold": HELD, "finish": BLOB, "release": RELEASED}[act], random.randbytes(5)
            tasks.take_rows(SENT.pack(key + bytes(10), kind, 0, 1), [blob], 0.0)
        if act in ("hold", "finish") and model.get(key) is None:
            model[key] = blob if act == "finish" else None
        elif act not in ("hold", "finish") and (model.get(key) is None) == (act != "answer"):
            model.pop(key, None)
        if step % 500 == 0:
            assert inventory(tasks) == model
    assert rows["kept_bytes"][1] == sum(160 + len(blob or b"") for blob in model.values())
    tasks.clear(1)
    assert not inventory(tasks)
