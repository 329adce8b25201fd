"""A shard's state as bytes.

Rounds can number hundreds of thousands, and their inputs and values can take hundreds of megabytes. Copying
those in one go would hold the interpreter for long enough to lose an election. So `capture` only keeps
references to them (see originals.py), and the snapshot's thread encodes them a piece at a time,
letting the loop run meanwhile.

Definitions never change either, and thousands of rounds can share a large one. Each is stored and read once.
"""

import mmap
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import chain, islice
from operator import attrgetter
from typing import Any, TypeVar

import zstandard
from msgspec import Raw, Struct, field
from msgspec.msgpack import decode, encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.aggregates import Aggregate
from tallyhouse.formats.numbers import FIRST_KEPT_FORMAT
from tallyhouse.formats.older import as_of
from tallyhouse.formats.strict import decode_stored
from tallyhouse.model.audit import AuditEvent, AuditLog
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.entry import check_shard_format
from tallyhouse.rounds.replicated.job_table import Stop
from tallyhouse.rounds.replicated.legacy import snapshots as legacy
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.names import Names
from tallyhouse.rounds.replicated.originals import Original
from tallyhouse.rounds.replicated.parts.held import Sweeps
from tallyhouse.rounds.replicated.sheets import Image
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire.cuts import NO_CUTS, Cuts, terms_above
from tallyhouse.wire.mesh import job_of

PIECE_BYTES = 2 * limits.MIB
PIECE_ITEMS = 512
_ARRAY = b"\xdd"  # in MessagePack, before a length of four bytes
_APART: Any = None  # in place of a definition

T = TypeVar("T")
Encode = Callable[[Any], bytes]


class _StoredJob(Job):
    """Before format 4, definitions are in place. They stay undecoded, so that copies can be passed over."""

    spec: Raw  # type: ignore[assignment]
    first_spec: Raw  # type: ignore[assignment]


class _StoredRound(Round):
    spec: Raw  # type: ignore[assignment]


class _Part(Struct, array_like=True):
    """A round and its sheet, or more of the last one's accepted runs. Its `spec` is a place."""

    runs: bytes
    round: _StoredRound | None = None
    others: dict[tuple[int, int], int] = {}
    cells: bytes = b""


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
    retiring_runs: dict[int, list[int]] = {}
    stops: list[Stop] = []
    openings: int | None = None  # without it, rounds are stored in the order of opening
    trace: int = 0
    migrated_to: int = 0
    sweeps: Sweeps = field(default_factory=Sweeps)
    bounds: dict[int, int] = {}
    term_ends: tuple[tuple[int, int], ...] = ()


class _Body(Struct, array_like=True):
    """Each `bytes` is compressed. Format 1 ends at `cells`, and has the rest inside `live` and `images`.

    From format 5, `rounds` replaces those in `live`, and all else that is by round.
    """

    live: bytes
    images: list[legacy.StoredImage]  # by round
    cells: list[bytes]
    values: list[list[bytes]] = []  # by round: its accepted runs
    queue_lengths: list[int] = []  # by job
    inputs: list[bytes] = []  # lists of Queued: each job's standing input and queue, then each open round's
    definitions: _Definitions | None = None
    rounds: list[bytes] = []  # lists of _Part
    labels: list[bytes] = []  # lists of a job's place, with an item of its `labels`


def capture(machine: Machine, rest: Callable[[], None] = lambda: None) -> Callable[[], memoryview]:
    """Fixes the state now. The slow part is in the function returned, which one thread may call, once.

    That calls `rest` after each piece of many small items, which keeps the interpreter from the loop.
    """
    version = max(machine.jobs.format, FIRST_KEPT_FORMAT)

    def encoded(value: Any) -> bytes:
        return encode(as_of(value, version))

    jobs = list(machine.jobs.values())
    live, specs = encoded(_without_parts(machine)), _specs_of(jobs, [])
    queues = [[Queued(job.input or b"", None, b""), *job.queue] for job in jobs]
    labels = [job.labels.copy() for job in jobs]
    frozen = machine.jobs.originals.freeze(machine)

    def finish() -> memoryview:
        keys = frozen.keys()
        used = {id(spec): spec for spec in map(frozen.spec_of, keys)}
        definitions = _pack([*specs, *used.values()], encoded)
        places = dict(zip(used, definitions.uses[len(specs) :], strict=True))
        body: tuple[Any, ...] = (
            _compress(live),
            *([], [], []),
            [len(queue) - 1 for queue in queues],
            _in_pieces(((queued, queued.size) for queue in queues for queued in queue), encoded, rest),
            replace(definitions, uses=definitions.uses[: len(specs)]),
            _in_pieces(_parts(frozen.read(keys), places), encoded, rest),
            _in_pieces(_labels(labels), encode, rest),
        )
        out = mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE)  # as freeing `bytes` would take 80 ms at 320 MiB
        _write(out, (version, body))
        return memoryview(out)[: out.tell()]

    return finish


def _labels(labels: list[dict[bytes, tuple[int, bytes]]]) -> Iterator[tuple[Any, int]]:
    """It empties these copies, so that nothing is left to be freed in one go."""
    return (((at, label, own.pop(label)), 0) for at, own in enumerate(labels) for label in list(own))


def _parts(rounds: Iterable[Original], places: dict[int, Any]) -> Iterator[tuple[Any, int]]:
    """Each `_Part`, with its size."""
    for round_, image, cells in rounds:
        runs, size = image.accepted_runs, len(cells) + round_.asked.size
        first, round_.spec = runs[:PIECE_BYTES], places[id(round_.spec)]
        yield (first, round_, image.others, cells), size + len(first)
        for at in range(PIECE_BYTES, len(runs), PIECE_BYTES):
            yield (runs[at : at + PIECE_BYTES],), PIECE_BYTES


def _in_pieces(
    items: Iterable[tuple[Any, int]], encoded: Encode, rest: Callable[[], None]
) -> Iterator[bytes]:
    """Compressed lists of these items, each of which comes with its size."""
    some, total = [], 0
    for item, size in items:
        some.append(item)
        total += size
        if total >= PIECE_BYTES // 4 or len(some) == PIECE_ITEMS:
            yield _compress(encoded(some))
            if len(some) == PIECE_ITEMS:
                rest()
            some, total = [], 0
    if some:
        yield _compress(encoded(some))


def _items(pieces: list[bytes], kind: Any) -> Iterator[Any]:
    return (item for piece in pieces for item in decode_stored(zstandard.decompress(piece), list[kind]))


def _write(out: mmap.mmap, item: Any) -> None:
    """A tuple or an iterator is written an item at a time, so that few pieces are in memory."""
    if not isinstance(item, tuple | Iterator):
        _append(out, encode(item))
        return
    _append(out, _ARRAY + bytes(4))
    at, count = out.tell(), 0
    for each in item:
        _write(out, each)
        count += 1
    out[at - 4 : at] = count.to_bytes(4)


def _append(out: mmap.mmap, data: bytes) -> None:
    if (needed := out.tell() + len(data)) > len(out):
        out.resize(2 * needed)
    out.write(data)


def _opened(data: bytes | memoryview) -> tuple[int, _Body, _Live]:
    version, raw = decode(data, type=tuple[int, Raw])
    check_shard_format(version)
    body: _Body = decode_stored(raw, _Body)
    return version, body, decode_stored(zstandard.decompress(body.live), _Live)


def terms_ahead(data: bytes, seq: int) -> set[int]:
    """The terms in which its entries made records above that number."""
    _, _, live = _opened(data)
    return terms_above(live.cuts, live.seq, seq) | {term for term, end in live.term_ends if end > seq}


def restore(data: bytes | memoryview) -> Machine:
    version, body, live = _opened(data)
    jobs, rounds, specs = _defined(live, body.definitions)
    if version > 1:
        inputs = _items(body.inputs, Queued)
        _put_back(jobs, body, inputs)
        legacy.put_back(rounds, body.images, body.values, inputs)
    machine = Machine()
    machine.clock, machine.stood_still, machine.seq = live.clock, live.stood_still, live.seq
    machine.names, machine.retiring, machine.cuts = live.names, live.retiring, live.cuts
    machine.jobs.still_listed, machine.key_hash = live.still_listed, live.key_hash
    machine.jobs.audit, machine.retiring_runs = AuditLog(live.audit), live.retiring_runs
    machine.settled = live.seq if live.settled is None else live.settled
    machine.trace, machine.migrated_to = live.trace, live.migrated_to
    machine.sweeps, machine.restored_bounds, machine.term_ends = live.sweeps, live.bounds, live.term_ends
    machine.jobs.format = live.migrated_to or version
    for job in jobs:
        machine.jobs.enter(job)
    legacy.admit(machine, rounds, body.images, body.cells)
    _admit_parts(machine, body.rounds, specs)
    machine.jobs.stops, machine.openings = live.stops, live.openings or 0
    if live.openings is None:
        legacy.number_openings(machine)
    for round_ in sorted(machine.open.values(), key=attrgetter("opening")):
        machine.open.move_to_end(round_.key)
    machine.jobs.recount()
    return machine


def _specs_of(jobs: Iterable[Job], rounds: Iterable[Round]) -> list[Any]:
    return [spec for job in jobs for spec in (job.spec, job.first_spec)] + [each.spec for each in rounds]


def _pack(specs: list[JobSpec], encoded: Encode) -> _Definitions:
    aggregates, places = _distinct([spec.aggregate for spec in specs], lambda each: _compress(encoded(each)))
    place_of = {id(spec): place for spec, place in zip(specs, places, strict=True)}
    return _Definitions(aggregates, *_distinct(specs, lambda spec: encoded((spec.bare, place_of[id(spec)]))))


def _distinct(items: list[T], encoded: Callable[[T], bytes]) -> tuple[list[bytes], list[int]]:
    """Their distinct encodings, and each item's place among those. An object is encoded only once."""
    table: dict[bytes, int] = {}
    objects = {id(item): item for item in items}
    places = {key: table.setdefault(encoded(item), len(table)) for key, item in objects.items()}
    return list(table), [places[id(item)] for item in items]


def _unpack(stored: _Definitions) -> list[JobSpec]:
    aggregates = [decode_stored(zstandard.decompress(data), Aggregate) for data in stored.aggregates]
    pairs = (decode_stored(data, tuple[JobSpec, int]) for data in stored.specs)
    return [replace(bare, aggregate=aggregates[place]) for bare, place in pairs]


def _defined(live: _Live, stored: _Definitions | None) -> tuple[list[Job], list[Round], list[JobSpec]]:
    """With the distinct definitions, for the rounds in `_Body.rounds`."""
    distinct = _unpack(stored) if stored else []
    if stored is None:
        read = cache(partial(decode, type=JobSpec))
        specs = iter([read(bytes(raw)) for raw in _specs_of(live.jobs, live.rounds)])
    else:
        specs = iter([distinct[place] for place in stored.uses])
    jobs = [replace(Job(*astuple(job)), spec=next(specs), first_spec=next(specs)) for job in live.jobs]
    return jobs, [replace(Round(*astuple(each)), spec=next(specs)) for each in live.rounds], distinct


def _without_parts(machine: Machine) -> _Live:
    """Those that grow with the rounds, and the definitions."""
    jobs: list[Any] = [
        replace(job, spec=_APART, first_spec=_APART, input=job.input and b"", queue=[], labels={})
        for job in machine.jobs.values()
    ]
    return _Live(
        machine.clock,
        machine.seq,
        jobs,
        [],
        machine.names,
        machine.retiring,
        machine.stood_still,
        machine.cuts,
        machine.jobs.still_listed,
        machine.settled,
        machine.key_hash,
        machine.jobs.audit.events,
        machine.retiring_runs,
        machine.jobs.stops,
        machine.openings,
        machine.trace,
        machine.migrated_to,
        machine.sweeps,
        machine.bounds(),
        machine.term_ends,
    )


def _put_back(jobs: list[Job], body: _Body, inputs: Iterator[Queued]) -> None:
    for job, queue_length in zip(jobs, body.queue_lengths, strict=True):
        standing, *job.queue = islice(inputs, 1 + queue_length)
        if job.input is not None:
            job.input = standing.input
    for place, label, latest in _items(body.labels, tuple[int, bytes, tuple[int, bytes]]):
        jobs[place].labels[label] = latest


def _admit_parts(machine: Machine, pieces: list[bytes], specs: list[JobSpec]) -> None:
    whole: list[_Part] = []
    for part in chain(_items(pieces, _Part), [None]):
        if whole and (part is None or part.round):
            first = whole[0]
            assert first.round
            round_ = replace(Round(*astuple(first.round)), spec=specs[decode(first.round.spec)])
            if round_.most_seats:
                round_.spec = _wave_spec(machine.jobs[job_of(round_.key)], round_)
            runs = memoryview(b"".join([each.runs for each in whole]))
            machine.admit(round_, Image(first.others, runs), first.cells)
            whole = []
        whole += [part] if part else []


def _wave_spec(job: Job, round_: Round) -> JobSpec:
    """The very one that the job's next rounds will have in that wave, unless the job has changed."""
    spec, wave = job.spec, round_.spec.wave or round_.most_seats
    for seats in range(wave, round_.spec.fanout + wave, wave):
        spec = spec.with_seats(min(seats, round_.spec.fanout))
    return spec if spec == round_.spec else round_.spec


def _compress(data: bytes) -> bytes:
    return zstandard.compress(data, 1)
