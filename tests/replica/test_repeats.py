"""Queued inputs that other judges would be paid for twice, in memory and on disk."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.errors import Conflict
from tallyhouse.replica.history import keys, repeats
from tallyhouse.rounds.replicated.versions import binding
from tallyhouse.wire.calls import ChangeJob, FindKey
from tests.replica.test_spools import change, info, paused_story, send

IN_MEMORY = pytest.mark.parametrize("in_memory", [2, 100])


def enqueue(story, inputs, version, is_chosen=False):
    terms = {"version": version, "is_backlog": True, "is_chosen": is_chosen, "replace": True}
    return send(story, [replace(story.submit(key), input=values.encode(n), **terms) for key, n in inputs])


def withdraw_repeats(story, version, gone):
    """As a run does before it moves the backlog. Returns the rounds that are then withdrawn."""
    app = story.leader.apps[1]
    machine, moves = app.service.machine, partial(binding.moves, instead_of=[gone])
    job = machine.jobs[1]

    async def withdraw():
        async for cancel in repeats.cancels_for_move(machine, app.archive, job, version, moves):
            await app._commit([cancel])

    story.finish(story.leader.running["replica", 1].run(withdraw()))
    return [n for n in range(1, job.submitted + 1) if job.queued(n).is_withdrawn]


@IN_MEMORY
@pytest.mark.parametrize("version", ["v1", "v2", "v3", "*"])
def test_an_update_is_refused_while_it_would_ask_one_question_twice(in_memory, version):
    with paused_story(in_memory=in_memory) as story:
        enqueue(story, zip("abcd", range(4), strict=True), "v1")
        enqueue(story, [("c", 9), ("d", 3)], "v2")
        with pytest.raises(Conflict, match="key 'd'"):
            change(story, spec={"version": version})
        assert info(story).spec.version is None
        change(story, cancel=["d"])
        assert change(story, spec={"version": version}).spec.version == version


@IN_MEMORY
def test_a_move_withdraws_only_the_stranded_one_of_two(in_memory):
    with paused_story(in_memory=in_memory) as story:
        enqueue(story, [("a", 0), ("b", 0)], "v2")
        enqueue(story, [("b", 0), ("c", 0), ("d", 0), ("a", 1)], "v1", is_chosen=True)
        enqueue(story, [("d", 0)], "v2")
        assert withdraw_repeats(story, "v2", gone="v1") == [3, 5]
        assert [story.call(FindKey(job=1, key=key, version="v2"), int) for key in "bd"] == [2, 7]


def test_a_move_is_refused_if_withdrawing_would_change_a_keys_current_input():
    with paused_story(in_memory=100) as story:
        enqueue(story, [("a", 0), ("a", 1)], "v2")
        enqueue(story, [("a", 0)], "v1", is_chosen=True)
        with pytest.raises(Conflict, match="key 'a'"):
            withdraw_repeats(story, "v2", gone="v1")


def test_a_roll_out_to_a_new_version_looks_up_no_key():
    with paused_story() as story:
        enqueue(story, [("a", 0), ("a", 1)], "v1")
        with patch.object(keys, "rounds_by_key", side_effect=AssertionError):
            assert change(story, spec={"version": "v2"}).spec.version == "v2"


def test_a_submit_cannot_slip_in_between_an_updates_comparison_and_its_commit():
    with paused_story() as story:
        enqueue(story, [("a", 0)], "v1")
        compare, is_compared = repeats.check_update, []

        async def compare_slowly(*args):
            await compare(*args)
            is_compared.append(True)
            await asyncio.sleep(0.5)

        update = ChangeJob(job=1, client=b"other", serial=1, spec={"version": "v2"})
        with patch.object(repeats, "check_update", compare_slowly):
            updating = story.leader.front.run(story.leader.router.leader(1, update))
            story.until(lambda: is_compared)
            answers = enqueue(story, [("a", 0)], "v2")
            story.finish(updating)
        assert answers == [1] and info(story).submitted == 1
