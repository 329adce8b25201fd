"""A killed relay's seats are dealt again without waiting for its workers' handshakes."""

from tests.seats.bench import Bench
from tests.seats.test_silent_relays import close_link


def lose_a_relay(lost):
    """A round of 40 seats can spare 8."""
    bench = Bench()
    relayed, _ = bench.hire("a" * lost), bench.hire("b" * (40 - lost), work_s=0.2)
    bench.witness("a")
    bench.job(2, input=0, fanout=40, quorum=0.8, deadline=2, every=2.5, late="carry", patience=0.2)
    for worker in relayed:
        worker.work_s = 0.2
    while len(relayed[0].tasks) < 3:
        bench.run(0.005)
    for worker in bench.workers:
        worker.work_s = None
    spares = bench.hire("c" * 20)
    bench.run(0.3)
    bench.nodes["c"].gateway.queued_since = bench.now
    close_link(bench, relayed)
    return bench, spares


def stand_ins(spares):
    return sum(len(spare.tasks) for spare in spares)


def test_they_wait_out_the_grace_and_then_all_but_a_quarter_of_the_slack_are_replaced():
    bench, spares = lose_a_relay(8)
    bench.run(0.15)
    assert not stand_ins(spares)
    bench.run(0.2)
    assert stand_ins(spares) == 6
    assert bench.labels(number=3, job=2) == {"running": 38, "unknown": 2}


def test_most_of_a_round_waits_for_the_greetings():
    bench, spares = lose_a_relay(20)
    bench.run(0.6)
    assert not stand_ins(spares)
