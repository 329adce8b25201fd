"""Queues on disk, on real replicas and the simulator's clock. Memory is made so small that inputs spool."""

import itertools
import shutil
from contextlib import contextmanager
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.backup import file, restore, take
from tallyhouse.backup.survey import survey
from tallyhouse.errors import NotFound, Overloaded, TooLarge
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.job import UNDECIDED, JobInfo
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.spooling import spools
from tallyhouse.rounds.replicated.spooling.blocks import block_decoder
from tallyhouse.wire.api import DescribeCluster, ReadView
from tallyhouse.wire.calls import (
    LAST_ROUND,
    AbandonGaps,
    ChangeJob,
    DescribeJob,
    DescribeRound,
    FindKey,
    ReadInputs,
    ReadSeals,
    Seals,
    SubmitMany,
    Taken,
    as_resent,
)
from tests.replica.test_simulated_shard import REPLICA, lose_log, story_of

serials = itertools.count(1)


@contextmanager
def paused_story(seed=0, in_memory=4):
    with (
        patch.object(limits, "QUEUED_INPUTS", in_memory),
        patch.object(spools, "BLOCK_INPUTS", 5),
        story_of(seed, snapshot_entries=15) as story,
    ):
        change(story, state="paused", spec={"keep_inputs": True})
        yield story


def change(story, **fields):
    return story.call(ChangeJob(job=1, client=b"c", serial=next(serials), **fields), JobInfo)


def info(story):
    return story.call(DescribeJob(job=1), JobInfo)


def send(story, submits):
    return story.call(SubmitMany(job=1, submits=submits), Taken).answers


def queue(story, count):
    keys = [f"k{number}" for number in range(1, count + 1)]
    assert send(story, list(map(story.submit, keys))) == [*range(1, count + 1)]
    return keys


def outcomes(story):
    """Of each round, once all have sealed: its key, its version, and its input unless it was cancelled."""
    seals, count = [], info(story).submitted
    while len(seals) < count:
        more = story.call(ReadSeals(job=1, after=len(seals), wait=20), Seals).seals
        assert more
        seals += more
    inputs = [story.call(ReadInputs(job=1, rounds=[seal.round]), list[bytes | None])[0] for seal in seals]
    assert [seal.cancelled for seal in seals] == [data is None for data in inputs]
    return [(s.key, s.version, data and values.decode(data)) for s, data in zip(seals, inputs, strict=True)]


def inputs_that_ran(story):
    return [data for _, _, data in outcomes(story)]


def assert_no_input_is_left(story):
    story.settle()
    for node in story.nodes:
        jobs = node.apps[1].service.machine.jobs
        assert not jobs.spools.jobs and not jobs.held.total
        prefix, replica = records.blocks_prefix(1), node.running["replica", 1]
        found = story.finish(replica.run(node.apps[1].archive.scan(prefix, prefix + b"\xff", 999, 1 << 30)))
        assert not any(body for _, body in found)


def lose_history(node):
    shutil.rmtree(node.config.data / "history")


def strike(story, random):
    story.until(lambda: story.is_whole and story.leader)
    match random.choice(["leader", "power", "disk"]):
        case "leader":
            story.leader.kill(REPLICA)
        case "power":
            for node in story.nodes:
                node.lose_power()
        case "disk":
            (node := story.leader).kill(REPLICA)
            lose_log(node)
            lose_history(node)
    story.world.clock.run(random.random())
    for node in story.nodes:
        node.start()
    story.until(lambda: story.is_whole and story.leader)


def play(story, seed, has_faults):
    """Random calls, with their answers, and then what ran."""
    random, faults, told, sent = Random(seed), Random(seed), [], []
    keys, owners = [f"k{number}" for number in range(30)], [b"", b"a", b"b"]

    def submit():
        call = story.submit(random.choice([None, *keys]))
        call.input, call.replace = values.encode(random.randrange(1, 4)), random.random() < 0.5
        call.owner, call.version = random.choice(owners), random.choice([UNDECIDED, UNDECIDED, "1", "2"])
        return call

    for _ in range(40):
        kind = random.choices(["submit", "resend", "find", "keys", "owner", "all"], [8, 3, 3, 3, 1, 0.5])[0]
        if kind == "submit" or not sent:
            sent.append([submit() for _ in range(random.randrange(1, 12))])
            told.append(send(story, sent[-1]))
        elif kind == "resend":
            told.append(send(story, list(map(as_resent, random.choice(sent)))))
        elif kind == "find":
            try:
                told.append(story.call(FindKey(job=1, key=random.choice(keys)), int))
            except NotFound:
                told.append(None)
        else:
            until = random.choice([LAST_ROUND, random.randrange(100)])
            owner = random.choice(owners) if kind != "all" else b""
            chosen = random.sample(keys, random.choice([1, 8])) if kind == "keys" else True
            told.append(change(story, cancel=chosen, until=until, owner=owner).submitted)
        if has_faults and faults.random() < 0.08:
            strike(story, faults)
            story.world.clock.run(5)  # a batch that meets a handover is repeated, which may end a conflict
    change(story, state="running")
    change(story, state="closed")
    for _ in range(3 * has_faults):
        story.world.clock.run(faults.random() / 5)
        strike(story, faults)
    return told + outcomes(story)


@pytest.mark.parametrize("seed", range(6))
def test_a_queue_on_disk_under_faults_gives_the_answers_of_one_in_memory(seed):
    with paused_story(seed, in_memory=1000) as story:
        expected = play(story, seed, has_faults=False)
    with paused_story(seed) as story:
        assert play(story, seed, has_faults=True) == expected
        assert_no_input_is_left(story)


@pytest.mark.parametrize(
    ("limit", "value", "message"),
    [
        ("SPOOLED_INPUTS", 6, "has 10 inputs queued"),
        ("SPOOLED_BYTES", 192, "bytes of inputs queued on disk, and may have 192"),
        ("SHARD_SPOOLED_INPUTS", 6, "its shard has 6 inputs queued on disk"),
    ],
)
def test_an_input_past_a_limit_is_refused_and_the_others_run(limit, value, message):
    with patch.object(limits, limit, value), paused_story() as story:
        keys = queue(story, 10)
        with pytest.raises(Overloaded, match=message):
            story.ask(story.leader, story.submit("more"))
        assert story.ask(story.leader, story.submit("k9")) == 9
        change(story, state="running")
        assert inputs_that_ran(story) == keys


def test_a_spool_leaves_room_on_the_disk_for_its_seals():
    with paused_story() as story, patch("tallyhouse.replica.history.unspooling.RESERVE_BYTES", 1 << 41):
        queue(story, 4)
        with pytest.raises(Overloaded, match=r"can queue no more inputs, as node [abc] has only"):
            story.ask(story.leader, story.submit("more"))


@pytest.mark.parametrize("state", ["closed", "deleted"])
def test_ending_a_paused_job_drops_its_spool(state):
    with paused_story() as story:
        queue(story, 20)
        if state == "closed":
            change(story, cancel=True)
        assert change(story, state=state).submitted == (20 if state == "closed" else 0)
        story.world.clock.run(3)
        assert_no_input_is_left(story)


def test_a_spooled_input_is_described_and_bounds_the_fan_out():
    with paused_story() as story:
        queue(story, 20)
        progress = story.call(DescribeRound(job=1, round=17), Progress)
        assert (progress.key, progress.state, progress.ahead) == ("k17", "queued", 16)
        send(story, [replace(story.submit("large"), input=values.encode(bytes(300_000)))])
        with pytest.raises(TooLarge, match="a queued input times the fan-out"):
            change(story, spec={"fanout": 1000})
        change(story, cancel=["large"])
        assert change(story, spec={"fanout": 1000}).spec.fanout == 1000


def test_a_standing_input_takes_no_spooled_inputs_round():
    with paused_story() as story, patch("tallyhouse.replica.history.unspooling.LOOK_S", 2.0):
        keys = queue(story, 12)
        change(story, spec={"every": 0.1}, input=values.encode("standing"), state="running")
        story.world.clock.run(6)
        change(story, state="paused")
        assert inputs_that_ran(story)[:13] == [*keys, "standing"]


def test_inputs_whose_history_was_given_up_are_cancelled_and_can_be_asked_again():
    with paused_story() as story:
        keys = queue(story, 12)
        for _ in range(60):
            info(story)
        story.settle()
        for node in story.nodes:
            node.kill(REPLICA)
            lose_history(node)
        for node in story.nodes:
            node.start()
        change(story, state="running")
        story.world.clock.run(10)
        assert info(story).opened == 4
        for node in story.nodes:
            story.ask(node, AbandonGaps(term=1 << 40))
        assert inputs_that_ran(story) == [*keys[:4], *[None] * 8]
        assert story.seal("k9").round == 13


@pytest.mark.parametrize("seed", range(8))
def test_a_backup_has_every_input_of_a_spool_that_is_draining(seed, tmp_path):
    random = Random(seed)

    def ask(call, reply):
        if isinstance(call, DescribeCluster | ReadView):
            return SimpleNamespace(id="sim") if isinstance(call, DescribeCluster) else story.world.view
        story.world.clock.run(random.random() / 2)
        return story.call(call, reply)

    with paused_story(seed, in_memory=8) as story:
        keys = queue(story, random.choice([30, 90]))
        change(story, spec={"every": 0.1}, state="running")
        file.write(tmp_path / "backup", take.parts(ask))
    machine = survey(tmp_path / "backup").machines[1]
    pages = [part.records for part in file.read(tmp_path / "backup") if hasattr(part, "records")]
    kept = {record.key: record.body for page in pages for record in restore._kept(machine, page)}
    job = machine.jobs[1]
    inputs = [kept[records.kept_input_key(1, number)] for number in range(1, job.sealed + 1)]
    for number in range(job.sealed + 1, job.submitted + 1):
        if number in job.spool:
            block = block_decoder.decode(kept[records.block_key(1, job.spool.block_of(number))])
            inputs.append(block.inputs[number - block.first].input)
        else:
            inputs.append(job.queued(number).input)
    assert job.sealed and list(map(values.decode, inputs)) == keys
