"""A relay with no link dials the next node while one is slow to welcome it."""

from random import Random

import pytest

from tallyhouse.errors import Unauthorized
from tallyhouse.relay.links import Links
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
