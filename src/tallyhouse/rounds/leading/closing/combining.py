"""Works out the part of a seal that depends on the round's values, a piece at a time.

A seal that fits in one step is an exact cut of the entry that carries it. One that does not is an exact cut
of the entry in which it began, since from then until it is logged its round takes no result. Nobody has been
told anything meanwhile, so a new leader simply finds the round open.
"""

import hashlib
import itertools
from collections.abc import Generator, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.model._packing import pack
from tallyhouse.model.seal import SealRecord, reference_to
from tallyhouse.rounds.leading.closing.head_starts import Begun
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.sheets import gathering
from tallyhouse.wire.mesh import round_key

PIECE_NAMES = 4096


class Combined(NamedTuple):
    seal: SealRecord  # whole, but for its times and digest
    contributors: bytes  # packed


Errors = Generator[bytes, None, list[str]]  # see samples.py


def combine(
    draft: SealRecord,
    errors: Errors,
    machine: Machine,
    entry: Entry,
    new_runs: bytes,
    begun: Begun | None,
    marks: NameMarks,
) -> Generator[bytes, None, Combined]:
    """The round as it will stand once this entry is applied. No work is done until a piece is taken.

    `new_runs` are the entry's, or a part of them that has all of this round's.
    """
    runs = machine.sheets[round_key(draft.job_id, draft.round)].accepted_runs, new_runs
    return _combine(draft, errors, runs, machine, entry, begun, marks)


def _combine(
    draft: SealRecord,
    errors: Errors,
    runs: tuple[memoryview, bytes],
    machine: Machine,
    entry: Entry,
    begun: Begun | None,
    marks: NameMarks,
) -> Generator[bytes, None, Combined]:
    key = round_key(draft.job_id, draft.round)
    spec = machine.open[key].spec
    aggregate = spec.aggregate
    people, values, arrivals = yield from gathering(key, *runs)
    assert draft.fresh == sum(arrivals)
    late, contributors = len(values.kind) - draft.fresh, hashlib.sha256(people).digest()
    seal = replace(
        draft,
        late=late,
        arrivals=arrivals,
        contributors=contributors,
        errors=(yield from errors),
        aggregate_hash=aggregate.digest,
    )
    if spec.keep_values:
        seal = replace(seal, values_hash=(yield from values.hashing()))
    if people:
        combiner = (yield from begun.finish(*runs)) if begun else aggregate
        result = yield from _stored_form(combiner.pieces(values, draft.fanout - draft.fresh))
        names_hash = yield from marks.hashing(values.worker, entry.names, machine.names)
        seal = replace(seal, result=result, names={}, names_hash=names_hash)
        named = sorted(set(values.worker.tolist())) if seal.is_stored_apart else aggregate.workers(result)
        for start in range(0, len(named), PIECE_NAMES):
            yield b""
            for worker in named[start : start + PIECE_NAMES]:
                seal.names[worker] = entry.names.get(worker) or machine.names.get(worker)[0]
    return Combined(seal, pack(people))


def _stored_form(pieces: Iterable[bytes]) -> Generator[bytes, None, bytes]:
    """The result, or only its hash if it is too large for a seal."""
    pieces, kept, size = iter(pieces), [], 0
    for piece in pieces:
        kept.append(piece)
        size += len(piece)
        if size > limits.RESULT_BYTES:
            break
        yield b""
    else:
        return b"".join(kept)
    result_hash = hashlib.sha256()
    for piece in itertools.chain(kept, pieces):
        result_hash.update(piece)
        yield b""
    return reference_to(result_hash.digest())
