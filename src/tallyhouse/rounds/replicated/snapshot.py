"""A shard's state as bytes.

Inputs and the values of open rounds can take hundreds of megabytes, and copying those in one go would hold
the interpreter for long enough to lose an election. They never change, so `capture` only keeps references to
them, and the snapshot's thread compresses them a few megabytes at a time, letting the loop run meanwhile.

Definitions never change either, and thousands of rounds can share a large one. Each is stored and read once.
"""

import io
import mmap
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import islice
from typing import Any, TypeVar

import zstandard
from msgspec import Raw, Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.aggregates import Aggregate
from tallyhouse.errors import Invalid
from tallyhouse.model.audit import AuditEvent, AuditLog
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.jobs import with_hash
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.names import Names
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME, Image, image_of
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire.cuts import NO_CUTS, Cuts

PIECE_ROUNDS = 32  # whose cells are compressed together; part of the stored format
PIECE_BYTES = 2 * limits.MIB
PIECE_INPUTS = 4096
_ARRAY = b"\xdd"  # in MessagePack, before a length of four bytes
_NO_INPUT = Queued(b"", None, b"")


_APART: Any = None  # in place of a definition

T = TypeVar("T")


class _StoredJob(Job):
    """Before format 4, definitions are in place. They stay undecoded, so that copies can be passed over."""

    spec: Raw  # type: ignore[assignment]
    first_spec: Raw  # type: ignore[assignment]


class _StoredRound(Round):
    spec: Raw  # type: ignore[assignment]


class _Definitions(Struct, array_like=True):
    aggregates: list[bytes]  # each compressed
    specs: list[bytes]  # each bare, with its aggregate's place
    uses: list[int]  # places in `specs`, in the order of `_specs_of`


class _Live(Struct, array_like=True):
    clock: float
    seq: int
    jobs: list[_StoredJob]
    rounds: list[_StoredRound]
    names: Names
    retiring: list[tuple[float, int]]
    stood_still: float = 0.0
    cuts: Cuts = NO_CUTS
    still_listed: dict[int, str] = {}
    settled: int | None = None
    key_hash: int = 0
    audit: list[AuditEvent] = []


class _Body(Struct, array_like=True):
    """Each `bytes` is compressed. Format 1 ends at `cells`, and has the rest inside `live` and `images`."""

    live: bytes
    images: list[Image]  # by round
    cells: list[bytes]
    values: list[list[bytes]] = []  # by round: its accepted runs
    queue_lengths: list[int] = []  # by job
    inputs: list[bytes] = []  # lists of Queued: each job's standing input and queue, then each open round's
    definitions: _Definitions | None = None


def capture(machine: Machine) -> Callable[[], memoryview]:
    """Copies the state now. The slow part is in the function returned, which any thread may call."""
    inputs: list[Queued] = []
    for job in machine.jobs.values():
        inputs += Queued(job.input or b"", None, b""), *job.queue
    inputs += [round_.asked for round_ in machine.rounds.values() if not round_.sealed]
    queue_lengths = [len(job.queue) for job in machine.jobs.values()]
    live = encode(_without_inputs(machine))
    specs = _specs_of(machine.jobs.values(), machine.rounds.values())
    sheets = [machine.sheets[key] for key in machine.rounds]
    images, cells = list(map(image_of, sheets)), [sheet.cells for sheet in sheets]

    def finish() -> memoryview:
        body = (
            _compress(live),
            [Image(image.others) for image in images],
            tuple(partial(b"".join, cells[n : n + PIECE_ROUNDS]) for n in range(0, len(cells), PIECE_ROUNDS)),
            tuple(tuple(piece.tobytes for piece in _pieces(image.accepted_runs)) for image in images),
            queue_lengths,
            tuple(partial(encode, some) for some in _batches(inputs)),
            _pack(specs),
        )
        return _mapped(_encoded((FORMAT, body)))

    return finish


def _encoded(item: Any) -> Iterator[bytes]:
    """A function stands for a piece to compress, and is called only when reached, so few are in memory."""
    if isinstance(item, tuple):
        yield _ARRAY + len(item).to_bytes(4)
        for each in item:
            yield from _encoded(each)
    else:
        yield encode(_compress(item()) if callable(item) else item)


def _mapped(parts: Iterable[bytes]) -> memoryview:
    """Not as `bytes`, since freeing those holds the interpreter, for 80 ms at 320 MiB."""
    out = mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE)
    for part in parts:
        if (needed := out.tell() + len(part)) > len(out):
            out.resize(2 * needed)
        out.write(part)
    return memoryview(out)[: out.tell()]


def restore(data: bytes | memoryview) -> Machine:
    version, raw = decode(data, type=tuple[int, Raw])
    check_format(version)
    body = decode(raw, type=_Body)
    live = decode(zstandard.decompress(body.live), type=_Live)
    jobs, rounds = _defined(live, body.definitions)
    if version > 1:
        _put_back(jobs, rounds, body)
    machine = Machine()
    machine.clock, machine.stood_still, machine.seq = live.clock, live.stood_still, live.seq
    machine.names, machine.retiring, machine.cuts = live.names, live.retiring, live.cuts
    machine.jobs.still_listed, machine.key_hash = live.still_listed, live.key_hash
    machine.jobs.audit = AuditLog(live.audit)
    machine.settled = live.seq if live.settled is None else live.settled
    machine.jobs.update((job.id, job) for job in jobs)
    for at, (round_, image) in enumerate(zip(rounds, body.images, strict=True)):
        if not at % PIECE_ROUNDS:
            cells = io.BytesIO(zstandard.decompress(body.cells[at // PIECE_ROUNDS]))
        if not round_.sealed:
            with_hash(round_.asked)
        machine.admit(round_, image, cells.read(round_.spec.fanout * SEAT_OUTCOME.itemsize))
    machine.jobs.recount(machine.open.values())
    return machine


def check_format(version: int) -> None:
    if version not in (1, 2, 3, 4, FORMAT):
        raise Invalid(f"the shard's data has format {version}, and this release reads {FORMAT}: upgrade it")


def _specs_of(jobs: Iterable[Job], rounds: Iterable[Round]) -> list[Any]:
    return [spec for job in jobs for spec in (job.spec, job.first_spec)] + [each.spec for each in rounds]


def _pack(specs: list[JobSpec]) -> _Definitions:
    aggregates, places = _distinct([spec.aggregate for spec in specs], lambda each: _compress(encode(each)))
    place_of = {id(spec): place for spec, place in zip(specs, places, strict=True)}
    return _Definitions(aggregates, *_distinct(specs, lambda spec: encode((spec.bare, place_of[id(spec)]))))


def _distinct(items: list[T], encoded: Callable[[T], bytes]) -> tuple[list[bytes], list[int]]:
    """Their distinct encodings, and each item's place among those. An object is encoded only once."""
    table: dict[bytes, int] = {}
    objects = {id(item): item for item in items}
    places = {key: table.setdefault(encoded(item), len(table)) for key, item in objects.items()}
    return list(table), [places[id(item)] for item in items]


def _unpack(stored: _Definitions) -> list[JobSpec]:
    aggregates = [decode(zstandard.decompress(data), type=Aggregate) for data in stored.aggregates]
    pairs = (decode(data, type=tuple[JobSpec, int]) for data in stored.specs)
    specs = [replace(bare, aggregate=aggregates[place]) for bare, place in pairs]
    return [specs[place] for place in stored.uses]


def _defined(live: _Live, stored: _Definitions | None) -> tuple[list[Job], list[Round]]:
    if stored is None:
        read = cache(partial(decode, type=JobSpec))
        specs = iter([read(bytes(raw)) for raw in _specs_of(live.jobs, live.rounds)])
    else:
        specs = iter(_unpack(stored))
    jobs = [replace(Job(*astuple(job)), spec=next(specs), first_spec=next(specs)) for job in live.jobs]
    return jobs, [replace(Round(*astuple(each)), spec=next(specs)) for each in live.rounds]


def _without_inputs(machine: Machine) -> _Live:
    """And without definitions."""
    jobs: list[Any] = [
        replace(job, spec=_APART, first_spec=_APART, input=job.input and b"", queue=[])
        for job in machine.jobs.values()
    ]
    rounds: list[Any] = [
        replace(each, spec=_APART, asked=each.asked if each.sealed else _NO_INPUT)
        for each in machine.rounds.values()
    ]
    return _Live(
        machine.clock,
        machine.seq,
        jobs,
        rounds,
        machine.names,
        machine.retiring,
        machine.stood_still,
        machine.cuts,
        machine.jobs.still_listed,
        machine.settled,
        machine.key_hash,
        machine.jobs.audit.events,
    )


def _put_back(jobs: list[Job], rounds: list[Round], body: _Body) -> None:
    inputs = (each for some in body.inputs for each in decode(zstandard.decompress(some), type=list[Queued]))
    for job, queue_length in zip(jobs, body.queue_lengths, strict=True):
        standing, *job.queue = islice(inputs, 1 + queue_length)
        if job.input is not None:
            job.input = standing.input
    for round_, image, pieces in zip(rounds, body.images, body.values, strict=True):
        if not round_.sealed:
            round_.asked = next(inputs)
        image.accepted_runs = memoryview(b"".join(map(zstandard.decompress, pieces)))


def _compress(data: bytes) -> bytes:
    return zstandard.compress(data, 1)


def _pieces(data: memoryview) -> list[memoryview]:
    return [data[at : at + PIECE_BYTES] for at in range(0, len(data), PIECE_BYTES)]


def _batches(inputs: list[Queued]) -> Iterator[list[Queued]]:
    start = size = 0
    for end, queued in enumerate(inputs, 1):
        size += len(queued.input)
        if size >= PIECE_BYTES or end - start == PIECE_INPUTS or end == len(inputs):
            yield inputs[start:end]
            start, size = end, 0
