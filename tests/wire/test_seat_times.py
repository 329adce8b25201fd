import math
from random import Random

import numpy as np
import pytest

from tallyhouse.wire.mesh import Dates
from tallyhouse.wire.seat_times import DATED, SeatTimes, seats_of


def bitmap(seats):
    return sum(1 << seat for seat in seats)


@pytest.mark.parametrize("seed", range(20))
def test_a_seat_keeps_its_latest_time_until_that_passes_or_it_is_discarded(seed):
    random, times, model = Random(seed), SeatTimes(), {}
    seats = random.sample(range(random.choice([12, 200, 1 << 16])), 12)
    for now in range(200):
        added = random.sample(seats, random.randrange(8))
        if random.random() < 0.5:
            ends = now + random.randrange(6)
            rows = [(seat, ends) for seat in added]
            times.add(bitmap(added), ends)
        else:  # some rows repeat a seat, and some are of seats that are not added
            rows = [(seat, now + random.randrange(6)) for seat in added + random.sample(seats, 4)]
            times.add(
                bitmap(added), Dates(np.array([(seat, at - 7) for seat, at in rows], DATED).tobytes(), 3) + 4
            )
        for seat, ends in rows:
            if seat in added:
                model[seat] = max(ends, model.get(seat, -math.inf))
        discarded = random.choice(seats)
        times.discard(1 << discarded)
        model = {seat: at for seat, at in model.items() if at > now and seat != discarded}
        assert times.after(now) == seats_of(times.dates) == bitmap(model)
        assert now < times.soonest <= min(model.values(), default=math.inf)
        assert np.frombuffer(times.dates.rows, DATED).tolist() == sorted(model.items())
        if model:
            copy, latest = times.copy(), max(model.values())
            near = bitmap(seat for seat, at in model.items() if at >= latest - 1)
            assert copy.take_latest(1) == (latest, near)
            assert copy.all == times.all & ~near
