"""A shard's state as bytes."""

import io
from collections.abc import Callable

import zstandard
from msgspec import Raw, Struct
from msgspec.msgpack import decode, encode

from tallyhouse.errors import Invalid
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.names import Names
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME, Image, image_of
from tallyhouse.rounds.replicated.state import Job, Round

PIECE_ROUNDS = 32  # whose cells are compressed together; part of the stored format


class _Live(Struct, array_like=True):
    clock: float
    seq: int
    jobs: list[Job]
    rounds: list[Round]
    names: Names
    retiring: list[tuple[float, int]]
    stood_still: float = 0.0


def capture(machine: Machine) -> Callable[[], bytes]:
    """Copies the state now. The slow part is in the function returned, which any thread may call."""
    rounds = list(machine.rounds.values())
    jobs, names = list(machine.jobs.values()), machine.names
    live = encode(
        _Live(machine.clock, machine.seq, jobs, rounds, names, machine.retiring, machine.stood_still)
    )
    sheets = [machine.sheets[round_.key] for round_ in rounds]
    images, cells = list(map(image_of, sheets)), [sheet.cells for sheet in sheets]

    def compressed(piece: slice) -> bytes:
        """The result occupies as much as its input, so each is made only when the encoder reaches it."""
        return zstandard.compress(b"".join(cells[piece]), 1)

    def finish() -> bytes:
        pieces = [slice(at, at + PIECE_ROUNDS) for at in range(0, len(cells), PIECE_ROUNDS)]
        return encode((FORMAT, (zstandard.compress(live, 1), images, pieces)), enc_hook=compressed)

    return finish


def restore(data: bytes) -> Machine:
    version, body = decode(data, type=tuple[int, Raw])
    check_format(version)
    head, images, pieces = decode(body, type=tuple[bytes, list[Image], list[bytes]])
    live = decode(zstandard.decompress(head), type=_Live)
    machine = Machine()
    machine.clock, machine.stood_still, machine.seq = live.clock, live.stood_still, live.seq
    machine.names, machine.retiring = live.names, live.retiring
    machine.jobs.update((job.id, job) for job in live.jobs)
    for at, (round_, image) in enumerate(zip(live.rounds, images, strict=True)):
        if not at % PIECE_ROUNDS:
            cells = io.BytesIO(zstandard.decompress(pieces[at // PIECE_ROUNDS]))
        machine.admit(round_, image, cells.read(round_.spec.fanout * SEAT_OUTCOME.itemsize))
    machine.jobs.recount(machine.open.values())
    return machine


def check_format(version: int) -> None:
    if version not in (1, FORMAT):
        raise Invalid(f"the shard's data has format {version}, and this release reads {FORMAT}: upgrade it")
