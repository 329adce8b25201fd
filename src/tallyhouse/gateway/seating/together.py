"""Seats a stack of new rounds on the same workers, so that each worker's columns are read once for all.

A round with n seats takes the first n workers.
"""

import itertools

from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _dealing
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.wire.columns import Column


def may_go_together(round_: Assignment) -> bool:
    return round_.is_new and not (round_.panel or round_.saved)


def seat_together(stack: list[Assignment], workers: Column, roster: Roster, available: Column) -> list[bytes]:
    """`workers` are the connections for the widest round, each with a slot for all. Returns GIVEN rows."""
    counts, connections = [round_.waiting.bit_count() for round_ in stack], workers.copy()
    for start, stop in itertools.pairwise(sorted({0, *counts})):
        dues = [round_.due for round_, count in zip(stack, counts, strict=True) if count >= stop]
        connections[start:stop].sort()  # so that later passes read the roster in order
        # A worker gets all of its tasks in one frame, so the last one's number will do for each.
        _dealing.count_tasks(roster.table, connections[start:stop], len(dues), max(dues), available)
    return [
        round_.seat(connections[:count], round_.waiting, offer, roster)
        for offer, (round_, count) in enumerate(zip(stack, counts, strict=True))
    ]
