"""A relay that falls silent gets the patience, as a dead machine must. One whose link closes gets 3 s."""

import math

import numpy as np
import pytest

from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


def fall_silent(bench, workers):
    """As if they were behind one relay."""
    gateway, since = workers[0].node.gateway, bench.now
    note_lag = gateway.leases.note_lag

    def note(_, now):
        lost_since = np.full(gateway.roster.top, math.inf)
        lost_since[[worker.connection for worker in workers]] = since
        note_lag(lost_since, now)

    gateway.leases.note_lag = note
    for worker in workers:
        worker.freeze()


def close_link(bench, workers):
    for worker in workers:
        worker.freeze()
    workers[0].node.gateway.connections.close_all([each.connection for each in workers], Cause.EXCUSED)


@pytest.mark.parametrize("elects", [False, True])
@pytest.mark.parametrize("have_seats", [False, True])
@pytest.mark.parametrize(
    ("fault", "patience", "seconds"), [(fall_silent, 1, 1), (fall_silent, 6, 6), (close_link, 1, 3)]
)
def test_its_workers_are_awaited(fault, patience, seconds, have_seats, elects):
    bench = Bench(fanout=6, deadline=20, patience=patience)
    relayed = bench.hire("aa")
    bench.hire("aabc", work_s=0)
    bench.run(4)
    if have_seats:
        bench.submit()
        bench.run(0.3)
    began = bench.now
    fault(bench, relayed)
    bench.run(0.2)
    if not have_seats:
        bench.submit()
    if elects:
        bench.elect()
    bench.run(began + seconds - 0.1 - bench.now)
    assert not bench.seals
    bench.run(0.6)
    assert outcome(bench) == [("complete", {"fresh": 4, "silent" if have_seats else "unoffered": 2})]


def test_an_update_changes_the_default_for_later_rounds_only():
    bench = Bench(deadline=2, every=3, late="carry", input=0, patience=None)
    bench.hire("abc")
    bench.run(3.2)
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, spec={"late": "refuse"}), id)
    bench.run(3)
    rounds = bench.shards[1].machine.rounds.values()
    assert [round_.patience_s for round_ in rounds][-2:] == [0.2, 3]


@pytest.mark.parametrize("have_seats", [False, True])
@pytest.mark.parametrize("frozen_s", [0.55, 0.65, 1.0])
def test_its_workers_get_a_grace_if_most_nodes_froze_though_one_had_no_workers(frozen_s, have_seats):
    bench = Bench(fanout=4, floor=0.5, deadline=20, patience=0.2, attempts=1)
    bench.witness("a")
    relayed = bench.hire("aa")
    bench.hire("cc", work_s=0)
    bench.run(4)
    idle = bench.nodes["b"].gateway
    idle.stalls.slack_s = idle.slack_s  # as its server does
    assert idle.slack_s
    if have_seats:
        bench.submit()
        bench.run(0.3)
    for name in "ab":
        bench.nodes[name].freeze()
    bench.run(frozen_s)
    for name in "ab":
        bench.nodes[name].recover()
    fall_silent(bench, relayed)
    if not have_seats:
        bench.submit()
    bench.run(2.7)
    assert not bench.seals
    bench.run(1.5)  # the stand-ins are direct, so their gateway may think itself deaf for a second
    assert outcome(bench) == [("complete", {"fresh": 2, "silent" if have_seats else "unoffered": 2})]
