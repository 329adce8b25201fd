"""An offer has its optional items only for workers that asked for them."""

import msgspec
import pytest

from tallyhouse.wire import bitmaps
from tallyhouse.wire import worker as wire
from tallyhouse.wire.mesh import FillSeats, Terms, round_key
from tests.gateway.bench import NEED, Bench
from tests.worker.scripted import frames


@pytest.mark.parametrize(
    ("key", "once", "extras"),
    [(None, False, [[], [], []]), ("k", False, [[], ["k"], ["k"]]), ("k", True, [[], ["k"], ["k", True]])],
)
def test_each_worker_gets_the_items_that_it_asked_for(key, once, extras):
    bench, number = Bench(0), round_key(1, 1)
    for slot, asked in enumerate([{}, {"keys": True}, {"once": True}], 1):
        bench.join(slot, **asked)
    bench.run(0.5)
    terms = Terms(NEED, "job", key, b"\x01", *(bench.now + later for later in (0, 2, 0, 30)), once=once)
    bench.update(opened=[number], fills=[FillSeats(number, bitmaps.pack(bitmaps.every(3)), terms)])
    bench.run(0.05)
    offers = [
        msgspec.msgpack.decode(payload[wire.TICKET_BYTES :])[0]
        for slot in (1, 2, 3)
        for kind, _, payload in frames(bench.heard[slot])
        if kind == wire.TASKS
    ]
    assert [offer[9:] for offer in offers] == extras
