"""Late work joins a round only if that round's own policy allows it too."""

import pytest

from tallyhouse.aggregates import Fields, Vote
from tallyhouse.model.outcome import Code
from tallyhouse.wire.calls import ChangeJob
from tests.rounds.bench import Bench


def with_a_sealed_round_that_carries(**settings):
    bench = Bench(late="carry", **settings)
    bench.submit("first essay", key="first")
    assert bench.send(1, range(8), 100) == [1] * 8 and bench.seals
    return bench


@pytest.mark.parametrize(
    ("late", "key", "outcome"),
    [
        ("refuse", "second", Code.LATE_REFUSED),
        ("auto", "second", Code.OTHER_QUESTION),
        ("auto", None, Code.OTHER_QUESTION),
        ("carry", "second", 2),
    ],
)
def test_a_change_of_policy_protects_the_next_round(late, key, outcome):
    bench = with_a_sealed_round_that_carries()
    bench.change(spec={"late": late})
    bench.submit("second essay", key=key)
    assert bench.send(1, [8], 100) == [outcome]


def test_late_work_passes_over_a_cancelled_round():
    bench = with_a_sealed_round_that_carries(version="1")
    bench.change(state="paused")
    bench.submit("withdrawn")
    leader, opened = bench.shard.leader, bench.shard.machine.open
    leader.command(ChangeJob(job=1, client=b"another", serial=1, cancel=True), id)
    while not opened:
        bench.run(0.005)
    assert bench.send(1, [8], 100) == [Code.AGAIN]
    assert [(seal.cancelled, seal.late) for seal in bench.seals[1:]] == [(True, 0)]
    bench.change(state="running")
    bench.submit("wanted")
    assert bench.send(1, [8], 100) == [3]


VOTE = Vote(["yes", "no"])


@pytest.mark.parametrize("aggregate", [VOTE, Fields({"verdict": VOTE})])
@pytest.mark.parametrize(("late", "outcome"), [("auto", Code.OTHER_QUESTION), ("carry", 2)])
def test_a_late_ballot_joins_the_next_vote_only_if_the_job_asks_for_that(aggregate, late, outcome):
    bench = Bench(input="essay", every=1, aggregate=aggregate, late=late)
    ballot = "no" if aggregate is VOTE else {"verdict": "no"}
    bench.run(0.2)
    assert bench.send(1, range(8), ballot) == [1] * 8 and bench.seals
    bench.run(1)
    assert bench.send(1, [8], ballot) == [outcome]
    bench.elect(2)
    assert bench.send(2, range(8), ballot) == [2] * 8
    assert bench.send(1, [8], ballot) == [outcome]
    assert bench.seals[1].late == (late == "carry")
