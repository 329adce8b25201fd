"""What _holds.c does, in plain Python. `live` has each connection's lease if that is live, or else -1."""

from tallyhouse.gateway.leases import NO_LEASE, connections_of
from tallyhouse.wire import bitmaps
from tallyhouse.wire.columns import Column, true_at


def sort_out(
    leases: Column,
    seats: Column,
    attempts: Column,
    tasks: Column,
    live: Column,
    of_connection: Column,
    unsure: Column,
    given: Column,
    received: Column,
) -> tuple[bytes, bytes, bytes, list[int]]:
    """The seats with a live lease; those of the usual holds whose tasks have arrived; those of the usual
    holds whose workers are silent; and the rows of the other holds.

    The usual hold is a first attempt, whose worker is connected and can be judged.
    """
    connections = connections_of(leases)
    is_live = live[connections] == leases
    is_open = (of_connection[connections] == leases) & (leases != NO_LEASE)
    is_usual = is_open & ~unsure[connections] & (attempts == 0)
    has_arrived = tasks <= (given - ((given - received) & 0xFFFF))[connections]
    running, reached, unheard = seats[is_live], seats[is_usual & has_arrived], seats[is_usual & ~is_live]
    return _packed(running), _packed(reached), _packed(unheard), true_at(~is_usual).tolist()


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


def _packed(seats: Column) -> bytes:
    return bitmaps.pack(bitmaps.of_numbers(seats))
