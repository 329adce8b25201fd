"""Promises 2 and 4, as far as seals and contributor lists can show them by themselves."""

import hashlib
import math
from collections.abc import Iterator
from decimal import Decimal

import numpy as np

from tallyhouse.drill.audit import results
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.plan import PlannedJob
from tallyhouse.drill.records import JobHistory, Rows
from tallyhouse.model.seal import SealRecord


def agreed_seals(history: JobHistory, found: Findings) -> list[SealRecord]:
    """The job's seals from round 1 on, having checked that every reader and node has the same."""
    witnesses = {f"reader {index}": reading.seals for index, reading in enumerate(history.readings)}
    witnesses |= {f"node {node}": seals for node, seals in history.copies.items()}
    job = history.job.number
    first_seen: dict[int, tuple[str, SealRecord]] = {}
    for witness, seals in witnesses.items():
        gap = next((at for at, seal in enumerate(seals, 1) if seal.round != at), None)
        if gap:
            example = f"job {job}: {witness} got round {seals[gap - 1].round} in place of {gap}"
            found.broke(2, "rounds came out of order, twice or with a gap", example)
        for seal in seals:
            other, theirs = first_seen.setdefault(seal.round, (witness, seal))
            if seal != theirs:
                found.broke(
                    2, "two copies of a seal differ", f"job {job} round {seal.round}: {witness} and {other}"
                )
    for node, seals in history.copies.items():
        if len(seals) < len(first_seen):
            example = f"job {job}: node {node} serves {len(seals)} of {len(first_seen)} seals"
            found.broke(7, "a node lacks sealed rounds", example)
    agreed: list[SealRecord] = []
    while len(agreed) + 1 in first_seen:
        agreed.append(first_seen[len(agreed) + 1][1])
    return agreed


def check_seal(history: JobHistory, seal: SealRecord, found: Findings) -> None:
    where = f"job {history.job.number} round {seal.round}"
    for rule in _status_faults(history.job, seal):
        found.broke(4, rule, f"{where}: {_account(seal)}")
    if seal.key != str(seal.round):
        found.broke(2, "a round has another round's key", f"{where}: {seal.key!r}")
    for node, hashes in history.list_hashes.items():
        if hashes.get(seal.round, seal.contributors) != seal.contributors:
            found.broke(2, "a contributor list is not the one that was sealed", f"{where} on node {node}")
    rows = history.contributors.get(seal.round)
    if rows is None:
        found.broke(2, "a contributor list could not be read", where)
        return
    if list_hash(rows) != seal.contributors:
        found.broke(2, "a contributor list is not the one that was sealed", where)
    fresh = int(np.count_nonzero(rows["origin"] == seal.round))
    if (fresh, len(rows) - fresh) != (seal.fresh, seal.late):
        example = f"{where}: {fresh} fresh and {len(rows) - fresh} late are listed; {_account(seal)}"
        found.broke(4, "a seal's counts differ from its contributors", example)
    if difference := results.mismatch(history.job, seal, rows):
        found.broke(2, "a result is not what its contributors sent", f"{where}: {difference}")


def list_hash(rows: Rows) -> bytes:
    return hashlib.sha256(rows.tobytes()).digest()


def _ceil_share(share: float, count: int) -> int:
    return math.ceil(Decimal(repr(share)) * count)


def _status_faults(job: PlannedJob, seal: SealRecord) -> Iterator[str]:
    floor = _ceil_share(job.kind.floor, job.fanout)
    quorum = max(floor, _ceil_share(job.kind.quorum, seal.fresh + seal.owed))
    status = "complete" if seal.fresh >= quorum else "partial" if seal.fresh >= floor else "short"
    seats = (seal.fresh, seal.owed, seal.silent, seal.failed, seal.unoffered)
    running = seal.owed - seal.waiting - seal.unknown
    if min(*seats, running, seal.waiting, seal.unknown) < 0 or not sum(seats) == seal.fanout == job.fanout:
        yield "a seal does not account for every seat"
    if (seal.floor, seal.quorum) != (floor, quorum):
        yield "a floor or quorum is miscalculated"
    if seal.status != status:
        yield "a status does not follow from the seat counts"
    if seal.closed_by == "exhausted":
        if seal.owed or seal.unoffered:
            yield "a round was called exhausted while seats could still answer"
    elif seal.fresh < quorum and (seal.closed_by != "deadline" or seal.elapsed < job.kind.deadline_s - 1e-6):
        yield "a round closed before both its quorum and its deadline"


def _account(seal: SealRecord) -> str:
    names = (
        "floor",
        "quorum",
        "fresh",
        "owed",
        "waiting",
        "unknown",
        "silent",
        "failed",
        "unoffered",
        "late",
    )
    counts = ", ".join(f"{name} {getattr(seal, name)}" for name in names)
    return f"{seal.status} by {seal.closed_by} at {seal.elapsed:.3f} s, {counts}"
