"""Relays' standby links spread onto a node that has come back, and evenly over the gateways."""

from random import Random

import pytest

from tallyhouse.gateway.presence.standbys import ASKED_S, AWAY_S, Standbys
from tallyhouse.wire.relay import RELAY_PROTOCOL, LinkHello
from tests.relay.bench import LINK_HELLO, Machine


class Links:
    """The odd ones carry workers."""

    def __init__(self):
        self.hellos, self.told = dict.fromkeys(range(2000)), {}

    def members(self, link):
        return [link] * (link % 2)

    def tell(self, link, data):
        self.told[link] = data


def told_after(away_s, node="a"):
    links = Links()
    standbys = Standbys(node, links, Random(0))
    standbys.note_nodes("abc", 0.0)
    standbys.note_nodes("ab", away_s / 2)
    standbys.note_nodes("abc", away_s)
    return links.told


def test_half_of_the_standbys_move_and_no_link_with_workers_does():
    told = told_after(2 * AWAY_S)
    assert len(told) == pytest.approx(500, rel=0.1)
    assert all(link % 2 == 0 and data.endswith(b"c") for link, data in told.items())


def test_none_moves_for_a_node_that_was_only_uncounted_nor_from_the_node_that_returned():
    assert not told_after(AWAY_S / 2)
    assert not told_after(2 * AWAY_S, node="c")


class Gateway:
    """With standbys of relays on node a."""

    def __init__(self, node, seed):
        self.node = node
        self.hellos = dict.fromkeys(range(100, 116), LINK_HELLO)  # its own relays
        self.standbys, self.tell = Standbys(node, self, Random(seed)), None

    def has_arrived(self, link):
        return False

    def even_out(self, now):
        """Returns the relays that it passes on, each with the node that it is to dial."""
        told = {}
        self.tell = told.__setitem__
        self.standbys.even_out({node: [0, 0] for node in "abc"}, {"a": 33}, now)
        return [(link, self.hellos.pop(link), data[-1:].decode()) for link, data in told.items()]


def standby(number):
    return LinkHello(protocol=RELAY_PROTOCOL, token="", name=f"machine-{number}", standby_for="a")


@pytest.mark.parametrize("seed", range(10))
def test_one_nodes_standbys_end_up_even_over_the_other_gateways(seed):
    rng, gateways = Random(seed), [Gateway(node, f"{seed} {place}") for place, node in enumerate("bbcc")]
    for number in range(33):
        rng.choice(gateways).hellos[number] = standby(number)
    for now in range(40):
        moves = [move for each in gateways for move in each.even_out(now)]
        assert not moves or AWAY_S <= now < 30
        for link, hello, node in moves:
            rng.choice([each for each in gateways if each.node == node]).hellos[link] = hello
    assert max(len(each.hellos) - 16 for each in gateways) == 9


def test_relays_that_keep_coming_back_are_seldom_asked_again():
    gateway, asked = Gateway("b", 0), 0
    for now in range(round(ASKED_S)):
        gateway.hellos |= {number: standby(number) for number in range(33)}
        asked += len(gateway.even_out(now))
    assert asked == 33 + 16


def test_a_standby_names_the_node_of_the_active_link():
    machine = Machine()
    [active], [spare] = (node.gateway.relays.hellos.values() for node in (machine.active, machine.standby))
    assert (active.standby_for, spare.standby_for) == ("", machine.relay.links.active.node)
