"""Feeding ahead takes none of the room for stored objects that uploads need."""

import pytest
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.blobs import Blob, Stub
from tallyhouse.model.job import JobInfo
from tallyhouse.replica.following import feeder
from tallyhouse.wire.calls import DescribeJob
from tallyhouse.wire.objects import Content
from tallyhouse.wire.pins import HoldObjects, NameObjects
from tests.following.test_forgotten_keys import HEAD, SECOND, THIRD, change, story  # noqa: F401

ROUNDS = 20


@pytest.mark.parametrize("halted", [SECOND, THIRD])
def test_a_paused_follower_holds_few_and_later_gets_every_round(story, monkeypatch, halted):  # noqa: F811
    monkeypatch.setattr(feeder, "AHEAD_OBJECTS", 3)
    monkeypatch.setattr(feeder, "FEW_OBJECTS", 1)
    change(story, halted, state="paused")
    for number in range(ROUNDS):
        [reference] = story.call(
            NameObjects(job=HEAD, round=0, contents=[Content(1, bytes(32))]), list[bytes]
        )
        story.call(HoldObjects(job=HEAD, round=0, references=[reference]))
        story.call(replace(story.submit(str(number)), input=values.encode(Blob(Stub(reference)))))
        story.world.clock.run(0.3)
    assert 0 < len(story.leader.apps[1].service.machine.jobs[halted].objects) <= 4
    change(story, halted, state="running")
    story.world.clock.run(10)
    assert story.call(DescribeJob(job=THIRD), JobInfo).sealed == ROUNDS
