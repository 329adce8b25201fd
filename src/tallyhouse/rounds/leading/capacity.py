"""How much work a shard takes on. Past its capacity every job would be late, so the next one is refused."""

from tallyhouse.errors import Overloaded
from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.state import load_of

SHARD_SEATS_PER_S = 700_000  # about two thirds of a core, for its leader
GATEWAY_SEATS_PER_S = 120_000  # so that two gateways can carry three's when a node is lost
SEATS_HELD = 40_000_000  # of rounds in memory, at 12 bytes each


def check_room(jobs: list[JobSpec], new: JobSpec, old: JobSpec | None, gateways: int, shards: int) -> None:
    """Refuse a job, or a change from `old`, that the shard or its share of the gateways could not carry."""
    share = GATEWAY_SEATS_PER_S * max(gateways, shards) / shards
    for whose, most, extra in (
        (f"counting {ROUND_SEATS} more for each round, its leader's", SHARD_SEATS_PER_S, ROUND_SEATS),
        ("its share of the gateways'", share, 0),
    ):
        more = load_of(new, extra) - (load_of(old, extra) if old else 0)
        if more > 0 and (load := sum(load_of(spec, extra) for spec in jobs)) + more > most:
            raise Overloaded(
                f"the shard's jobs ask for {load:,.0f} seats a second and this one for {more:,.0f} more; "
                f"{whose} capacity is {most:,.0f}. Use a smaller fan-out or a longer period, or add nodes"
            )


def memory_refusal(seats_held: int) -> str:
    if seats_held <= SEATS_HELD:
        return ""
    return f"the shard holds {SEATS_HELD:,} seats open to late work; shorten late_window, or add nodes"
