"""A replica that returns to a snapshot keeps every record that its log had."""

import shutil

import pytest

from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.calls import ReadSeals, Seals
from tallyhouse.wire.cuts import NO_CUTS, RECENT_CUTS, terms_above, with_cut
from tests.replica.test_simulated_shard import REPLICA, lose_log, story_of


def snapshot_now(story, node):
    """And cut the log, so that any replica that is behind needs it."""
    wanted = node.hosts[1].status().applied
    node.hosts[1].purge(node.hosts[1].now)
    story.until(lambda: node.hosts[1].member._log.base >= wanted)


@pytest.mark.parametrize("crashes_after", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_a_seal_that_is_only_in_a_returning_log_is_kept(seed, crashes_after):
    with story_of(seed, purge_s=0.1, snapshot_entries=10_000) as story:
        first = story.leader
        second, away = (node for node in story.nodes if node is not first)
        away.kill(REPLICA)
        for number in range(20):
            story.seal(f"early-{number}")
        story.world.on_entry = lambda node, entry: entry.seals and sealing.append(entry.seals[0])
        sealing = []
        number = story.call(story.submit("last"), int)
        story.until(lambda: sealing and first.apps[1].service.machine.jobs[1].sealed == number)
        second.kill(REPLICA)
        snapshot_now(story, first)
        away.slow_copies = 1
        away.start()
        story.until(lambda: story.leader)
        seal = story.call(ReadSeals(job=1, after=number - 1, limit=1), Seals).seals
        story.call(story.submit(None))
        first.kill(REPLICA)
        lose_log(first)
        shutil.rmtree(first.config.data / "history")
        snapshot_now(story, away)
        second.start()
        if crashes_after:
            wanted = away.hosts[1].member._log.base
            story.until(lambda: (member := second.hosts[1].member) and member._log.base >= wanted)
            second.kill(REPLICA)
        away.slow_copies = 0
        story.settle()
        assert story.call(ReadSeals(job=1, after=number - 1, limit=1), Seals).seals == seal != []


def test_a_seal_that_never_committed_is_not_kept():
    with story_of(0, purge_s=0.1) as story:
        deposed, proposed = story.leader, []
        story.world.on_entry = lambda node, entry: entry.seals and not proposed and cut_off(entry)

        def cut_off(entry):
            proposed.extend([entry.seals[0], story.isolate(deposed)])

        story.call(story.submit("disputed"))
        story.until(lambda: proposed)
        story.world.clock.run(3)
        lost, heal = proposed
        story.seal("later")
        for node in story.nodes:
            if node is not deposed:
                snapshot_now(story, node)
        heal()
        story.settle()
        assert story.call(ReadSeals(job=1, after=0, limit=1), Seals).seals != [lost]
        first, *others = story.histories()
        assert others == [first, first]
        assert not list(deposed.config.data.glob("history/*.*"))


def test_only_terms_that_made_later_records_are_ahead():
    cuts = with_cut(with_cut(with_cut(NO_CUTS, 2, 5), 4, 10), 7, 10)
    assert terms_above(cuts, 12, 0) == terms_above(cuts, 12, 9) == {2, 7}
    assert terms_above(cuts, 12, 10) == {7}
    assert terms_above(cuts, 12, 12) == terms_above(NO_CUTS, 12, 0) == set()


def test_a_term_is_known_to_be_ahead_long_after_its_cut_is_forgotten():
    machine = Machine()
    for term in range(1, 3 * RECENT_CUTS):
        machine.apply(Entry(FORMAT, 0.0, term=term))
        machine.seq += 2 * (term in (5, 9))
    data = bytes(snapshot.capture(machine)())
    assert [snapshot.terms_ahead(data, seq) for seq in (1, 2, 4)] == [{5, 9}, {9}, set()]
