"""One shard's real replicas on the simulator's clock. With no workers, its rounds seal at once."""

import itertools
import shutil
import tempfile
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from tallyhouse import Sum, values
from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import Conflict, NotFound, NotLeader, Unavailable
from tallyhouse.model.job import JobSpec
from tallyhouse.wire.backup import ExportHistory
from tallyhouse.wire.calls import (
    AbandonGaps,
    ChangeJob,
    CreateJob,
    ForceRecover,
    ReadDetail,
    ReadSeals,
    Recall,
    Seals,
    Submit,
)
from tests.sim.system.clients import until_answered
from tests.sim.system.seams import simulated
from tests.sim.system.world import MEMORY, World

REPLICA = [("replica", 1)]
SPEC = JobSpec(handler="nobody", aggregate=Sum(), fanout=1, deadline=0.2, late_window=0)


class Story:
    def __init__(self, world):
        self.world, self.nodes = world, world.nodes
        self._requests, self._recoveries = itertools.count(), itertools.count(1)
        for node in self.nodes:
            node.start()
        self.until(lambda: self.is_whole)
        self.call(CreateJob(job=1, name="job", spec=SPEC))

    @property
    def is_whole(self):
        return all(node.whole for node in self.nodes)

    @property
    def up(self):
        return [node for node in self.nodes if 1 in node.apps]

    @property
    def leader(self):
        return next((node for node in self.nodes if node.leads(1)), None)

    def until(self, condition, seconds=30):
        assert self.world.clock.run(seconds, condition), [node.hosts[1].status() for node in self.up]

    def finish(self, task):
        self.until(task.done)
        return task.result()

    def call(self, call, reply=object):
        node = self.leader or self.nodes[0]
        return self.finish(node.front.run(until_answered(node.router.leader, 1, call, reply)))

    def ask(self, node, call):
        """That node's replica alone."""

        async def ask():
            return await node.router.mesh.links[1, node.name].call(call, object)

        self.until(lambda: (1, node.name) in node.router.mesh.links)
        return self.finish(node.front.run(ask()))

    def submit(self, key):
        request = next(self._requests).to_bytes(8)
        return Submit(job=1, input=values.encode(key), request=request, key=key)

    def seal(self, key):
        number = self.call(self.submit(key), int)
        return self.call(ReadSeals(job=1, after=number - 1, limit=1, wait=5), Seals).seals[0]

    def isolate(self, node):
        pairs = [pair for other in self.nodes if other is not node for pair in ((node, other), (other, node))]
        self.world.network.block(names := [(one.name, other.name) for one, other in pairs])
        return lambda: self.world.network.unblock(names)

    def recover(self):
        gone = [node.name for node in self.nodes if node not in self.up]
        term = max(node.hosts[1].status().term for node in self.up)
        force = ForceRecover(gone=gone, term=term, least_epoch=10_000 * next(self._recoveries))
        for call in AbandonGaps(gone=gone, term=term), force:
            for node in self.up:
                self.ask(node, call)
        self.until(lambda: self.leader)

    def settle(self):
        for node in self.nodes:
            node.start()
        self.world.clock.run(1)
        self.until(lambda: self.world.is_applied_by_all(1))

    def stored(self, node):
        return self.finish(
            node.running["replica", 1].run(node.apps[1].archive.scan(b"", b"\xff", 999, 1 << 30))
        )

    def histories(self):
        """Each replica's own, as its peers cannot be reached."""
        self.world.clock.run(0.5)
        heals = [self.isolate(node) for node in self.nodes]
        found = [self.stored(node) for node in self.nodes]
        for heal in heals:
            heal()
        return found


@contextmanager
def story_of(seed, nodes=3, **tuning):
    """The first world from this seed on that has those nodes, one shard and no catalog."""
    with simulated(), tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=MEMORY) as folder:
        for each in itertools.count(100 * seed):
            (place := Path(folder, str(each))).mkdir()
            world = World(each, place, False, None)
            if list(map(len, world.view.groups)) == [0, nodes] and world.drift < 0.1:
                break
            world.clock.run(0.001)
            world.end()
        for node in world.nodes:
            node.hosts[1]._tuning = replace(world.tuning, **tuning)
        try:
            yield Story(world)
        finally:
            world.end()


def lose_log(node):
    node.hosts[1].disk.roll_back({})


def assert_one_history(story, key, lost):
    first, *others = story.histories()
    assert all(other == first for other in others)
    bodies = b"".join(body for _, body in first)
    assert key.encode() in bodies and lost.encode() not in bodies


@pytest.mark.parametrize("loses_log", [False, True])
def test_replicas_drop_the_seals_that_a_recovery_gave_up(loses_log):
    with story_of(0) as story:
        story.seal("common")
        survivor = next(node for node in story.nodes if node is not story.leader)
        story.world.clock.run(0.5)
        survivor.kill(REPLICA)
        for number in range(4):
            story.seal(f"lost-{number}")
        story.world.clock.run(2)
        for node in story.up:
            node.kill(REPLICA)
            if loses_log:
                lose_log(node)
        survivor.start()
        story.world.clock.run(1)
        story.recover()
        assert story.seal("new-0").round == 2
        story.settle()
        assert_one_history(story, "new-0", "lost-")
        with pytest.raises(Conflict, match="during the backup"):
            story.call(ExportHistory(shard=1, after=0, epoch=0))


def test_a_replica_that_missed_a_recovery_gives_no_outcomes_from_its_history():
    with story_of(0) as story:
        absent, survivor, _ = story.nodes
        story.seal("common")
        for node in story.nodes:
            node.kill(REPLICA if node is not survivor else [])
        story.world.clock.run(1)
        story.recover()
        story.seal("new")
        recall = Recall(rows=b"", epoch=epoch(survivor.hosts[1].status().term))
        heal = story.isolate(absent)
        absent.start()
        with pytest.raises(NotLeader, match="recovery"):
            story.ask(absent, recall)
        heal()
        story.settle()
        assert [story.ask(node, recall) for node in story.nodes] == [b""] * 3


def test_a_forced_winners_last_entry_replaces_what_the_others_sealed_in_its_place():
    with story_of(0) as story:
        survivor = story.leader
        story.call(story.submit("key"))
        proposed = []
        story.world.on_entry = lambda node, entry: entry.seals and not proposed and cut_off(entry)

        def cut_off(entry):
            proposed.extend([entry.seals[0], story.isolate(survivor)])

        story.call(story.submit("disputed"))
        story.until(lambda: proposed)
        story.world.clock.run(3)
        seal, heal = proposed
        read = ReadSeals(job=1, after=seal.round - 1, limit=1, wait=5)
        assert story.call(read, Seals).seals[0] != seal
        for node in story.nodes:
            node.kill(REPLICA if node is not survivor else [])
        story.recover()
        heal()
        story.settle()
        assert story.call(read, Seals).seals[0] == seal
        first, *others = story.histories()
        assert others == [first, first]


@pytest.mark.parametrize("seed", range(12))
def test_replicas_end_with_one_history_whatever_was_recovered(seed):
    random = Random(seed)
    with story_of(seed, random.choice([3, 3, 5])) as story:
        for turn in range(3):
            absent = random.sample(story.nodes, len(story.nodes) // 2)
            for node in absent:
                node.kill(REPLICA)
            for number in range(random.randrange(4)):
                story.seal(f"maybe-{turn}-{number}")
            story.world.clock.run(random.choice([0.01, 0.3, 1.5]))
            for node in story.up:
                node.kill(REPLICA)
                if random.random() < 0.4:
                    lose_log(node)
                if random.random() < 0.2:
                    shutil.rmtree(node.config.data / "history")
            absent[0].start()
            story.world.clock.run(1)
            story.recover()
            seal = story.seal(f"kept-{turn}")
            story.settle()
            assert story.call(ReadSeals(job=1, after=seal.round - 1, limit=1), Seals).seals == [seal]
            assert epoch(story.leader.hosts[1].status().term)
        first, *others = story.histories()
        assert all(other == first for other in others)


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_replica_that_missed_a_deletion_serves_nothing_of_the_job(is_leader):
    with story_of(0) as story:
        story.seal("secret")
        story.world.clock.run(0.5)
        stale = next(node for node in story.nodes if node.leads(1) == is_leader)
        reads = ReadSeals(job=1, after=0), ReadDetail(job=1, round=1)
        assert all(story.ask(stale, read) for read in reads)
        story.isolate(stale)
        for read in reads:  # at once, while a leader has yet to miss its majority
            with pytest.raises(NotLeader):
                story.ask(stale, read)
        story.until(lambda: story.leader not in (None, stale))
        with suppress(NotFound):
            story.call(ChangeJob(job=1, client=b"c", serial=1, state="deleted"))
        for read in reads:
            with pytest.raises(Unavailable):
                story.ask(stale, read)


def starve(story, nodes, seconds):
    """Returns each leader in turn."""
    leaders = [story.leader]
    for _ in range(int(seconds / 0.1)):
        for node in nodes():
            node.hold_up(REPLICA, 0.085)
        story.world.clock.run(0.1)
        if story.leader not in (None, leaders[-1]):
            leaders.append(story.leader)
    return leaders


def test_a_starved_leader_makes_way_for_a_replica_that_is_well():
    with story_of(0, rest_after_s=999) as story:
        starved = story.leader
        story.world.clock.run(6)
        assert len(starve(story, lambda: [starved], 4)) == 2 and story.leader is not starved


def test_the_lead_does_not_go_round_and_round_when_whoever_leads_is_starved():
    with story_of(0, rest_after_s=999) as story:
        assert len(starve(story, lambda: filter(None, [story.leader]), 40)) <= 4  # not one every 5 s


@pytest.mark.parametrize("is_strained", [False, True])
def test_only_a_strained_leader_outlasts_a_stall_of_a_third_of_a_second(monkeypatch, is_strained):
    with story_of(0, rest_after_s=999) as story:
        monkeypatch.setattr("tallyhouse.rounds.leading.starting.overload.Overload.is_strained", is_strained)
        story.world.clock.run(1)
        (leader := story.leader).hold_up(REPLICA, 0.33)
        story.world.clock.run(0.5)
        assert (story.leader is leader) == is_strained


def test_an_overloaded_leader_does_not_hand_over_to_followers_with_no_cpu_to_spare(monkeypatch):
    saturated = property(lambda strain: True, lambda strain, _: None)
    monkeypatch.setattr("tallyhouse.replica.strain.Strain.is_saturated", saturated, raising=False)
    with story_of(0, rest_after_s=999) as story:
        starved = story.leader
        story.world.clock.run(6)
        monkeypatch.setattr(
            "tallyhouse.replica.shard.ShardApp._follows_a_pressed_leader",
            property(lambda app: not app.leading),
        )
        assert starve(story, lambda: [starved], 4) == [starved]


def test_nodes_that_rest_are_whole_at_every_moment():
    with story_of(0) as story:
        story.world.clock.run(5)
        assert all(node.hosts[1].slack_s for node in story.nodes)
        assert not story.world.clock.run(2, lambda: not story.is_whole)
