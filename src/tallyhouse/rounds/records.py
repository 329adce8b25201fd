"""What a shard writes to its history, and how it is read back."""

import struct

import numpy as np
from msgspec.msgpack import Decoder
from numpy.typing import NDArray

from tallyhouse.aggregates import Values
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import CONTRIBUTOR, Detail, SealRecord, unpack_rows
from tallyhouse.rounds.entry import DECIDED, Haul
from tallyhouse.values import BLOB
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.history import DROP, Record

OUTCOME_MEMORY_S = 150.0  # past the window for late work
REQUEST_MEMORY_S = 3600.0  # for a repeated submit without a key

# A retired round's ledger: the outcomes that its own contributor list does not give.
LEDGER = np.dtype([("outcome", "<u4"), ("seat", "<u4"), ("worker", "<u8")])

seal_decoder = Decoder(SealRecord)
detail_decoder = Decoder(Detail)
label_decoder = Decoder(tuple[int, bytes])
_KEY = struct.Struct(">IcI")


def seal_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"s", number)


def detail_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"d", number)


def ledger_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"l", number)


def label_key(job: int, label: bytes) -> bytes:
    return job.to_bytes(4) + label


def name_key(worker: int) -> bytes:
    return bytes(4) + b"n" + worker.to_bytes(8)  # no job has id 0


def drop_key(job: int) -> bytes:
    return DROP + job.to_bytes(4)


def job_of(key: bytes) -> int | None:
    """The job that a record belongs to. Names and drop orders belong to none."""
    return None if is_name(key) or key.startswith(DROP) else int.from_bytes(key[:4])


def is_name(key: bytes) -> bool:
    return key.startswith(bytes(4))


def round_of(record: Record) -> int | None:
    """The sealed round that a job's record describes. A ledger is about deliveries, and describes none."""
    match record.key[4:5]:
        case b"s" | b"d":
            return int.from_bytes(record.key[5:])
        case b"k" | b"r":
            return label_decoder.decode(record.body)[0]
    return None


def label_of(call: Submit) -> bytes:
    return b"r" + call.request if call.key is None else b"k" + call.key.encode()


def values_of(haul: Haul) -> tuple[NDArray[np.void], Values]:
    """A round's contributors and their values, in the order of origin and seat."""
    rows = np.frombuffer(b"".join(haul.rows), DECIDED)
    origin = rows["key"].astype(np.uint32)
    order = np.argsort(origin.astype(np.uint64) << 16 | rows["seat"])
    blobs = haul.blobs
    if blobs:
        is_blob = rows["kind"] == BLOB
        blobs = [blobs[i] for i in (np.cumsum(is_blob) - 1)[order][is_blob[order]].tolist()]
    rows = rows.take(order)
    people = np.empty(len(rows), CONTRIBUTOR)
    people["origin"], people["seat"], people["worker"] = origin[order], rows["seat"], rows["worker"]
    kind, word = rows["kind"].astype(np.uint8), rows["word"].copy()
    return people, Values(kind, word, people["worker"], people["origin"], people["seat"], blobs)


def recall(number: int, detail: bytes | None, ledger: bytes | None, rows: NDArray[np.void]) -> list[int]:
    """Outcomes for results of one retired round. One that it never heard of can no longer be counted."""
    if detail is None or ledger is None:
        return [Code.UNKNOWN] * len(rows)
    people = detail_decoder.decode(detail).rows()
    people = people[(people["origin"] == number) & np.isin(people["seat"], rows["seat"])]
    known = {(seat, worker): origin for origin, seat, worker in people.tolist()}
    known |= {(seat, worker): outcome for outcome, seat, worker in unpack_rows(ledger, LEDGER).tolist()}
    return [known.get(pair, Code.TOO_OLD) for pair in rows[["seat", "worker"]].tolist()]
