"""Inputs that a run gives up, on real replicas and the simulator's clock."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallyhouse.backup import file, take
from tallyhouse.backup.survey import survey
from tallyhouse.errors import Expired
from tallyhouse.model.seal import Detail, digest_of
from tallyhouse.wire.api import DescribeCluster, ReadView
from tallyhouse.wire.calls import LAST_ROUND, ReadDetail, ReadSeals, Seals
from tests.replica.test_spools import change, info, inputs_that_ran, paused_story, queue, send


def settled(story, after=0):
    return story.call(ReadSeals(job=1, after=after, ordered=False), Seals).seals


def give_up(story, keys):
    send(story, [replace(story.submit(key), owner=b"run") for key in keys])
    change(story, cancel=True, until=LAST_ROUND, owner=b"run", running=True)


@pytest.mark.parametrize("in_memory", [4, 100])
@pytest.mark.parametrize("spec", [{}, {"keep_values": True, "version": "v"}])
def test_inputs_that_a_run_gives_up_get_at_once_the_seals_that_their_turns_would_give(in_memory, spec):
    with paused_story(in_memory=in_memory) as story:
        change(story, spec=spec)
        keys = queue(story, 10)
        change(story, cancel=["k1"])
        give_up(story, ["a", "b"])
        story.settle()
        usual, *early = settled(story)
        assert [(seal.round, seal.key) for seal in early] == [(11, "a"), (12, "b")]
        own = dict.fromkeys(["round", "key", "question", "started", "elapsed", "sealed_at", "digest"])
        assert replace(early[0], **own) == replace(usual, **own) and early[0].digest == digest_of(early[0])
        details = [story.call(ReadDetail(job=1, round=number, values=True), Detail) for number in (1, 11)]
        assert details[0] == details[1]
        assert send(story, [story.submit("a")]) == [13]
        change(story, state="running", spec={"version": None})
        assert inputs_that_ran(story) == [None, *keys[1:], None, None, "a"]
        assert settled(story, 10)[:2] == early
        assert (info(story).settled, info(story).withdrawn) == (13, 3)


def test_such_a_seal_is_kept_from_its_turn_and_is_in_a_backup(tmp_path):
    def ask(call, reply):
        if isinstance(call, DescribeCluster | ReadView):
            return SimpleNamespace(id="sim") if isinstance(call, DescribeCluster) else story.world.view
        return story.call(call, reply)

    with paused_story() as story:
        change(story, spec={"keep": 60})
        queue(story, 10)
        give_up(story, ["a"])
        story.world.clock.run(70)
        assert [seal.key for seal in settled(story)] == ["a"]
        file.write(tmp_path / "backup", take.parts(ask))
        assert survey(tmp_path / "backup").machines[1].jobs[1].has_settled(11)
        change(story, state="running")
        story.world.clock.run(90)
        with pytest.raises(Expired):
            settled(story, 10)
