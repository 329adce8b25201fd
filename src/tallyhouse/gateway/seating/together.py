"""Seats a stack of new rounds on the same workers, so that each worker's columns are read once for all.

A round with n seats takes the first n workers. Its seats here are one run, as a leader deals a new round's.
"""

import itertools

import numpy as np

from tallyhouse.gateway.outbox import GIVEN
from tallyhouse.gateway.presence.leases import Leases
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _holds
from tallyhouse.gateway.seating.assignment import Assignment, Holds
from tallyhouse.wire import bitmaps
from tallyhouse.wire.columns import Column


def may_go_together(round_: Assignment) -> bool:
    is_one_run = not round_.waiting & round_.waiting + (round_.waiting & -round_.waiting)
    return is_one_run and round_.is_new and not (round_.panel or round_.saved)


def seat_together(stack: list[Assignment], workers: Column, roster: Roster, leases: Leases) -> Column:
    """`workers` are the connections for the widest round, each with a slot for all. Returns GIVEN rows."""
    counts, connections = [round_.waiting.bit_count() for round_ in stack], workers.copy()
    tasks, dues = np.empty(len(workers), "i8"), np.empty(len(workers))
    for start, stop in itertools.pairwise(sorted({0, *counts})):
        theirs = [round_.due for round_, count in zip(stack, counts, strict=True) if count >= stop]
        connections[start:stop].sort()  # so that later passes read the roster in order
        tasks[start:stop], dues[start:stop] = len(theirs), max(theirs)
    roster.count_tasks(connections, tasks, dues)
    places = np.arange(len(connections))
    # A worker gets all of its tasks in one frame, so the last one's number will do for each.
    ids, held_under = roster.worker.take(connections).view("i8"), leases.of_connection.take(connections)
    attempts, last_tasks = np.zeros_like(places), roster.given.take(connections)
    by_zone = _holds.group(places, roster.zone.take(connections).astype("i8"))
    zones = {roster.zones[zone]: bitmaps.unpack(packed) for zone, packed in by_zone}
    rows, given = connections << 48 | places, []
    for offer, (round_, count) in enumerate(zip(stack, counts, strict=True)):
        first, some = round_.waiting.bit_length() - count, slice(count)
        holds = Holds(
            ids[some], held_under[some].copy(), places[some] + first, attempts[some], last_tasks[some]
        )
        round_.add_all(holds, {zone: seats << first & round_.waiting for zone, seats in zones.items()})
        given.append(rows[some] + (offer << 32 | first))
    return np.concatenate(given).view(GIVEN)
