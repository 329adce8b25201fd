"""Followers find out for themselves that an entry has committed."""

from collections import Counter

import pytest

from tallyhouse.consensus.holders import Holders
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.membership import Membership
from tallyhouse.consensus.messages import Appended, Entry, Holds, Position
from tallyhouse.consensus.tuning import Tuning
from tests.sim.group import Group

IDENTITIES = dict(zip("abcde", range(1, 6), strict=True))


def running(nodes, trip_s, period_s=0.001):
    group = Group(nodes, tuning=Tuning())
    group.compares, group.period_s = True, period_s
    group.network.trips_s = {frozenset((one, other)): trip_s for one in nodes for other in nodes}
    group.start().settle().run(3)
    return group


@pytest.mark.parametrize(("nodes", "trips"), [("abc", 1), ("abcde", 1.5)])
def test_an_entry_and_its_comparison_take_one_round_trip_or_with_five_replicas_half_more(nodes, trips):
    group = running(nodes, 0.08)
    count, terms = group.leader.service.count, list(group.terms)
    group.run(5)
    assert 5 / (group.leader.service.count - count) == pytest.approx(trips * 0.08, rel=0.06)
    assert group.terms == terms and not group.leader.member.uncompared()


@pytest.mark.parametrize(("nodes", "tellers"), [("abc", 1), ("abcde", 0)])
def test_near_followers_do_not_tell_each_other(nodes, tellers):
    group, told = running(nodes, 0.0, period_s=0.02), Counter()
    group.network.watch = lambda sender, _, message: told.update([sender] * isinstance(message, Holds))
    group.run(1)
    assert list(told) == [group.leader.name] * tellers


def test_a_leader_that_hears_of_a_commit_from_one_follower_does_not_dispute_its_state():
    group = running("abcde", 0.02)
    leader, terms = group.leader, list(group.terms)
    heard = next(name for name in group.nodes if name != leader.name)
    group.network.drops = lambda sender, _, message: sender != heard and isinstance(message, Appended)
    assert not group.clock.run(0.15, lambda: leader.status().alarm or group.leader is not leader)
    group.network.heal()
    assert group.commits(1) and group.terms == terms


@pytest.mark.parametrize(
    ("seats", "unanimous", "held", "match", "commit"),
    [
        ("abc", False, {"a": (1, 3)}, 3, 3),
        ("abc", False, {"a": (1, 4)}, 3, 3),
        ("abc", False, {"a": (1, 2)}, 3, 1),  # an earlier term's entry
        ("abc", False, {"a": (1, 3)}, 2, 1),
        ("abc", False, {"c": (9, 3)}, 3, 1),  # an identity with no seat
        ("acd", False, {"a": (1, 3)}, 3, 1),  # nor has this follower
        ("abc", True, {"a": (1, 3)}, 3, 1),
        ("abcde", False, {"a": (1, 4)}, 4, 1),
        ("abcde", False, {"a": (1, 4), "c": (3, 3)}, 4, 3),
    ],
)
def test_only_a_quorum_of_seats_commits_an_entry_of_the_term(seats, unanimous, held, match, commit):
    log = Log(Position(1, 1, Membership({node: IDENTITIES[node] for node in seats}, unanimous)))
    for term in 1, 2, 2:
        log.append(Entry(term))
    holders = Holders(2, log)
    for node, (identity, index) in held.items():
        holders.hear(node, Holds(2, identity, index))
    assert holders.committed("b", IDENTITIES["b"], match) == commit


@pytest.mark.parametrize("nodes", ["abc", "abcde"])
def test_a_leader_shows_each_large_entry_between_its_commit_and_its_applying(nodes):
    group = Group(nodes, tuning=Tuning(large_bytes=0))
    group.compares = True
    leader, shown = group.start().settle().leader, {}
    for each in group.up:
        each.sync_s = 0.0005 if each is leader else 0.003  # so its `Holds` comes first

    def note():
        if entry := leader.member.unapplied:
            assert entry == leader.service.in_flight
            assert leader.member._log.commit == leader.member._log.last
            shown.setdefault(entry, leader.member._leader.witnesses.is_awaited)

    group.run(0.5)
    leader.after_step, count = note, leader.service.count
    group.until(lambda: leader.service.count == count + 50)
    assert len(shown) >= 49 and sum(shown.values()) > 25  # mostly before any follower has applied it
