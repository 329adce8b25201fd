"""When a round closes, and what its seal says."""

import hashlib
import math
from typing import Literal

from msgspec.structs import force_setattr

from tallyhouse.model._packing import pack
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.model.seal import SealRecord, Status, digest_of
from tallyhouse.rounds.leading.seats import FAILED, FRESH, OWED, Seating, Seats
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.sheets import Contributions, contributions
from tallyhouse.wire.mesh import NO_ANSWER, Sealed

Cause = Literal["quorum", "deadline", "decided"]
_BLAMELESS = (Code.ABSTAINED.reason, Code.ROUND_FULL.reason)


def why_close(machine: Machine, seating: Seating, entry: Entry) -> Cause | None:
    round_, clock = seating.round, entry.clock
    spec = round_.spec
    if clock >= round_.due:
        return "deadline"
    fresh = seating.count(FRESH)
    if fresh < spec.floor_count or spec.close == "deadline":
        return None
    owed = seating.count(OWED)
    if spec.close == "decided":
        if spec.aggregate.decided(_held(machine, round_.key, entry).values, spec.fanout - fresh):
            return "decided"
        return None if owed else "quorum"
    if fresh < spec.quorum_count(fresh + owed):
        return None
    if seating.quorum_at is None:
        seating.quorum_at = clock
    return "quorum" if clock >= seating.quorum_at + spec.grace or not owed else None


def closes_by(seating: Seating, clock: float) -> float:
    """The next moment at which time alone may close it."""
    round_ = seating.round
    graced = math.inf if seating.quorum_at is None else seating.quorum_at + round_.spec.grace
    return min(round_.due, graced if graced > clock else math.inf)


def add_seal(
    cluster: str, machine: Machine, seats: Seats, seating: Seating, entry: Entry, cause: Cause
) -> SealRecord:
    """Seal a round in this entry, as it will stand once the entry's own contributions are applied."""
    round_ = seating.round
    spec = round_.spec
    people, values, arrivals = _held(machine, round_.key, entry)
    zones, failures = seats.tally(seating)
    fresh, owed, silent, failed, unoffered = map(sum, zip(*zones.values(), strict=True))
    assert fresh == sum(arrivals)
    quorum = spec.quorum_count(fresh + owed)
    status: Status = "complete" if fresh >= quorum else "partial" if fresh >= spec.floor_count else "short"
    result = spec.aggregate.combine(values, spec.fanout - fresh) if people else None
    named = spec.aggregate.workers(result) if result else []
    seal = SealRecord(
        cluster=cluster,
        job=machine.jobs[round_.key >> 32].name,
        job_id=round_.key >> 32,
        round=round_.number,
        key=round_.asked.key,
        question=round_.question,
        status=status,
        closed_by=cause,
        fanout=spec.fanout,
        floor=spec.floor_count,
        quorum=quorum,
        fresh=fresh,
        owed=owed,
        silent=silent,
        failed=failed,
        unoffered=unoffered,
        late=len(values.kind) - fresh,
        started=round_.started,
        elapsed=entry.clock - round_.started,
        deadline=float(spec.deadline),
        skipped=round_.skipped,
        eligible=round_.eligible,
        arrivals=arrivals,
        zones=zones,
        failures=failures,
        errors=round_.errors_with(entry.errors.get(round_.key, [])),
        result=result,
        names={worker: entry.names.get(worker) or machine.names.get(worker)[0] for worker in named},
        contributors=hashlib.sha256(people).digest(),
    )
    force_setattr(seal, "digest", digest_of(seal))
    entry.contributors.append(pack(people))
    entry.seals.append(seal)
    return seal


def _held(machine: Machine, key: int, entry: Entry) -> Contributions:
    return contributions(machine.sheets[key], key, entry.runs)


def tell_gateways(seating: Seating, seal: SealRecord, job_ended: bool) -> Sealed:
    """Nobody is blamed for a round that nobody could answer."""
    cancel = blame = b""
    if seal.owed and (job_ended or not seating.round.carries):
        cancel = seating.seats_in(OWED)
    causes = {reason: count for reason, count in seal.failures.items() if reason not in _BLAMELESS}
    guilty = [FAILED + Code[reason.upper()] - FIRST_CODE for reason in causes]
    if seal.owed and seal.status != "complete" and seal.closed_by == "deadline":
        causes[NO_ANSWER] = seal.owed
        guilty.append(OWED)
    if causes and seal.fresh:
        blame = seating.seats_in(*guilty)
    return Sealed(seating.round.key, cancel, blame, max(causes, key=causes.__getitem__, default=""))
