import math
from random import Random

import pytest

from tallyhouse.rounds.leading.seating.doubts import Doubts


@pytest.mark.parametrize("seed", range(20))
def test_a_seat_is_in_doubt_until_its_latest_time_unless_it_is_discarded(seed):
    random, doubts, until = Random(seed), Doubts(), [-math.inf] * 8
    for now in range(200):
        added, discarded, ends = random.getrandbits(8), 1 << random.randrange(12), now + random.randrange(6)
        doubts.add(added, ends)
        doubts.discard(discarded)
        until = [max(at, ends) if added >> seat & 1 else at for seat, at in enumerate(until)]
        until = [-math.inf if discarded >> seat & 1 else at for seat, at in enumerate(until)]
        assert doubts.after(now) == sum(1 << seat for seat, at in enumerate(until) if now < at)
