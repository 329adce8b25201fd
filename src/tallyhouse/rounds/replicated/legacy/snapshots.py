"""The rounds of a snapshot from before format 5, which kept each of their parts in a list of its own."""

import io
from collections.abc import Iterator

import zstandard

from tallyhouse.rounds.replicated.jobs import with_hash
from tallyhouse.rounds.replicated.shard_state import ShardState
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME, Image
from tallyhouse.rounds.replicated.state import Queued, Round

PIECE_ROUNDS = 32  # whose cells were compressed together


class StoredImage(Image):
    mixed: bool = False  # only format 1 has it, and nothing now reads it


def put_back(
    rounds: list[Round], images: list[StoredImage], values: list[list[bytes]], inputs: Iterator[Queued]
) -> None:
    """Formats 2 to 4 stored the inputs and values apart."""
    for round_, image, pieces in zip(rounds, images, values, strict=True):
        if not round_.sealed:
            round_.asked = next(inputs)
        image.accepted_runs = memoryview(b"".join(map(zstandard.decompress, pieces)))


def admit(machine: ShardState, rounds: list[Round], images: list[StoredImage], pieces: list[bytes]) -> None:
    for at, (round_, image) in enumerate(zip(rounds, images, strict=True)):
        if not at % PIECE_ROUNDS:
            cells = io.BytesIO(zstandard.decompress(pieces[at // PIECE_ROUNDS]))
        if not round_.sealed:
            with_hash(round_.asked)
        machine.admit(round_, image, cells.read(round_.spec.fanout * SEAT_OUTCOME.itemsize))


def number_openings(machine: ShardState) -> None:
    """For a snapshot that does not count them, and so has its rounds in the order of their opening."""
    for place, round_ in enumerate(machine.open.values()):
        round_.opening = round_.opening or place - len(machine.open)
