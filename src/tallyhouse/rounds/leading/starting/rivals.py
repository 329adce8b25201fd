"""Promise 8: priorities and weights between lines of inputs, on this shard or on others.

While a line's head waits for slots it has a **claim** at every gateway. Each gateway reports, with a need's
supply, the claims on any of the same workers. Those of other lines are that need's **rivals**.

A rival is **ahead** of a job if its priority is higher, or if that is the same and its turn is earlier. A
turn is a time on the virtual clock of model/fairness.py. Lines that share workers keep their clocks together,
so jobs get slots by their weights wherever they are. A line's clock moves forward to meet another.

Teams get equal shares. So while a line has a rival of another team, its turn goes by the seats that the whole
line has had, at the line's share of its team's weight. But tasks differ in length, so a team that holds
clearly fewer slots than another is ahead of it, whatever their turns.

A job with a rival ahead starts only on free slots which that rival cannot use, or is not saving. It saves
them for only so long, as from the jobs in its own line (see admission.py).

Leaders all see the same free slots, and hear of each other's starts only a moment later. So each leaves one
round's slots to every rival that is before it in the order of turns, and expects the rivals that are level
with it to start as much as it does. Together they then take each slot once.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import CLAIM_S, Claim, Supply

ALL_SLOTS = 1 << 40
RENEW_S = CLAIM_S / 3
LEVEL_SHARE = 0.05  # of its slots, by which a team may differ from another, or else by a round's worth


class Rival(NamedTuple):
    claim: Claim
    room: tuple[int, ...]  # the part of `Supply.room` that is on workers which it could use too


class Crowd(NamedTuple):
    """What a line's rivals have of its workers, in seats, beyond what the supply shows."""

    taking: int = 0  # of the slots that look free
    wanting: int = 0  # the same, if as many were free as they could use
    blocked: int = 0  # at gateways
    is_before: bool = False  # one of them is to start a round first
    is_periodic: bool = False  # one of them takes every slot for which no other seat is waiting
    narrowest: int = 1  # seats of any of their rounds, as far as is known


ALONE = Crowd()
UNSEEN = Crowd(wanting=ALL_SLOTS)  # other teams, while gateways lag. They may have filled the queue there.


def rivals_in(supply: Supply) -> list[Rival]:
    """For the sum of all gateways' supplies. The oldest word counts, since some of the room is as old."""
    rivals: dict[tuple[int, Need, int, bool], Rival] = {}
    for claim, room in supply.claims:
        name = claim.job, claim.need, claim.priority, claim.is_periodic
        if known := rivals.get(name):
            room = tuple(map(sum, zip(room, known.room, strict=True)))
            claim = known.claim if known.claim.turn < claim.turn else claim
        rivals[name] = Rival(claim, room)
    return list(rivals.values())


def front_turn(rivals: Iterable[Rival], priority: int) -> float:
    """A line whose clock is behind this has been idle, or has only just begun, and is owed nothing."""
    return max((claim.turn - 2 * claim.lead for claim in _peers(rivals, priority)), default=-math.inf)


def last_turn(rivals: Iterable[Rival], priority: int) -> float:
    return max((claim.turn for claim in _peers(rivals, priority)), default=math.inf)


def _peers(rivals: Iterable[Rival], priority: int) -> list[Claim]:
    return [rival.claim for rival in rivals if rival.claim.priority == priority and rival.claim.job]


class _Team(NamedTuple):
    weight: float
    held: float
    widest: int  # the most seats that any of its lines waits for


def _teams(own: Claim, rivals: Iterable[Rival]) -> dict[str, _Team]:
    """None unless there are several."""
    lines: dict[str, dict[int, Claim]] = defaultdict(dict)
    for claim in own, *_peers(rivals, own.priority):
        lines[claim.need.team][claim.job] = claim
    return {team: _sum_up(claims.values()) for team, claims in lines.items() if len(lines) > 1}


def _sum_up(claims: Collection[Claim]) -> _Team:
    shown = sum(claim.weight for claim in claims), sum(claim.held for claim in claims)
    weight, held = max([shown, *(claim.team for claim in claims if claim.team)])
    return _Team(weight, held, max(claim.seats for claim in claims))


def team_stride(own: Claim, rivals: Iterable[Rival]) -> float:
    """By how much each seat advances the line's turn. It is 0 if no other team is waiting."""
    teams = _teams(own, rivals)
    return teams[own.need.team].weight / own.weight if teams else 0.0


def holdings(own: Claim, rivals: Iterable[Rival]) -> dict[str, float]:
    return {name: team.held for name, team in _teams(own, rivals).items()}


def by_holdings(own: Claim, rivals: list[Rival], untold: float, pool: float, surplus: float) -> list[Rival]:
    """With the first turn for teams that hold clearly fewer slots, and the last for those with more.

    team_shares.py explains the corrections. Slots that seats are on their way to still look free.
    """
    teams = _teams(own, rivals)
    if not teams:
        return rivals
    ours, all_held = teams[own.need.team], sum(team.held for team in teams.values())
    held = ours.held + untold + surplus
    taken = max(0.0, untold) + sum(claim.untried for claim in _peers(rivals, own.priority))

    def placed(claim: Claim) -> Claim:
        if claim.priority != own.priority or not claim.job or claim.need.team == own.need.team:
            return claim
        theirs = teams[claim.need.team]
        if pool:
            half = (pool - all_held + ours.held + theirs.held) / 2
            if held + own.seats <= half and 2 * theirs.widest <= half:
                return replace(claim, turn=math.inf)
            theirs = theirs._replace(held=min(theirs.held, max(0.0, pool - held)))
        slack = max(ours.widest, theirs.widest, LEVEL_SHARE * min(held, theirs.held))
        if abs(theirs.held - held) <= slack:
            return claim
        if theirs.held > held:
            return replace(claim, turn=math.inf)
        saves = claim.saves and claim.saves + math.ceil(held - theirs.held + taken)
        return replace(claim, turn=-math.inf, saves=saves)

    return [Rival(placed(claim), room) for claim, room in rivals]


def ahead_of(rivals: Iterable[Rival], priority: int, turn: float, lead: float) -> list[Rival]:
    """Two jobs allow each other the smaller of their leads."""

    def is_ahead(claim: Claim) -> bool:
        if claim.priority != priority:
            return claim.priority > priority
        return claim.turn + min(lead, claim.lead) < turn

    return [rival for rival in rivals if is_ahead(rival.claim)]


def crowd_of(rivals: list[Rival], own: Claim) -> Crowd:
    """Another team's lines together start as much as this one. Its own team's may all be let go at once."""
    taking = wanting = 0.0
    blocked = firsts = 0
    foreign = Counter(claim.need.team for claim in _peers(rivals, own.priority))
    del foreign[own.need.team]
    for claim, room in rivals:
        may_start = claim.seats and (claim.saves or claim.seats <= room[0])
        is_before = may_start and _order(claim) < _order(own)
        is_mate = foreign and claim.need.team == own.need.team
        is_level = (may_start or is_mate) and claim.priority == own.priority and claim.turn < math.inf
        alike = own.untried / foreign.get(claim.need.team, 1) if is_level else 0
        seats = claim.untried + (claim.seats if is_before else 0) + alike
        taking += min(seats, room[-1])
        if claim.priority >= own.priority:
            wanting, blocked, firsts = wanting + seats, blocked + claim.blocked, firsts + is_before
    narrowest = min((claim.seats for claim, _ in rivals if claim.seats), default=1)
    is_periodic = any(claim.is_periodic for claim, _ in rivals)
    return Crowd(round(taking), round(wanting), blocked, firsts > 0, is_periodic, narrowest)


def _order(claim: Claim) -> tuple[int, float, int]:
    return -claim.priority, claim.turn, claim.job


def room_elsewhere(supply: Supply, ahead: Iterable[Rival]) -> list[int]:
    """The part of `Supply.room` on workers that none of them could use, or less if they overlap."""
    by_need: dict[Need, tuple[int, ...]] = {}
    for claim, room in ahead:  # a claim for waiting seats comes only from the gateways that have them
        by_need[claim.need.untimed] = max(room, by_need.get(claim.need.untimed, room))
    return [
        max(0, whole - sum(theirs)) for whole, *theirs in zip(supply.room, *by_need.values(), strict=True)
    ]


class Announcer:
    """Decides when gateways are told of a shard's claims."""

    def __init__(self) -> None:
        self._told: list[Claim] = []
        self._told_at = -math.inf

    def is_due(self, claims: list[Claim], is_contested: bool, clock: float) -> bool:
        """With no rival, only a claim's coming and going is news."""
        is_news = claims != self._told if is_contested else _names(claims) != _names(self._told)
        if not is_news and (not claims or clock < self._told_at + RENEW_S):
            return False
        self._told, self._told_at = claims, clock
        return True


def _names(claims: list[Claim]) -> set[tuple[Need, int]]:
    return {(claim.need.untimed, claim.priority) for claim in claims}
