"""Relays' standby links spread onto a node that has come back."""

from random import Random

import pytest

from tallyhouse.gateway.presence.standbys import AWAY_S, Standbys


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
