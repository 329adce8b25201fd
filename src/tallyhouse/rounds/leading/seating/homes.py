"""Puts all of a round on one node's workers, and as a rule on the leader's own, where that is safe.

A lost node then delays only the rounds of the shards that it led, which its loss delays anyway. Results reach
the log without crossing the network, and the leader waits for fewer gateways at each tick.

It is safe only for relayed workers, since a relay brings its seats to another node within their grace.
Direct workers take too long to leave a frozen node, so their rounds are spread, and no node has most of one.

On that node it goes to as few gateways as will do, since each describes its part whenever a worker changes.

Workers' loads stay even when shards' are not, since a node that is busier than the others passes rounds on.
"""

import math
from collections import defaultdict

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.wire.mesh import Load

LEAST_WORKERS = 500  # idle in a home. A smaller fleet costs little however its rounds are spread.
SPARE_TIMES = 2  # a round's seats, that its home must have in idle workers
LEAST_RELAYS = 16  # so that the usual quorum can spare any one machine
RELAYED_SHARE = 0.75  # so that losing the direct ones with their node leaves a round well over its floor
UNEVEN = 1.25  # times the fleet's tasks for each worker, that the leader's own node may have


def home(sessions: list[Session], need: Need, seats: int, own_node: str, turn: int) -> list[Session]:
    """The gateways that should have these seats, or none if they are to be spread. They take turns."""
    gateways = _pick_node(sessions, need, seats, own_node)
    first = turn % max(1, len(gateways))
    gateways = gateways[first:] + gateways[:first]
    some = (gateways[:count] for count in range(1, len(gateways)))
    return next((each for each in some if _can_take(each, need, seats)), gateways)


def _pick_node(sessions: list[Session], need: Need, seats: int, own_node: str) -> list[Session]:
    workers = sum(session.load.workers for session in sessions)
    if workers < LEAST_WORKERS:
        return []
    own = [session for session in sessions if session.name[1] == own_node]
    if _can_take(own, need, seats) and not (
        _is_busier([each.load for each in own], [each.load for each in sessions])
        and _is_busier([each.polled_load for each in own], [each.polled_load for each in sessions])
    ):
        return own
    nodes: dict[str, list[Session]] = defaultdict(list)
    for session in sessions:
        nodes[session.name[1]].append(session)
    usual = sum(session.load.tasks for session in sessions) / workers
    less_busy = [node for node, gateways in nodes.items() if tasks_each(gateways) <= usual]

    def turn(node: str) -> tuple[float, bool, str]:
        """By bystanders' old loads every shard would pick the same one, so each goes round from its own."""
        if all(each.is_bystander for each in nodes[node]):
            return math.inf, node < own_node, node
        return tasks_each(nodes[node]), False, ""

    return next(
        (nodes[node] for node in sorted(less_busy, key=turn) if _can_take(nodes[node], need, seats)), []
    )


def _is_busier(own: list[Load], every: list[Load]) -> bool:
    return _tasks_each(own) > UNEVEN * _tasks_each(every)


def is_behind_relays(gateways: list[Session]) -> bool:
    workers = sum(each.load.workers for each in gateways)
    relayed = sum(each.load.relayed for each in gateways)
    return relayed >= RELAYED_SHARE * workers and sum(each.load.relays for each in gateways) >= LEAST_RELAYS


def _can_take(gateways: list[Session], need: Need, seats: int) -> bool:
    if not is_behind_relays(gateways):
        return False
    return sum(each.idle_workers(need) for each in gateways) >= max(LEAST_WORKERS, SPARE_TIMES * seats)


def tasks_each(gateways: list[Session]) -> float:
    return _tasks_each([each.load for each in gateways])


def _tasks_each(loads: list[Load]) -> float:
    return sum([each.tasks for each in loads]) / max(1, sum([each.workers for each in loads]))
