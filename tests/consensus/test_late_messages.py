"""Counterexamples that the model and a review found, each with one bad disk at a time."""

from tallyhouse.consensus.messages import Append, Vote, VoteRequest
from tests.sim.group import Group


def quiet_group():
    group = Group().start().settle()
    group.run(0.3)
    assert group.leader is group.a
    group.period_s = 0
    group.run(0.1)
    return group


def record(group):
    """Every message from now on, delivered or not, as (sender, receiver, message)."""
    sent = []
    group.network.watch = lambda *message: sent.append(message)
    return sent


def restore(replica, image):
    replica.lose_power()
    replica.disk.roll_back(image)
    replica.start()


def commit_more(group):
    group.period_s = 0.02
    assert group.commits(1)
    group.period_s = 0
    group.run(0.01)


def leads(replica):
    return replica.status().role == "leader"


def test_votes_for_a_lost_identity_do_not_elect_the_next_one():
    group = quiet_group()
    old_image = group.b.disk.image()
    commit_more(group)
    sent = record(group)
    group.a.kill()
    group.a.start()
    group.network.partition("a", "c")
    group.until(lambda: leads(group.b))
    group.run(0.01)
    votes = [(sender, vote) for sender, to, vote in sent if to == "b" and isinstance(vote, Vote)]
    assert {sender for sender, vote in votes if vote.granted and not vote.pre_vote} == {"a", "c"}

    group.network.partition("abc", "abc")
    restore(group.b, old_image)
    for _ in range(300):
        for pre_vote in True, False:
            for sender, vote in votes:
                if vote.pre_vote == pre_vote and (pre_vote or group.b.status().term == vote.term):
                    group.b.receive(sender, vote)
            group.run(0.005)
            assert not leads(group.b)
    group.network.heal()
    group.period_s = 0.02
    group.settle()


def test_a_recovery_is_not_won_with_votes_from_before_and_after_a_repair():
    group = quiet_group()
    a, b, c = group.up
    old_images = {replica: replica.disk.image() for replica in (a, b)}
    b.lose_power()
    b.start()
    b.member.hand_over()  # it reports itself unfit, so its seat stays vacant
    group.until(lambda: a.member._log.membership.seats["b"] == 0)
    group.run(0.02)

    # c stands. b votes at once; the request to a is delayed.
    sent = record(group)
    group.network.partition("a", "bc")
    a.pause(0.02)
    c.member._election.stand(c.now)
    c.poke()
    group.run(0.01)
    [request] = [message for _, to, message in sent if to == "a" and isinstance(message, VoteRequest)]
    assert [vote.granted for sender, _, vote in sent if sender == "b" and isinstance(vote, Vote)] == [True]

    # b forgets its vote, and a seats it and commits with it.
    group.network.heal()
    group.network.partition("c", "ab")
    restore(b, old_images[b])
    group.until(lambda: b.status().voting)
    commit_more(group)

    # Only now does a lose its disk, and get the request.
    group.network.partition("b", "a")
    restore(a, old_images[a])
    group.network.cut.discard(("a", "c"))
    a.receive("c", request)
    group.run(2)
    assert not [message for sender, _, message in sent if sender == "c" and isinstance(message, Append)]
    group.network.heal()
    group.period_s = 0.02
    group.settle()


def test_a_mark_left_on_a_former_host_does_not_prove_a_later_identity():
    group = quiet_group()
    b = group.b
    b.kill()
    former_host = b.marks.image()
    b.marks.roll_back({})
    group.network.partition("b", "ac")
    b.start()
    group.run(0.1)
    just_moved = b.disk.image()
    group.network.heal()
    group.until(lambda: b.status().voting)
    group.run(0.1)
    group.network.partition("c", "ab")
    commit_more(group)

    group.a.kill()
    b.kill()
    b.disk.roll_back(just_moved)
    b.marks.roll_back(former_host)
    group.network.heal()
    group.period_s = 0.02
    group.start("b").run(3)
    assert not group.leader
    group.start("a").settle()
