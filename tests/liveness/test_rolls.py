from random import Random

import numpy as np
import pytest

from tallyhouse.liveness.rolls import Rolls


def packed(ids):
    return np.array(sorted(ids), "<u8").tobytes()


@pytest.mark.parametrize("seed", range(10))
def test_the_count_is_that_of_plain_sets_whatever_joins_leaves_or_is_dropped(seed):
    random, rolls, sets = Random(seed), Rolls(), {}

    def some(things):
        return {thing for thing in things if random.random() < 0.3}

    for _ in range(300):
        roll = random.randrange(5)
        if random.random() < 0.1:
            rolls.drop(roll)
            sets.pop(roll, None)
        else:
            joined, left = some(range(1, 30)), some(range(1, 30))
            rolls.change(roll, packed(joined), packed(left))
            sets[roll] = sets.get(roll, set()) - left | joined
            assert rolls.size(roll) == len(sets[roll])
        chosen, others = some(sets) | some(sets), some(range(20, 40))
        assert rolls.count(chosen, others) == len(others.union(*(sets[each] for each in chosen)))
