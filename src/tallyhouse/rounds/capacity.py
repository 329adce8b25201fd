"""How much work a shard takes on. Past its capacity every job would be late, so the next one is refused."""

from tallyhouse.errors import Overloaded

SHARD_SEATS_PER_S = 300_000
GATEWAY_SEATS_PER_S = 150_000
SEATS_HELD = 40_000_000  # of rounds in memory, at 12 bytes each


def check_load(load: float, more: float, gateways: int, shards: int) -> None:
    """Refuse more seats a second than a shard, or its share of the gateways, can keep on time."""
    most = min(SHARD_SEATS_PER_S, GATEWAY_SEATS_PER_S * max(gateways, shards) / shards)
    if load + more > most:
        raise Overloaded(
            f"the shard's jobs ask for {load:,.0f} seats a second, this one for {more:,.0f} more, and "
            f"its capacity is {most:,.0f}; use a smaller fan-out or a longer period, or add nodes"
        )


def memory_refusal(seats_held: int) -> str:
    if seats_held <= SEATS_HELD:
        return ""
    return f"the shard holds {SEATS_HELD:,} seats open to late work; shorten late_window, or add nodes"
