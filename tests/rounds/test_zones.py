import numpy as np

from tallyhouse.rounds.leading.seats import ZONES
from tallyhouse.wire.mesh import CLAIM, OWED, round_key
from tests.rounds.bench import Bench


def test_a_leader_names_new_zones_after_hundreds_have_come_and_gone():
    def claim(seat, zone):
        row = np.array([(round_key(1, 1), seat, 1, OWED)], CLAIM)
        bench.shard.leader.seats.claim(1, row.tobytes(), ["", zone])

    bench = Bench(fanout=2, workers=2)
    bench.submit()
    claim(0, "first")
    for number in range(2 * ZONES):
        claim(1, f"zone-{number}")
    bench.send(1, [0, 1])
    assert bench.seals[0].zones.keys() == {"first", f"zone-{number}"}
