"""Replicas whose state or numbering has come to differ, on the simulator's clock."""

import logging
import math
import shutil
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.errors import NotFound, NotLeader
from tallyhouse.replica.history import upgrading
from tallyhouse.replica.history.upgrading import is_chosen
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.calls import ChangeJob, FindKey, ReadSeals, ReplicaState, Seals
from tallyhouse.wire.history import Lineage, Lookup, Record, Reinstate
from tests.replica.test_simulated_shard import REPLICA, story_of

ANN = [records.seal_key(1, 1), records.detail_key(1, 1), records.label_key(1, records.key_label("ann"))]


@contextmanager
def graded_story(seed=0, **tuning):
    """An error in a replica's log does not end it."""
    with (
        story_of(seed, **{"snapshot_entries": 20_000} | tuning) as story,
        patch.object(logging.getLogger("tallyhouse.replica.service"), "disabled", True),
    ):
        story.seal("ann"), story.seal("bob")
        story.world.clock.run(4)
        yield story


def followers(story):
    return [node for node in story.nodes if node is not story.leader]


def machine_of(node):
    return node.apps[1].service.machine


def alarm_of(story, node):
    return story.ask(node, ReplicaState()).get("alarm", "")


def change_rows(node, keys, change):
    history = node.apps[1].archive._history
    history._use(lambda file: [getattr(file, change)(file.find(key)) for key in keys])
    history.flush()


def assert_mended(story):
    story.until(lambda: story.leader and not any(node.apps[1].archive.has_strays for node in story.nodes))
    story.settle()
    story.until(lambda: not any(node.apps[1].archive.has_strays for node in story.nodes))
    story.settle()
    assert not any(alarm_of(story, node) for node in story.nodes)
    assert story.call(FindKey(job=1, key="ann"), int) == 1
    first, *others = story.histories()
    assert all(other == first for other in others) and dict(first).keys() >= set(ANN)


def lose_an_input(machine):
    del machine.jobs[1].queue[0]


def swap_inputs(machine):
    machine.jobs[1].queue.reverse()


def change_a_request(machine):
    machine.jobs[1].queue[0].request = b"another"


def renumber(machine):
    machine.seq -= 2


@pytest.mark.parametrize("spoil", [lose_an_input, swap_inputs, change_a_request, renumber])
@pytest.mark.parametrize("on_leader", [False, True])
def test_a_replica_that_differs_takes_the_majoritys_state_and_keeps_it_through_a_restart(spoil, on_leader):
    assert_survives(spoil, lambda story: [story.leader if on_leader else followers(story)[0]])


@pytest.mark.parametrize("spoil", [lose_an_input, swap_inputs, change_a_request, renumber])
def test_two_followers_that_differ_alike_lose_nothing(spoil):
    assert_survives(spoil, followers)


def assert_survives(spoil, odd_ones):
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        assert [story.call(story.submit(key), int) for key in ("cat", "dan")] == [3, 4]
        story.settle()
        sound = next(node for node in story.nodes if node not in odd_ones(story))
        for node in odd_ones(story):
            spoil(machine_of(node))
        story.call(ChangeJob(job=1, client=b"c", serial=2, state="running"))
        story.seal("eve")
        assert_mended(story)
        for node in story.nodes:
            node.kill(REPLICA)
            if node is not sound:
                node.start()
        assert story.seal("fay").round == 6
        seals = story.call(ReadSeals(job=1, after=2, limit=2), Seals).seals
        assert [seal.key for seal in seals] == ["cat", "dan"]
        assert [story.call(FindKey(job=1, key=key), int) for key in ("cat", "dan")] == [3, 4]


def test_until_it_is_mended_it_says_so_answers_nothing_and_keeps_its_history():
    with graded_story() as story:
        odd = followers(story)[0]
        with (
            patch("tallyhouse.consensus.transfer.Outgoing.chunks", lambda *_: []),
            patch("tallyhouse.replica.service.log") as log,
        ):
            renumber(machine_of(odd))
            story.seal("cat")
            story.world.clock.run(3)
            assert "differs from its leader's" in alarm_of(story, odd)
            [logged] = log.exception.call_args_list
            assert "differs from its leader's" in logged.args[0] % logged.args[1:]
            for call in ReadSeals(job=1, after=0, limit=1), Lookup(ANN, 1000):
                with pytest.raises(NotLeader, match="differs"):
                    story.ask(odd, call)
            assert len(odd.apps[1].archive._history.answer(Lookup(ANN, 9999)).rows) == len(ANN)
            story.leader.kill(REPLICA)
            story.until(lambda: story.leader)
            assert story.leader is not odd
        assert story.seal("dan").round == 4
        story.settle()
        assert_mended(story)


def test_a_leader_that_cannot_apply_its_own_entry_hands_over_and_is_mended():
    with graded_story() as story:
        spoilt = machine_of(odd := story.leader)
        spoilt.jobs.submit = None
        assert story.seal("cat").round == 3
        assert_mended(story)
        assert machine_of(odd) is not spoilt


def test_if_no_replica_can_apply_an_entry_they_all_wait_and_delete_nothing():
    with graded_story() as story:
        with patch.object(Machine, "_submit", None):
            with pytest.raises(NotLeader):
                story.ask(story.leader, story.submit("cat"))
            story.world.clock.run(30)
            assert not story.leader
            assert all("cannot apply entry" in alarm_of(story, node) for node in story.nodes)
            assert not list(story.world.folder.rglob("*.differed-*"))
        for node in story.nodes:
            node.kill(REPLICA)
        story.settle()
        assert story.call(FindKey(job=1, key="cat"), int) == 3
        assert_mended(story)


def test_records_that_only_the_odd_replica_had_reach_the_others():
    with graded_story() as story:
        odd, other = followers(story)
        change_rows(story.leader, ANN, "delete"), change_rows(other, ANN, "delete")
        renumber(machine_of(odd))
        story.seal("cat")
        assert_mended(story)


@pytest.mark.parametrize("on_leader", [False, True])
def test_displaced_rows_get_numbers_again_and_outlast_their_disk(on_leader):
    with graded_story(snapshot_entries=5) as story:
        odd = story.leader if on_leader else followers(story)[0]
        for node in story.nodes:
            change_rows(node, ANN, "displace" if node is odd else "delete")
        assert_mended(story)
        odd.kill(REPLICA)
        shutil.rmtree(odd.config.data / "history")
        story.settle()
        assert_mended(story)


def test_a_stray_key_does_not_undo_a_later_one_or_lead_to_another_keys_round():
    with graded_story() as story:
        old = dict(story.stored(story.leader))[ANN[2]]
        assert story.call(replace(story.submit("ann"), input=b"\x01", replace=True), int) == 3
        story.seal("cat")
        wrong = Record(-2, records.label_key(1, records.key_label("abe")), old, math.inf)
        unsealed = Record(-3, records.label_key(1, b"kada"), encode(records.Asked(9, b"")), math.inf)
        story.ask(story.leader, Reinstate([Record(-1, ANN[2], old, math.inf), wrong, unsealed], 0))
        assert story.call(FindKey(job=1, key="ann"), int) == 3
        for key in "abe", "ada":
            with pytest.raises(NotFound):
                story.call(FindKey(job=1, key=key), int)


def test_a_key_that_is_stored_during_its_lookup_is_not_logged_again():
    with graded_story() as story:
        story.world.hand_back_s = math.inf
        story.world.clock.run(6)
        process, archive = story.leader.running["replica", 1], story.leader.apps[1].archive
        usual, gate = archive.in_place_of, process.create_future()

        async def slowly(strays):
            found = await usual(strays)
            await gate
            return found

        stray = Record(-1, ANN[2], dict(story.stored(story.leader))[ANN[2]], math.inf)
        archive.in_place_of = slowly
        taking = process.run(story.leader.apps[1]._reinstater.take(Reinstate([stray], 0)))
        assert story.call(replace(story.submit("ann"), input=b"\x01", replace=True), int) == 3
        story.seal("cat")
        process.feed(gate.set_result, None)
        story.finish(taking)
        assert story.call(FindKey(job=1, key="ann"), int) == 3


USUAL = Lineage(5.0, (10, 1), 4, False)
OTHER = replace(USUAL, numbering=(7, 2))


@pytest.mark.parametrize(
    ("own", "others", "at_once", "in_the_end"),
    [
        (USUAL, [], True, True),
        (USUAL, [USUAL, None], True, True),
        (USUAL, [OTHER, None], False, True),
        (USUAL, [OTHER, replace(OTHER, clock=4.0)], False, True),
        (USUAL, [OTHER, OTHER], False, False),
        (USUAL, [replace(OTHER, submitted=3)] * 2, True, True),
        (USUAL, [replace(OTHER, is_doubtful=True)] * 2, True, True),
        (replace(OTHER, is_doubtful=True), [replace(OTHER, is_doubtful=True), USUAL], False, False),
    ],
)
def test_an_upgrade_goes_on_from_the_best_state(own, others, at_once, in_the_end):
    assert (is_chosen(own, others, True), is_chosen(own, others, False)) == (at_once, in_the_end)


@pytest.mark.parametrize("has_queue", [False, True])
def test_an_upgrade_waits_for_an_absent_peer_only_if_inputs_may_have_been_lost(has_queue):
    with graded_story() as story:
        story.call(ChangeJob(job=1, client=b"c", serial=1, state="paused"))
        if has_queue:
            story.call(story.submit("cat"))
        story.settle()
        *early, late = story.nodes
        for node in story.nodes:
            node.kill(REPLICA)
        with patch.object(upgrading, "FORMATS", (FORMAT,)):
            for node in early:
                node.start()
            story.world.clock.run(30)
            assert (story.leader is None) == has_queue
            late.start()
            story.until(lambda: story.leader, 5)
