"""A crowd's inventories gather for a while before the gateway takes their seats."""

from tallyhouse.gateway.seating import assignments
from tests.seats.bench import Bench


def test_a_seat_keeps_its_zone_though_another_worker_has_taken_its_workers_connection(monkeypatch):
    monkeypatch.setattr(assignments, "GATHER_ROWS", 1)
    bench = Bench(fanout=1)
    [mover] = bench.hire("a", zone="west")
    bench.submit()
    bench.run(0.5)
    mover.hang_up()
    mover.connect("b")
    bench.run(0.05)
    bench.nodes["b"]._numbers = iter([mover.connection])
    mover.hang_up()
    bench.run(0.02)
    bench.hire("b", zone="east")
    bench.run(0.3)
    mover.connect("c")
    mover.answer()
    bench.run(0.5)
    [seal] = bench.seals
    assert seal.zones == {"west": [1, 0, 0, 0, 0]}
