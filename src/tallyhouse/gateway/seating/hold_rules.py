"""What _holds.c does, in plain Python. `live` has each connection's lease if that is live, or else -1."""

import numpy as np

from tallyhouse.gateway.presence.leases import NO_LEASE, connections_of
from tallyhouse.wire import bitmaps
from tallyhouse.wire.columns import Column, true_at


def sort_out(
    leases: Column,
    seats: Column,
    attempts: Column,
    tasks: Column,
    live: Column,
    of_connection: Column,
    is_behind: Column,
    missed_since: Column,
    given: Column,
    received: Column,
    arrived: bytes,
) -> tuple[bytes, dict[int, bytes], dict[int, bytes], dict[float, bytes], list[int]]:
    """The seats with a live lease, three sets of those with an open one, and the rows of the other holds.

    The three are: by attempt, those whose tasks have arrived; by attempt, those whose workers are silent;
    and those whose workers are missed, by since when. The first leaves out the seats in `arrived`, as
    they are known already. No live lease is behind.
    """
    connections = connections_of(leases)
    is_live, is_behind = live[connections] == leases, is_behind[connections]
    is_open = (of_connection[connections] == leases) & (leases != NO_LEASE)
    has_arrived = tasks <= (given - ((given - received) & 0xFFFF))[connections]
    has_arrived &= ~bitmaps.contains(bitmaps.unpack(arrived), seats)
    reached, unheard = is_open & has_arrived, is_open & ~is_live & ~is_behind
    missed = is_open & is_behind & np.isfinite(missed_since[connections])
    return (
        _packed(seats[is_live]),
        dict(group(seats[reached], attempts[reached])),
        dict(group(seats[unheard], attempts[unheard])),
        dict(group(seats[missed], missed_since[connections][missed])),
        true_at(~is_open).tolist(),
    )


def group(seats: Column, numbers: Column) -> list[tuple[int, bytes]]:
    """The seats under each number, of which there are at most 256."""
    return [(number, _packed(seats[numbers == number])) for number in sorted(set(numbers.tolist()))]


def count_able(leases: Column, others: list[int], live: Column, able: Column) -> int:
    """How many workers are able, of those with a live lease among these and those on other connections."""
    connections = connections_of(leases)
    holders = {*connections[live[connections] == leases].tolist(), *others}
    return sum(bool(able[connection]) for connection in holders)


def find_any(rounds: list[Column], wanted: Column) -> list[int]:
    """Which of the rounds' columns have any of the wanted leases, which are sorted."""
    return [index for index, leases in enumerate(rounds) if set(leases.tolist()) & set(wanted.tolist())]


def leased(workers: Column, leases: Column, wanted: Column) -> set[int]:
    """Which of the wanted workers, which are sorted, have a hold with a lease."""
    return set(workers[leases != NO_LEASE].tolist()) & set(wanted.tolist())


def holders(leases: Column, seats: Column, wanted: bytes, of_connection: Column) -> tuple[bytes, bytes]:
    """The connections and the seats of the holds with a wanted seat and an open lease."""
    connections = connections_of(leases)
    is_found = bitmaps.contains(bitmaps.unpack(wanted), seats)
    is_found &= (of_connection[connections] == leases) & (leases != NO_LEASE)
    return connections[is_found].tobytes(), seats[is_found].tobytes()


def _packed(seats: Column) -> bytes:
    return bitmaps.pack(bitmaps.of_numbers(seats))
