"""A read by number is refused once a forced recovery has lost a seal that its reader saw."""

import asyncio

import pytest

from tallyhouse.client.details import Details
from tallyhouse.errors import Conflict, Invalid, NotLeader
from tallyhouse.model.witness import latest, of_saved
from tallyhouse.wire.calls import ReadDetail, ReadDetails, ReadInputs, ReadSeals, ReadTimes, Seals
from tests.replica.test_simulated_shard import REPLICA, story_of
from tests.seats.bench import Bench


def recovered(story):
    """Returns a seal that survived, and one that did not."""
    kept = story.seal("common")
    survivor = next(node for node in story.nodes if node is not story.leader)
    story.world.clock.run(0.5)
    survivor.kill(REPLICA)
    lost = story.seal("lost")
    for node in story.up:
        node.kill(REPLICA)
    survivor.start()
    story.world.clock.run(1)
    story.recover()
    return kept, lost


@pytest.mark.parametrize("is_used_again", [False, True])
def test_a_reader_of_a_lost_seal_is_told_so(is_used_again):
    with story_of(0) as story:
        kept, lost = recovered(story)
        new = [story.seal(f"new-{number}") for number in range(2 * is_used_again)]
        for witness in latest([kept, lost]), of_saved(lost.round, lost.digest.hex()):
            for call in (
                ReadSeals(job=1, after=lost.round, wait=20),
                ReadSeals(job=1, after=lost.round, ordered=False),
                ReadDetail(job=1, round=lost.round),
                ReadDetails(job=1, rounds=[lost.round]),
                ReadInputs(job=1, rounds=[lost.round]),
                ReadTimes(job=1, round=lost.round),
            ):
                call.witness = witness
                with pytest.raises(Conflict, match="round 2 of 'job' was lost"):
                    story.call(call)
        assert story.call(ReadSeals(job=1, after=kept.round, witness=latest([kept])), Seals).seals == new


def test_a_replica_that_still_has_the_lost_seal_does_not_bear_it_out():
    with story_of(0) as story:
        _, lost = recovered(story)
        story.seal("new")
        story.settle()
        for node in story.nodes:
            with pytest.raises(Conflict if node is story.leader else NotLeader):
                story.ask(node, ReadDetail(job=1, round=lost.round, witness=latest([lost])))


def test_a_seals_own_reads_name_it():
    async def forward(call, reply):
        calls.append(call)
        return [None]

    bench, calls = Bench(fanout=1), []
    bench.hire("a", work_s=0)
    bench.submit()
    asyncio.run(Details(1, "job", forward, None).of(bench.seals[0]).inputs([1]))
    assert [call.witness for call in calls] == [latest(bench.seals)] != [None]


@pytest.mark.parametrize(("after", "digest"), [(0, "a" * 64), (1, "abc"), (1, b"a" * 64), (2**32, "a" * 64)])
def test_a_saved_place_needs_a_round_and_its_digest(after, digest):
    with pytest.raises(Invalid):
        of_saved(after, digest)
