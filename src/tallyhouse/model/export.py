"""A sealed round as JSON, with all that is needed to check it away from the cluster."""

import base64
import hashlib
from collections.abc import Container, Generator
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
from msgspec import UNSET, Struct
from numpy.typing import NDArray

from tallyhouse import values
from tallyhouse.aggregates import Aggregate, Fields, TopK, Values
from tallyhouse.errors import Invalid
from tallyhouse.model.contributors import kept_values
from tallyhouse.model.job import encode_input
from tallyhouse.model.outcome import SIZE_REFUSALS
from tallyhouse.model.question import hashes_of_input, is_seal_of
from tallyhouse.model.seal import (
    CONTRIBUTOR,
    LISTED_NAMES,
    SEAT_STATES,
    Detail,
    KeptValues,
    SealRecord,
    digest_of,
    encoded,
    name_lines,
    name_mark,
    status_of,
)
from tallyhouse.values import Scored

_COUNTS = "fresh", "late", "quorum", "floor", "fanout"
_NEWER = "waiting", "unknown", "version", "closed_by", "sealed_at", "cancelled"  # which older exports lack
_FACTS = *_COUNTS, *_NEWER
_facts_of = attrgetter(*_FACTS)


class Contribution(Struct, forbid_unknown_fields=True):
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
    kept: bytes | None = None  # KeptValues, since JSON does not hold a value's every bit
    input: Any = UNSET


def summary(seal: SealRecord, aggregate: Aggregate, value: Any = None) -> dict[str, Any]:
    """A short round's `value` is null, so that a script cannot use it by accident.

    Give `value` if the result has already been read.
    """
    if value is None and seal.result is not None:
        value = values.to_json(aggregate.read(seal.result, seal.names))
    shown = {"job": seal.job, "round": seal.round, "key": seal.key, "status": seal.status, "value": value}
    if seal.status == "short":
        shown["value"], shown["unchecked_value"] = None, value
    shown.update(zip(_FACTS, _facts_of(seal), strict=True))
    if seal.panel:
        shown |= {"panel": msgspec.to_builtins(seal.panel), "short_tags": seal.short_tags}
    if source := seal.source:
        shown["source"] = {**msgspec.structs.asdict(source), "digest": source.digest.hex()}
    shown["digest"] = seal.digest.hex()
    return shown


def json_value(seal: SealRecord, aggregate: Aggregate) -> msgspec.Raw | None:
    """For a summary or an export that is to be encoded. It makes no objects for a large value."""
    return None if seal.result is None else msgspec.Raw(aggregate.as_json(seal.result, seal.names))


def export(
    seal: SealRecord,
    aggregate: Aggregate,
    detail: Detail | None,
    value: Any = None,
    asked: bytes | None = None,
) -> dict[str, Any]:
    """For msgspec's JSON encoder. `asked` is its input, encoded."""
    line = {
        **summary(seal, aggregate, value),
        "cluster": seal.cluster,
        "aggregate": aggregate,
        "record": base64.b64encode(encoded(seal)).decode(),
    }
    if asked is not None:
        line["input"] = values.to_json(values.decode(asked))
    if detail is not None:
        line["contributors"] = contributions(detail)
        if detail.values is not None:
            line["kept"] = _in_base64(detail.values)
    return line


def _in_base64(stored: Struct) -> str:
    return base64.b64encode(msgspec.msgpack.encode(stored)).decode()


def contributions(detail: Detail) -> list[Contribution]:
    names = detail.names
    listed = [Contribution(names[id], f"{id:016x}", origin, seat) for origin, seat, id in detail.listed()]
    if detail.values is not None:
        for each, value in zip(listed, values.to_json(kept_values(detail.values)), strict=True):
            each.value = value
    return listed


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


def is_of_old_seal(line: dict[str, Any]) -> bool:
    """Whether a verified line's seal is too old to hold hashes of its aggregate, values and names."""
    return msgspec.msgpack.decode(base64.b64decode(line["record"]), type=SealRecord).aggregate_hash is None


def _verify(line: dict[str, Any], evidence: _Evidence, seal: SealRecord) -> list[str]:
    aggregate, contributors = evidence.aggregate, evidence.contributors
    sound = digest_of(seal) == seal.digest and evidence.cluster == seal.cluster
    _check(sound, "the record does not have its digest")
    _check(seal.aggregate_hash in (None, aggregate.digest), "`aggregate` is not the one that it sealed with")
    _check_counts(seal)
    _check_fields(line, summary(seal, aggregate), _NEWER if seal.aggregate_hash is None else ())
    if evidence.input is not UNSET:
        hashes = hashes_of_input(encode_input(values.from_json(evidence.input)))
        _check(is_seal_of(seal, seal.key, *hashes), "`input` is not the one that it sealed with")
    if contributors is None:
        _check(evidence.kept is None, "it has `kept` values and no contributors")
        return ["digest"]
    rows = np.array([(each.origin, each.seat, int(each.id, 16)) for each in contributors], CONTRIBUTOR)
    _check(
        hashlib.sha256(rows.tobytes()).digest() == seal.contributors,
        "the contributors do not have their hash",
    )
    for each in contributors:  # one whose name has expired goes by its id
        name = seal.names.get(int(each.id, 16), each.worker)
        _check(each.worker in (name, each.id), f"worker {each.id} is named {name!r} in the sealed record")
    _check(
        seal.names_hash in (None, _hash_of_names(contributors)),
        "the contributors' names do not have their hash",
    )
    if all(each.value is UNSET for each in contributors):
        _check(evidence.kept is None or not contributors, "it has `kept` values that its contributors lack")
        return ["digest", "contributors"]
    _check_values(seal, evidence, contributors, rows)
    return ["digest", "contributors", "result"]


def _hash_of_names(contributors: list[Contribution]) -> bytes:
    if len(contributors) <= LISTED_NAMES:
        return hashlib.sha256(name_lines(each.worker for each in contributors)).digest()
    return hashlib.sha256(
        b"".join(name_mark(int(each.id, 16), each.worker) for each in contributors)
    ).digest()


def _check_fields(line: dict[str, Any], shown: dict[str, Any], may_lack: Container[str]) -> None:
    for name, value in shown.items():
        _check(name in line or name in may_lack, f"`{name}` is missing")
        if name in line and not _is_same(line[name], value):
            given, sealed = values.shown(line[name]), values.shown(value)
            raise Invalid(f"`{name}` differs from the sealed record: {given}, not {sealed}")
    for name in line:
        _check(name in shown or name in _Evidence.__struct_fields__, f"`{name}` is not in the sealed record")


def _is_same(given: Any, sealed: Any) -> bool:
    """As JSON, where 1.0 is 1 but true is not."""
    if isinstance(sealed, dict) and isinstance(given, dict):
        return given.keys() == sealed.keys() and all(_is_same(given[name], sealed[name]) for name in sealed)
    if isinstance(sealed, list) and isinstance(given, list):
        return len(given) == len(sealed) and all(map(_is_same, given, sealed))
    return bool(given == sealed) and isinstance(given, bool) == isinstance(sealed, bool)


def _check_values(
    seal: SealRecord, evidence: _Evidence, contributors: list[Contribution], rows: NDArray[np.void]
) -> None:
    """Exports of earlier releases have only the values' JSON."""
    readable = [each.value for each in contributors]
    if evidence.kept is None:
        _check(seal.aggregate_hash is None, "`kept` is missing")
        kinds, words, blobs = zip(*map(values.split, values.from_json(readable)), strict=True)
        kept = KeptValues(bytes(kinds), b"".join(words), [blob for blob in blobs if blob is not None])
    else:
        kept = msgspec.msgpack.decode(evidence.kept, type=KeptValues)
    columns = Values(
        kind=np.frombuffer(kept.kinds, np.uint8),
        word=np.frombuffer(kept.words, "<u8"),
        worker=rows["worker"],
        origin=rows["origin"],
        seat=rows["seat"],
        blobs=kept.blobs,
    )
    aggregate, decoded = evidence.aggregate, kept_values(kept)
    not_combined = "the contributors' values do not combine to the sealed result"
    _check(
        evidence.kept is None or _is_same(readable, values.to_json(decoded)),
        f"{not_combined}, or are not as sent",
    )
    names = {int(each.id, 16): each.worker for each in contributors} | seal.names
    again = aggregate.read(aggregate.combine(columns, seal.fanout - seal.fresh), names)
    by_seat = {(each.origin, each.seat): value for each, value in zip(contributors, decoded, strict=True)}
    sealed = aggregate.read(seal.result or b"", seal.names)
    _check(_agree(aggregate, sealed, again, by_seat), not_combined)
    if seal.aggregate_hash is not None:
        _check(_finish(columns.hashing()) == seal.values_hash, "the values do not have their hash")


def _agree(aggregate: Aggregate, sealed: Any, again: Any, by_seat: dict[tuple[int, int], Any]) -> bool:
    """A TopK's ties go by items' bytes, and JSON drops those of a NaN. So those may fall either way."""
    if _is_same(values.to_json(again), values.to_json(sealed)):
        return True
    if isinstance(aggregate, Fields):
        return all(
            _agree(part, sealed[name], again[name], {seat: each[name] for seat, each in by_seat.items()})
            for name, part in aggregate.fields.items()
        )
    if not isinstance(aggregate, TopK) or [each.score for each in sealed] != [each.score for each in again]:
        return False
    given = {seat: each if isinstance(each, Scored) else Scored(**each) for seat, each in by_seat.items()}
    has_nan = b'{"$float":"nan"}' in msgspec.json.encode(values.to_json(list(given.values())))
    ours, theirs = zip(
        *((Scored(each.score, each.item), given[each.origin, each.seat]) for each in sealed), strict=True
    )
    return has_nan and _is_same(values.to_json(theirs), values.to_json(ours))


def _finish(pieces: Generator[bytes, None, bytes]) -> bytes:
    try:
        while True:
            next(pieces)
    except StopIteration as end:
        return bytes(end.value)


def _check_counts(seal: SealRecord) -> None:
    _check(sum(getattr(seal, state) for state in SEAT_STATES) == seal.fanout, "the seats do not add up")
    within_owed = min(seal.waiting, seal.unknown) >= 0 and seal.waiting + seal.unknown <= seal.owed
    _check(within_owed, "the waiting and unknown seats are not among the owed ones")
    awaited = seal.owed - seal.unknown  # an unknown seat may have no attempt left
    _check(seal.closed_by != "exhausted" or not awaited, "it closed as exhausted while seats were owed")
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
    status = status_of(seal.fresh, seal.floor, seal.quorum, seal.source)
    _check(seal.status == status, f"the status is {seal.status}, and the counts make it {status}")


def _check(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Invalid(otherwise)
