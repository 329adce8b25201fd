"""The index by which a gateway finds the rounds of a few workers."""

from array import array
from random import Random

from tallyhouse.gateway.seating.assignment import Assignment, Register
from tallyhouse.gateway.seating.holders import FILED_HOLDS, Holders


def rows_of(leases):
    return bytearray(array("q", [*leases, *leases, *[0] * 3 * len(leases)]))


def test_it_finds_every_round_that_a_lease_may_concern_and_few_others():
    rng, holders, filed = Random(1), Holders(), {}
    rounds = [Assignment(1, key, Register()) for key in range(60)]
    for _ in range(2000):
        round_ = rng.choice(rounds)
        if rng.random() < 0.3:
            holders.remove(round_)
            filed.pop(round_, None)
        else:
            leases = rng.choices(range(1000), k=rng.randrange(FILED_HOLDS + 3))
            round_.rows, round_.is_queued = rows_of(leases), rng.random() < 0.1
            round_.loose = (7,) * (rng.random() < 0.1)
            holders.file(round_)
            is_broad = round_.is_queued or round_.loose or len(leases) > FILED_HOLDS
            filed[round_] = range(1000) if is_broad else leases
        lease = rng.randrange(1, 1000)
        assert holders.find([lease]) == {each for each, leases in filed.items() if lease in leases}
    for round_ in rounds:
        holders.remove(round_)
    assert not any(vars(holders).values())
