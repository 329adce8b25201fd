"""Batches of new keys, on real replicas and the simulator's clock."""

from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tallyhouse.model.question import hash_of_input, is_seal_of
from tallyhouse.model.seal import digest_of
from tallyhouse.replica import starvation
from tallyhouse.rounds.replicated.bulk import submits
from tallyhouse.wire.calls import ReadSeals, Seals
from tests.replica.test_simulated_shard import REPLICA, story_of
from tests.replica.test_spools import info, send


def batch(story, numbers):
    calls = [story.submit(f"k{number}") for number in numbers]
    return [replace(call, input_hash=hash_of_input(call.input)) for call in calls]


def test_a_batch_of_new_keys_is_one_command_and_a_repeat_of_it_starts_no_round():
    with story_of(0) as story, patch.object(submits, "queue_all", wraps=submits.queue_all) as queue_all:
        calls = batch(story, range(40))
        for wait_s in 0, 1, 40:
            assert send(story, calls) == [*range(1, 41)]
            story.world.clock.run(wait_s)
        assert send(story, calls) == [*range(1, 41)] and info(story).sealed == 40
        assert queue_all.call_count == len(story.nodes)


@pytest.mark.parametrize("seed", range(4))
def test_each_key_has_one_round_and_every_replica_one_history_though_replicas_die(seed):
    random, calls = Random(seed), []
    with story_of(seed, snapshot_entries=15) as story:
        for first in range(0, 200, 40):
            calls += batch(story, range(first, first + 40))
            assert send(story, calls[first:]) == [*range(first + 1, first + 41)]
            story.world.clock.run(random.choice([0.02, 0.1, 0.5, 4]))
            (node := random.choice([story.leader, *story.nodes])).kill(REPLICA)
            story.world.clock.run(random.choice([0.1, 2]))
            node.start()
        story.world.clock.run(20)
        story.settle()
        story.until(lambda: story.is_whole)
        assert send(story, batch(story, range(200))) == [*range(1, 201)]
        seals = []
        while more := story.call(ReadSeals(job=1, after=len(seals)), Seals).seals:
            seals += more
        for call, seal in zip(calls, seals, strict=True):
            assert is_seal_of(seal, call.key, call.input_hash) and seal.digest == digest_of(seal)
        first, *others = ([pair for pair in story.stored(node) if any(pair[0][:4])] for node in story.nodes)
        assert len(first) >= 600 and others == [first] * 2


@pytest.mark.parametrize("is_burdened", [False, True])
def test_a_leader_that_stalls_is_replaced_unless_it_has_very_many_rounds_open(is_burdened):
    burden_s = starvation.burden_s(100_000 if is_burdened else 20_000)
    with story_of(0) as story, patch("tallyhouse.replica.service.burden_s", lambda *_: burden_s):
        send(story, batch(story, range(40)))
        leader = story.leader
        leader.pause(REPLICA, 0.35)
        story.world.clock.run(1)
        assert (story.leader is leader) == is_burdened
