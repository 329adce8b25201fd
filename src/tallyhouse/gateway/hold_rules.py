"""What _holds.c does, in plain Python. `live` has each connection's lease if that is LIVE, or else -1."""

from tallyhouse.gateway.leases import NO_LEASE, connections_of
from tallyhouse.wire import bitmaps
from tallyhouse.wire.columns import Column, true_at


def sort_out(
    leases: Column, seats: Column, live: Column, of_connection: Column, unsure: Column
) -> tuple[bytes, list[int]]:
    """The seats with a LIVE lease, and the rows of all other holds but those of workers judged silent."""
    connections = connections_of(leases)
    is_live = live[connections] == leases
    is_open = (of_connection[connections] == leases) & (leases != NO_LEASE)
    is_silent = is_open & ~is_live & ~unsure[connections]
    return bitmaps.pack(bitmaps.of_numbers(seats[is_live])), true_at(~is_live & ~is_silent).tolist()


def count_able(leases: Column, others: list[int], live: Column, able: Column) -> int:
    """How many workers are able, of those with a LIVE lease among these and those on other connections."""
    connections = connections_of(leases)
    holders = {*connections[live[connections] == leases].tolist(), *others}
    return sum(bool(able[connection]) for connection in holders)


def find_any(rounds: list[Column], wanted: Column) -> list[int]:
    """Which of the rounds' columns have any of the wanted leases, which are sorted."""
    return [index for index, leases in enumerate(rounds) if set(leases.tolist()) & set(wanted.tolist())]
