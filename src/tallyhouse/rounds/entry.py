"""What a shard's log holds. The leader has already judged everything, so replicas only record."""

import numpy as np
from msgspec import Struct

from tallyhouse.model.seal import SealRecord
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit

FORMAT = 1  # of entries and snapshots
ERROR_SAMPLES = 3  # of one round

DECIDED = np.dtype(
    [("key", "<u8"), ("worker", "<u8"), ("word", "<u8"), ("seat", "<u2"), ("kind", "<u2"), ("outcome", "<u4")]
)


class Haul(Struct, array_like=True):
    """Contributions to one round: those of one entry, or all so far."""

    rows: list[bytes] = []  # DECIDED rows
    blobs: list[bytes] = []  # one for each BLOB row
    fresh: int = 0
    late: int = 0
    size: int = 0  # of the blobs
    errors: list[str] = []  # samples, from failed seats

    def add(self, more: "Haul") -> None:
        self.rows += more.rows
        self.fresh += more.fresh
        self.late += more.late
        if more.blobs:
            self.blobs += more.blobs
            self.size += more.size
        if more.errors:
            self.errors = list(dict.fromkeys(self.errors + more.errors))[:ERROR_SAMPLES]

    def plus(self, more: "Haul | None") -> "Haul":
        both = Haul(list(self.rows), list(self.blobs), self.fresh, self.late, self.size, self.errors)
        both.add(more or Haul())
        return both


class Open(Struct, array_like=True):
    """Opens the job's next round, on its first queued input or else its standing one."""

    job: int
    started: float
    planned: int  # seats, from 0, that gateways are asked to fill
    eligible: int


class Skip(Struct, array_like=True):
    """Moves a periodic job's schedule past starts that it missed."""

    job: int
    starts: int


class CheckedSubmit(Struct, tag=True):
    call: Submit
    checked: int  # history had no round with its key, up to this one


Command = CreateJob | CheckedSubmit | ChangeJob


class Entry(Struct, array_like=True):
    """Applied in the order of its fields."""

    format: int
    clock: float
    names: dict[int, str] = {}
    hauls: dict[int, Haul] = {}  # by the key of the round that takes them
    refused: bytes = b""  # DECIDED rows
    mixed: list[int] = []  # rounds whose seats are about to be offered again
    seals: list[SealRecord] = []
    contributors: list[bytes] = []  # of each seal, packed
    skips: list[Skip] = []
    opens: list[Open] = []
    commands: list[Command] = []
