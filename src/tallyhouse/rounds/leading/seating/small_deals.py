"""Deals all of a small round's seats to one gateway, where that costs the round nothing.

A gateway's part in a round costs it and the leader the same whether it is one seat or all of them. A round
is spread so that a lost node leaves it most of its seats. One with time to wait for that node's workers has
no need of that, and spreading it would only make it likelier to have to wait.
"""

from random import Random

from tallyhouse.model.job import JobSpec, Need
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.homes import LEAST_RELAYS
from tallyhouse.rounds.leading.seating.zones import Spread
from tallyhouse.timers import LONGEST_GRACE_S

MOST_SEATS = 16
LEAST_DEADLINE_S = 4 * LONGEST_GRACE_S
CHOICE_TIMES = 4  # a round's seats, that its gateway has in workers, so that panels differ
COSTLY_BYTES = 32 << 10  # of an input, whose copy for each further gateway outweighs that choice
SERVED_SHARE = 0.9  # of the workers, that must be at such gateways


def one_gateway(
    sessions: list[Session], spec: JobSpec, need: Need, input_bytes: int, rng: Random
) -> Session | None:
    """Drawn by its free slots, or if no gateway has any, by its workers. None spreads the round."""
    seats = spec.fanout
    if seats > MOST_SEATS or spec.deadline < LEAST_DEADLINE_S or spec.patience_s < LONGEST_GRACE_S:
        return None
    able = [session.offers(need).able for session in sessions]
    least = seats if input_bytes >= COSTLY_BYTES else CHOICE_TIMES * seats
    suited = [count if _suits(each, count, least) else 0 for each, count in zip(sessions, able, strict=True)]
    if not any(suited) or sum(suited) < SERVED_SHARE * sum(able):
        return None
    idle = [session.idle_workers(need) for session in sessions]
    weights = [
        count if is_suited and count >= seats else 0.0 for is_suited, count in zip(suited, idle, strict=True)
    ]
    if sum(idle) < seats:
        weights = [count * each.trust * each.is_prompt for each, count in zip(sessions, suited, strict=True)]
    if not any(weights):
        return None
    [chosen] = rng.choices(sessions, weights)
    if any(session.offers(need).zones for session in sessions):
        counts = [seats * (session is chosen) for session in sessions]
        return chosen if Spread(sessions, need, able, seats).is_fair(counts) else None
    return chosen


def _suits(session: Session, workers: int, least: int) -> bool:
    """Behind few relays, its workers would be lost together."""
    return workers >= least and (not session.load.relayed or session.load.relays >= LEAST_RELAYS)
