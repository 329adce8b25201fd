"""A worker's connection breaks, unseen by its gateway, and it is on another at once."""

import pytest

from tallyhouse.aggregates import Vote
from tests.seats.bench import Bench, counts


@pytest.mark.parametrize(("deadline", "patience"), [(2, None), (6, 0.4), (6, 0.75), (6, 1), (6, None)])
def test_a_task_sent_down_a_half_open_connection_is_still_owed(deadline, patience):
    bench = Bench(fanout=2, floor=0.5, deadline=deadline, patience=patience)
    mover, _ = bench.hire("ab", work_s=0.05)
    sent, send = [], mover.send
    mover.send = lambda data: (sent.append(bench.now), send(data))
    while not sent:  # so that it is unheard for only 0.1 s, counted from its last frame
        bench.run(0.005)
    mover.node = None
    mover.core.disconnect()
    bench.submit()  # which takes 0.1 s
    mover.connect("c")
    assert bench.now - sent[-1] < 0.11
    bench.run(deadline)
    assert [(seal.status, counts(seal)) for seal in bench.seals] == [("complete", {"fresh": 2})]


def test_tasks_that_never_reached_a_live_judge_do_not_use_up_its_seat():
    bench = Bench(aggregate=Vote(), quorum=0.6, attempts=2, deadline=30)
    bench.hire("a", work_s=0, value="yes"), bench.hire("a", work_s=0, value="no")
    [judge] = bench.hire("b", work_s=0, value="yes")
    for attempt in range(2):
        judge.node = None  # so that it reads nothing more
        bench.run(1) if attempt else bench.submit(key="k")
        judge.node = bench.nodes["b"]
        judge.hang_up()
        bench.run(0.05)
        judge.connect("b")
        bench.run(0.5)
    assert not judge.tasks
    bench.run(5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]
