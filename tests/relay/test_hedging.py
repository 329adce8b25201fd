"""A relay with no link dials the next node while one is slow to welcome it."""

from random import Random

import pytest

from tallyhouse.errors import Unauthorized, Unavailable
from tallyhouse.relay.links import SETTLE_S, Links
from tallyhouse.wire.worker import Welcome
from tests.relay.bench import LINK_HELLO

NODES = {name: f"{name}:1" for name in "abc"}


def dial_for(seconds):
    links, now = Links(NODES, LINK_HELLO, Random(0), 0.0), 0.0
    while now < seconds:
        links.step(now)
        now = max(links.wake_at, now + 0.001)
    return links


def test_every_node_is_dialled_before_the_first_has_run_out_its_patience():
    links = dial_for(0.7)
    assert sorted(link.dial.node for link in links.to_open) == list(NODES) and not links.to_close


@pytest.mark.parametrize("winner", range(3))
def test_the_first_to_answer_is_kept_and_the_others_are_closed(winner):
    links = dial_for(0.7)
    link = links.to_open.pop(winner)
    others = set(links.to_open)
    links.welcomed(link, Welcome(identity=b"", worker=0, node=link.dial.node, nodes=NODES), 0.8)
    links.step(0.8)
    assert links.active is link and {closed for closed, _ in links.to_close} == others
    assert links.dialer.dial.node != link.dial.node


def test_slow_refusals_are_final_too():
    links = dial_for(0.7)
    for link in links.to_open[:2]:
        links.fail(link, Unauthorized("no"), 0.8)
    assert links.refusal


def test_a_refusal_of_a_token_that_has_since_been_replaced_is_not_final():
    links = dial_for(0.7)
    links.use_token("new")
    for link in links.to_open:
        links.fail(link, Unauthorized("no"), 0.8)
    assert not links.refusal
    for now in range(10, 30):
        links.step(now)
        links.fail(links.standby, Unauthorized("no"), now)
    assert links.refusal


@pytest.mark.parametrize(("is_heard", "dials_s"), [(True, (SETTLE_S, SETTLE_S + 0.02)), (False, (0, 0.32))])
@pytest.mark.parametrize("lost", ["active", "standby"])
def test_a_new_standby_waits_for_the_greetings_unless_the_active_link_is_overdue(lost, is_heard, dials_s):
    links, now = Links(NODES, LINK_HELLO, Random(0), 0.0), 0.0
    while not (links.active and links.standby):
        links.step(now := now + 0.01)
        while links.to_open:
            link = links.to_open.pop()
            links.hear(link, now)
            links.welcomed(link, Welcome(identity=b"", worker=0, node=link.dial.node, nodes=NODES), now)
    links.active.within = links.standby.within = 0.06
    for link in links.active, links.standby:
        links.hear(link, now)
    links.fail(getattr(links, lost), Unavailable("gone"), lost_at := now)
    while not links.to_open:
        links.step(now := now + 0.01)
        if is_heard:
            links.hear(links.active, now)
    assert dials_s[0] <= now - lost_at <= dials_s[1]
