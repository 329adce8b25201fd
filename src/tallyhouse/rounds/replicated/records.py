"""What a shard writes to its history, and how it is read back."""

import math
import struct
from collections.abc import Iterable
from functools import partial
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.msgpack import Decoder
from numpy.typing import NDArray

from tallyhouse.model._packing import pack, unpack
from tallyhouse.model.job import JobSpec, share_of
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import Detail, SealRecord, Status
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.state import Earlier
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.history import DROP, Record

OUTCOME_MEMORY_S = 150.0  # past the window for late work
REQUEST_MEMORY_S = 3600.0  # for a repeated submit without a key
BESIDE = b"c", b"e", b"t"  # kinds of record that are filed under the last round that they bear on
BLOCK_KEYS = 1 << 21  # of one job, which are used again: more than a spool has rounds

# A retired round's ledger: the outcomes that its own contributor list does not give.
_LEDGER_ROW = struct.Struct("<IIQ")  # outcome, seat and worker
_ANYONE_ELSE = 0xFFFFFFFF, 0  # the seat and worker of a row for results that the round never heard of


class Asked(Struct, array_like=True):
    """A label's latest round. That of a request id has only the first two fields.

    So has any of format 1, and one of format 2 ends at `status`. With no `needs`, read the round's seal.
    One of format 3 lacks `expires`. Since format 10, one that a cancel closed has no `needs`.
    """

    round: int
    input_hash: bytes
    request: bytes = b""  # of the submit that started it
    version: str | None = None  # of its workers, or UNDECIDED. Format 2 has the job's setting.
    status: Status | Literal["unsealed", "expired"] | None = None
    needs: tuple[str, ...] | None = None
    is_thin: bool = False  # it has fewer results than the quorum of its whole fan-out, and not by choice
    earlier: Earlier = []
    expires: float = math.inf  # its seal does, which the record may outlive

    @property
    def has_grade(self) -> bool:
        """Or may yet get one."""
        return self.status not in ("short", "expired")

    @property
    def was_cut(self) -> bool:
        """These two are known only once its seal has been read: see replica/history/keys.py."""
        return False

    @property
    def fresh(self) -> int:
        return 0


def was_cut(seal: SealRecord, spec: JobSpec, is_followed: bool) -> bool:
    """Whether it has a grade, but a cancel took its quorum, or ballots or waves that it was waiting for.

    A follower is given no round that a cancel closed, so any such round of its source is cut.
    """
    if seal.closed_by != "cancelled" or seal.status == "short":
        return False
    if is_followed:
        return True
    return (
        seal.status == "partial" or bool(seal.owed and spec.aggregate.votes) or seal.most_seats > seal.fanout
    )


def asked_by(seal: SealRecord, input_hash: bytes, spec: JobSpec) -> Asked:
    is_thin = seal.closed_by != "decided" and seal.fresh < share_of(
        spec.quorum, seal.most_seats or seal.fanout
    )
    return Asked(seal.round, input_hash, b"", seal.graded_by, seal.status, seal.needs, is_thin)


seal_decoder = Decoder(SealRecord)
detail_decoder = Decoder(Detail)
label_decoder = Decoder(Asked)
order_decoder = Decoder(list[int])
_KEY = struct.Struct(">IcI")


def seal_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"s", number)


def detail_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"d", number)


def seal_keys(job: int, numbers: Iterable[int]) -> list[bytes]:
    return list(map(partial(_KEY.pack, job, b"s"), numbers))


def detail_keys(job: int, numbers: Iterable[int]) -> list[bytes]:
    return list(map(partial(_KEY.pack, job, b"d"), numbers))


def ledger_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"l", number)


def input_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"i", number)


def kept_input_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"q", number)


def object_key(job: int, id: bytes) -> bytes:
    """Of a stored object that the job needs."""
    return job.to_bytes(4) + b"b" + id


def handover_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"f", number)


def meta_key(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"m", number)


def spend_key(job: int, number: int) -> bytes:
    """Begins the keys of a round's spend, each of which has eight more bytes."""
    return _KEY.pack(job, b"c", number)


def shared_spend_key(job: int, last: int) -> bytes:
    """Likewise, of the spend of some rounds of one block: see beside.py."""
    return _KEY.pack(job, b"e", last)


def wait_key(job: int, last: int) -> bytes:
    """Of when some inputs were queued: see times.py."""
    return _KEY.pack(job, b"a", last)


def stall_key(job: int, last: int) -> bytes:
    """Begins the keys of stalls, each of which has eight more bytes."""
    return _KEY.pack(job, b"t", last)


def number_in(key: bytes) -> int:
    """Of a record that is filed under a round."""
    return int.from_bytes(key[5:9])


def blocks_prefix(job: int) -> bytes:
    return job.to_bytes(4) + b"w"


def block_key(job: int, first: int) -> bytes:
    """Of the spooled inputs from that round."""
    return _KEY.pack(job, b"w", first % BLOCK_KEYS)


def pages_prefix(job: int, number: int) -> bytes:
    return _KEY.pack(job, b"p", number)


def page_key(job: int, number: int, page: int) -> bytes:
    return pages_prefix(job, number) + page.to_bytes(2)


def label_key(job: int, label: bytes) -> bytes:
    return job.to_bytes(4) + label


def label_in(key: bytes) -> bytes:
    """Of a job's record. It is empty unless that is a key's or a request's."""
    return key[4:] if key[4:5] in (b"k", b"r") else b""


def order_key(job: int, label: bytes) -> bytes:
    """Of a key's rounds, once a `replace` has gone back to an earlier input. Later rounds come first."""
    return job.to_bytes(4) + b"o" + label


def name_key(worker: int) -> bytes:
    return bytes(4) + b"n" + worker.to_bytes(8)  # no job has id 0


def drop_key(job: int) -> bytes:
    return DROP + job.to_bytes(4)


def job_of(key: bytes) -> int | None:
    """The job that a record belongs to. Names and drop orders belong to none."""
    return None if is_name(key) or key.startswith(DROP) else int.from_bytes(key[:4])


def is_name(key: bytes) -> bool:
    return key.startswith(bytes(4))


def is_seal(key: bytes) -> bool:
    return key[4:5] == b"s" and job_of(key) is not None


def is_key(key: bytes) -> bool:
    return key[4:5] == b"k" and job_of(key) is not None


def is_order(key: bytes) -> bool:
    return key[4:5] == b"o" and job_of(key) is not None


def is_input(key: bytes) -> bool:
    return key[4:5] == b"i" and job_of(key) is not None


def is_block(key: bytes) -> bool:
    return key[4:5] == b"w" and job_of(key) is not None


def is_object(key: bytes) -> bool:
    return key[4:5] == b"b" and job_of(key) is not None


def outlives_rewind(key: bytes) -> bool:
    """Whether it stays true of a round that a restore opens again."""
    return key[4:5] in BESIDE and job_of(key) is not None


def may_replace(record: Record) -> bool:
    """Whether history may have let go of an earlier record for this one."""
    if is_key(record.key):
        return bool(label_decoder.decode(record.body).earlier)
    return is_name(record.key) or is_order(record.key) or is_object(record.key)


def round_of(record: Record) -> int | None:
    """The sealed round that a job's record describes. A ledger is about deliveries, and describes none."""
    match record.key[4:5]:
        case b"s" | b"d" | b"p" | b"q" | b"f" | b"m" | b"a":
            return int.from_bytes(record.key[5:9])
        case b"k" | b"r":
            return label_decoder.decode(record.body).round
    return None


def label_of(call: Submit) -> bytes:
    return request_label(call.request) if call.key is None else key_label(call.key)


def request_label(request: bytes) -> bytes:
    """Of a submit with no key, or of one whose key has gone on to something else."""
    return b"r" + request


def key_label(key: str) -> bytes:
    return b"k" + key.encode()


def key_labels(keys: list[str]) -> list[bytes]:
    return [b"k" + key.encode() for key in keys]


def ledger_of(number: int, sheet: RoundResults, refusal: Code) -> bytes:
    """`refusal` is for any result that comes from now on."""
    others = [_LEDGER_ROW.pack(told, seat, worker) for (seat, worker), told in sheet.others.items()]
    if refusal != Code.TOO_OLD:
        others.append(_LEDGER_ROW.pack(refusal, *_ANYONE_ELSE))
    return pack(b"".join([sheet.ledger(number), *others]))


def recall(
    number: int, detail: bytes | None, ledger: bytes | None, rows: NDArray[np.void], clock: float
) -> list[int]:
    """Outcomes for results of one retired round. One that it never heard of can no longer be counted.

    A round has no ledger if that would say no more than its detail.
    """
    found = detail_decoder.decode(detail) if detail else None
    if found and found.refusal and ledger is None and clock < found.refusal[1]:
        ledger = pack(_LEDGER_ROW.pack(found.refusal[0], *_ANYONE_ELSE))
    if found is None or ledger is None:
        return [Code.UNKNOWN] * len(rows)
    people = found.rows()
    people = people[(people["origin"] == number) & np.isin(people["seat"], rows["seat"])]
    known = {(seat, worker): origin for origin, seat, worker in people.tolist()}
    known |= {(seat, worker): outcome for outcome, seat, worker in _LEDGER_ROW.iter_unpack(unpack(ledger))}
    refusal = known.get(_ANYONE_ELSE, Code.TOO_OLD)
    return [known.get(pair, refusal) for pair in rows[["seat", "worker"]].tolist()]
