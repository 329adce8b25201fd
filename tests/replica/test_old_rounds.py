"""Rounds of format 1 name no version. Their grades do for a caller that names none, and for no other."""

import asyncio

import pytest
from msgspec.msgpack import decode

from tallyhouse import values
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.question import hash_of_input, is_seal_of
from tallyhouse.replica.history import keys, questions
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.records import key_label
from tallyhouse.wire.calls import Submit
from tests.rounds.bench import Bench


class Stored:
    def __init__(self, machine):
        self._bodies = {record.key: record.body for record in machine.records}

    async def get(self, wanted):
        return list(map(self._bodies.get, wanted))

    def clock(self):
        return 0.0


@pytest.fixture
def upgraded():
    """Key k's round was open when the shard went from format 1 to this one."""
    bench = Bench()
    bench.submit(0, key="k")
    bench.shard.follow(bench.now)
    for shard in bench.shard, bench.follower:
        shard.machine = Machine()
        for entry in (decode(data, type=Entry) for data in bench.entries):
            entry.format, entry.seats = 1, {}
            for opening in (*entry.opens, *(getattr(command, "opening", None) for command in entry.commands)):
                if opening:
                    opening.version = "*"  # the default, as format 1 has none
            shard.machine.apply(entry)
    bench.elect(2)
    bench.run(0.1)
    return bench


def round_for(bench, **judges):
    async def find():
        [last] = (await keys.latest(machine, Stored(machine), job, [key_label("k")])).values()
        return await keys.all_rounds(machine, Stored(machine), job, "k", last, call)

    machine, call = (
        bench.follower.machine,
        Submit(job=1, input=values.encode(0), request=b"", key="k", **judges),
    )
    job = machine.jobs[1]
    served = questions.judges_for(job, call, ["v1"])
    best = questions.round_for(call, hash_of_input(call.input), served, asyncio.run(find()))
    return best and (best.round, best.version)


def test_a_key_that_is_open_at_the_upgrade_is_not_asked_again(upgraded):
    assert round_for(upgraded) == (1, UNDECIDED)
    upgraded.send(1, range(10))
    upgraded.run(0.5)
    assert upgraded.seals[0].status == "complete"
    assert round_for(upgraded) == round_for(upgraded, version="v1", is_chosen=True) == (1, UNDECIDED)
    assert round_for(upgraded, version="v1") is None


def test_the_seal_of_a_round_that_is_open_at_the_upgrade_is_known_by_its_input(upgraded):
    upgraded.send(1, range(10))
    upgraded.run(0.5)
    assert is_seal_of(upgraded.seals[0], "k", hash_of_input(values.encode(0)))
    assert not is_seal_of(upgraded.seals[0], "k", hash_of_input(values.encode(1)))
