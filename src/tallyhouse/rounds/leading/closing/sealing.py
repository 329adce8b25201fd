"""When a round closes, and what its seal says."""

import math

from msgspec.structs import force_setattr, replace

from tallyhouse.model.outcome import BLAMELESS, Code
from tallyhouse.model.question import checkable
from tallyhouse.model.seal import SEAT_STATES, ClosedBy, SealRecord, TagSeats, digest_of, status_of
from tallyhouse.rounds.leading.closing.combining import Combined
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import Sealed, job_of


def seats_that_may_vote(open_round: OpenRound, labels: Labels) -> int | None:
    """The seats against which its votes must be decided, or None if no count of them could close it now."""
    spec, fresh = open_round.round.spec, labels.fresh.bit_count()
    if spec.close == "decided" and fresh >= floor_of(open_round, labels):
        return spec.fanout - fresh
    if spec.waits_for_winner and labels.owed and fresh >= quorum_of(open_round, labels):
        return labels.owed.bit_count()
    return None


def note_quorum(open_round: OpenRound, labels: Labels, clock: float) -> bool:
    """Its grace runs from its first quorum, even behind an earlier round. Returns whether that is now."""
    if open_round.grace_ends < math.inf or labels.fresh.bit_count() < quorum_of(open_round, labels):
        return False
    open_round.grace_ends = clock + open_round.round.spec.grace
    return True


def why_close(
    open_round: OpenRound, labels: Labels, forfeited: Bitmap, clock: float, is_decided: bool
) -> ClosedBy | None:
    """`is_decided` says that `seats_that_may_vote` could change no winner.

    Nothing waits for forfeited seats, even those that stay in the base.
    """
    round_ = open_round.round
    spec, awaited = round_.spec, labels.owed & ~forfeited
    if clock >= round_.due:
        return "deadline"
    if spec.close == "deadline":
        return None
    if spec.close == "decided" and is_decided:
        return "decided"
    if labels.fresh.bit_count() < quorum_of(open_round, labels):
        return "exhausted" if labels.fresh | labels.failed | forfeited == open_round.seats.seats else None
    if spec.close == "decided":
        return None if awaited else "quorum"
    may_turn = spec.waits_for_winner and not is_decided
    waits = may_turn or clock < open_round.grace_ends
    return None if waits and awaited else "quorum"


def floor_of(open_round: OpenRound, labels: Labels) -> int:
    """While a panel's tag is under its floor, the round is under its own by as much."""
    if open_round.panel and (shortfall := open_round.panel.shortfall(labels.fresh)):
        return labels.fresh.bit_count() + shortfall
    return open_round.round.spec.floor_count


def quorum_of(open_round: OpenRound, labels: Labels) -> int:
    """A round needs every result that it had to refuse for its size, so after one it is never complete.

    The values refused are the largest or the slowest, so the rest are no fair sample.
    """
    fresh = labels.fresh.bit_count()
    usual = open_round.round.spec.quorum_count(fresh + labels.owed.bit_count())
    if open_round.panel:
        usual = max(usual, floor_of(open_round, labels))
    refused = open_round.seats.refused_for_size & ~labels.fresh
    return max(usual, fresh + refused.bit_count()) if refused else usual


def fresh_to_close(open_round: OpenRound, labels: Labels) -> int:
    """The fewest fresh results with which it could close, if no seat is lost but the unknown ones."""
    spec = open_round.round.spec
    base = (labels.fresh | labels.running | labels.waiting).bit_count()
    quorum = spec.floor_count if spec.close == "decided" else spec.quorum_count(base)
    return min(quorum, spec.fanout - (labels.failed | labels.unknown).bit_count())


def closes_by(open_round: OpenRound, clock: float) -> float:
    """The next moment at which time alone may close it."""
    round_, graced = open_round.round, open_round.grace_ends
    return min(round_.due if round_.due > clock else math.inf, graced if graced > clock else math.inf)


def draft_seal(
    cluster: str, machine: Machine, open_round: OpenRound, labels: Labels, cause: ClosedBy
) -> SealRecord:
    """What a seal says of its seats. `combining.combine` adds what comes of its values."""
    round_, seats = open_round.round, open_round.seats
    spec = round_.spec
    fresh, owed = labels.fresh.bit_count(), labels.owed.bit_count()
    floor, quorum = floor_of(open_round, labels), quorum_of(open_round, labels)
    asked = round_.asked
    failures = ((code, failed & labels.failed) for code, failed in sorted(seats.failures.items()))
    return SealRecord(
        cluster=cluster,
        job=machine.jobs[job_of(round_.key)].name,
        job_id=job_of(round_.key),
        round=round_.number,
        key=round_.asked.key,
        question=checkable(round_.question, round_.asked.input_hash, round_.asked.key, round_.version),
        status=status_of(fresh, floor, quorum, asked.source),
        closed_by="cancelled" if asked.withheld == "cancelled" else cause,
        fanout=spec.fanout,
        floor=floor,
        quorum=quorum,
        fresh=fresh,
        owed=owed,
        silent=labels.silent.bit_count(),
        failed=labels.failed.bit_count(),
        unoffered=labels.unoffered.bit_count(),
        late=0,
        started=round_.started + round_.stood_still,
        elapsed=0.0,
        deadline=float(spec.deadline),
        skipped=round_.skipped,
        eligible=round_.eligible,
        arrivals=[],
        zones=count_by_zone(seats.zones(), seats.seats, labels),
        failures={Code(code).reason: failed.bit_count() for code, failed in failures if failed},
        errors=[],
        result=None,
        names={},
        contributors=b"",
        version=round_.version or None,
        waiting=labels.waiting.bit_count(),
        unknown=labels.unknown.bit_count(),
        retried=seats.retried.bit_count(),
        retrying=(open_round.retrying & labels.running).bit_count(),
        needs=spec.need.tags,
        cancelled=asked.is_withdrawn and asked.withheld in (None, "withdrawn"),
        most_seats=round_.most_seats if round_.most_seats > spec.fanout else 0,
        source=asked.source,
    )


def count_by_tag(open_round: OpenRound, labels: Labels, fleet: Fleet) -> dict[str, TagSeats]:
    assert open_round.panel
    counts = {}
    for part in open_round.parts:
        spec, theirs = part.round.spec, part.of(labels)
        states = {state: getattr(theirs, state).bit_count() for state in SEAT_STATES}
        counts[part.tag] = TagSeats(
            seats=spec.fanout,
            floor=spec.floor_count,
            eligible=fleet.total(part.need).live,
            interrupted=open_round.panel.interrupted(theirs.failed, spec.attempts).bit_count(),
            **states,
        )
    return counts


def add_seal(combined: Combined, round_: Round, entry: Entry, wall_time: float) -> SealRecord:
    seal = replace(combined.seal, elapsed=entry.clock - round_.started, sealed_at=wall_time)
    earlier = (
        each for each in reversed(entry.seals) if each.job_id == seal.job_id and each.round < seal.round
    )
    previous = None if round_.may_settle else next(earlier, None)
    held_s = round_.held_by(previous, entry.clock) if previous else round_.held_s
    if held_s > seal.deadline:
        seal = _with_deadline(seal, held_s)
    force_setattr(seal, "digest", digest_of(seal))
    entry.contributors.append(combined.contributors)
    entry.seals.append(seal)
    return seal


def _with_deadline(seal: SealRecord, deadline: float) -> SealRecord:
    """One that had to wait for a round with a longer deadline had that much more time."""
    arrivals = [0] * len(seal.arrivals)
    for place, count in enumerate(seal.arrivals):
        arrivals[int(place * seal.deadline / deadline)] += count
    return replace(seal, deadline=deadline, arrivals=arrivals)


def tell_gateways(
    open_round: OpenRound, labels: Labels, seal: SealRecord, job_ended: bool, had_fault: bool
) -> Sealed:
    """Nobody is blamed for a round that nobody could answer, or in a panel nobody with the same tag.

    Nor is anybody for being late, if the cluster has had a fault since the round's start.
    """
    round_, sealed = open_round.round, Sealed(open_round.round.key)
    if job_ended or not round_.carries:
        # Gateways may have given out any seat since their last reports, and some have two workers.
        table = open_round.seats
        sealed.cancel = bitmaps.pack(table.seats & (~labels.fresh | table.attempts.redealt))
    else:
        sealed.running = bitmaps.pack(labels.owed)
    answerable = open_round.panel.answered(labels.fresh) if open_round.panel else open_round.seats.seats
    if seal.fresh and seal.status != "complete" and seal.closed_by == "deadline" and not had_fault:
        sealed.overdue = bitmaps.pack(labels.running & answerable)
    failures = {code: seats for code, seats in open_round.seats.failures.items() if code not in BLAMELESS}
    if seal.fresh and failures and not bitmaps.union(failures.values()) & ~answerable:
        sealed.failure = Code(max(failures, key=lambda code: failures[code].bit_count())).reason
    return sealed


def count_by_zone(offered: dict[str, Bitmap], every_seat: Bitmap, labels: Labels) -> dict[str, list[int]]:
    """In the order of model.seal.SEAT_STATES. A seat with no worker is in no zone."""
    with_worker = ~(labels.waiting | labels.unoffered)
    zones = {zone: seats & with_worker for zone, seats in offered.items() if zone}
    zones[""] = every_seat - sum(zones.values())  # no seat is in two
    states = labels.fresh, labels.owed, labels.silent, labels.failed, labels.unoffered
    return {
        zone: [(seats & state).bit_count() for state in states]
        for zone, seats in sorted(zones.items())
        if seats
    }
