"""Which of a panel's tags each worker has."""

import numpy as np

from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.model.job import Need
from tallyhouse.wire.columns import Column


def tags_of(roster: Roster, need: Need) -> Column:
    """A bit for each, by its place in the panel, up to the roster's top."""
    tags = np.zeros(roster.top, "u8")
    for place, tag in enumerate(need.panel):
        tags[roster.matches(need.of(tag))] |= np.uint64(1 << place)
    return tags


def are_several(tags: Column) -> Column:
    several: Column = tags & (tags - np.uint64(1)) != 0
    return several
