"""A sealed round as JSON, with all that is needed to check it away from the cluster."""

import base64
import hashlib
from typing import Any

import msgspec
import numpy as np
from msgspec import UNSET, Struct
from numpy.typing import NDArray

from tallyhouse import values
from tallyhouse.aggregates import Aggregate, Values
from tallyhouse.errors import Invalid
from tallyhouse.model.contributors import contributors_of, kept_values
from tallyhouse.model.outcome import SIZE_REFUSALS
from tallyhouse.model.seal import CONTRIBUTOR, SEAT_STATES, Detail, SealRecord, digest_of

_COUNTS = "fresh", "late", "quorum", "floor", "fanout"
_NEWER = "waiting", "unknown", "version", "closed_by", "sealed_at", "cancelled"  # which older exports lack


class Contribution(Struct):
    worker: str
    id: str  # in hex, as many JSON readers round 64-bit numbers
    origin: int
    seat: int
    value: Any = UNSET


class _Evidence(Struct):
    cluster: str
    aggregate: Aggregate
    record: bytes
    contributors: list[Contribution] | None = None


def summary(seal: SealRecord, aggregate: Aggregate, value: Any = None) -> dict[str, Any]:
    """A short round's `value` is null, so that a script cannot use it by accident.

    Give `value` if the result has already been read.
    """
    if value is None and seal.result is not None:
        value = values.to_json(aggregate.read(seal.result, seal.names))
    shown = {"value": None, "unchecked_value": value} if seal.status == "short" else {"value": value}
    head = {name: getattr(seal, name) for name in ("job", "round", "key", "status")}
    facts = {name: getattr(seal, name) for name in (*_COUNTS, *_NEWER)}
    if seal.panel:
        facts |= {"panel": msgspec.to_builtins(seal.panel), "short_tags": seal.short_tags}
    return {**head, **shown, **facts, "digest": seal.digest.hex()}


def export(
    seal: SealRecord, aggregate: Aggregate, detail: Detail | None, value: Any = None
) -> dict[str, Any]:
    """For msgspec's JSON encoder."""
    record = base64.b64encode(msgspec.msgpack.encode(seal)).decode()
    line = {
        **summary(seal, aggregate, value),
        "cluster": seal.cluster,
        "aggregate": aggregate,
        "record": record,
    }
    if detail is not None:
        line["contributors"] = contributions(detail)
    return line


def contributions(detail: Detail) -> list[Contribution]:
    ids = detail.rows()["worker"].tolist()
    kept = [UNSET] * len(ids) if detail.values is None else values.to_json(kept_values(detail.values))
    return [
        Contribution(worker, f"{id:016x}", origin, seat, value)
        for (worker, origin, seat), id, value in zip(contributors_of(detail), ids, kept, strict=True)
    ]


def verify(line: Any) -> list[str]:
    """What could be checked in one exported round. Raises Invalid at the first check that fails."""
    try:
        evidence = msgspec.convert(line, _Evidence)
        seal = msgspec.msgpack.decode(evidence.record, type=SealRecord)
        return _verify(line, evidence, seal)
    except Invalid:
        raise
    except (msgspec.DecodeError, ValueError, TypeError, LookupError, ArithmeticError) as error:
        raise Invalid(f"not a round as `tallyhouse job export` writes it: {error}") from None


def _verify(line: dict[str, Any], evidence: _Evidence, seal: SealRecord) -> list[str]:
    aggregate, contributors = evidence.aggregate, evidence.contributors
    sound = digest_of(seal) == seal.digest and evidence.cluster == seal.cluster
    _check(sound, "the record does not have its digest")
    _check_counts(seal)
    shown = summary(seal, aggregate)
    for name, value in shown.items():
        if name in line or name not in _NEWER:
            given, sealed = values.shown(line.get(name)), values.shown(value)
            _check(line.get(name) == value, f"`{name}` differs from the sealed record: {given}, not {sealed}")
    if contributors is None:
        return ["digest"]
    rows = np.array([(each.origin, each.seat, int(each.id, 16)) for each in contributors], CONTRIBUTOR)
    _check(
        hashlib.sha256(rows.tobytes()).digest() == seal.contributors,
        "the contributors do not have their hash",
    )
    if all(each.value is UNSET for each in contributors):
        return ["digest", "contributors"]
    result = aggregate.combine(_columns(rows, contributors), seal.fanout - seal.fresh)
    again = summary(msgspec.structs.replace(seal, result=result), aggregate)
    _check(again == shown, "the contributors' values do not combine to the sealed result")
    return ["digest", "contributors", "result"]


def _check_counts(seal: SealRecord) -> None:
    _check(sum(getattr(seal, state) for state in SEAT_STATES) == seal.fanout, "the seats do not add up")
    within_owed = min(seal.waiting, seal.unknown) >= 0 and seal.waiting + seal.unknown <= seal.owed
    _check(within_owed, "the waiting and unknown seats are not among the owed ones")
    _check(seal.closed_by != "exhausted" or not seal.owed, "it closed as exhausted while seats were owed")
    refused = sum(seal.failures.get(code.reason, 0) for code in SIZE_REFUSALS)
    if seal.is_of_format_1:  # release 0.1.0 did without them
        refused = 0
    _check(
        not refused or seal.quorum >= seal.fresh + refused,
        "the quorum leaves out results that were too large",
    )
    base = seal.fresh + max(seal.owed, refused)
    _check(
        seal.floor <= seal.quorum <= max(seal.floor, base), "the quorum does not fit the floor and the seats"
    )
    status = "complete" if seal.fresh >= seal.quorum else "partial" if seal.fresh >= seal.floor else "short"
    _check(seal.status == status, f"the status is {seal.status}, and the counts make it {status}")


def _columns(rows: NDArray[np.void], contributors: list[Contribution]) -> Values:
    kinds, words, blobs = zip(*(values.split(values.from_json(c.value)) for c in contributors), strict=True)
    return Values(
        kind=np.array(kinds, np.uint8),
        word=np.frombuffer(b"".join(words), "<u8"),
        worker=rows["worker"],
        origin=rows["origin"],
        seat=rows["seat"],
        blobs=[blob for blob in blobs if blob is not None],
    )


def _check(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Invalid(otherwise)
