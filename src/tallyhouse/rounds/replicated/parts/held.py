"""What a shard knows of an object, and the commands that change it."""

from typing import Literal

from msgspec import Struct
from msgspec.msgpack import Decoder

# One value's own bytes; a worker's blob; or a driver's blob, which it may name again after a while.
Kind = Literal["value", "blob", "put"]


class Held(Struct, array_like=True, gc=False):
    """In `Job.objects`, and as its record in history."""

    reference: bytes
    kind: Kind
    is_whole: bool = False
    leased_until: float = 0.0
    task_round: int = 0  # the highest whose task has leased it
    round: int = 0  # the highest whose input or result names it
    is_in_result: bool = False
    expires: float = 0.0  # its last record does
    keep_s: float = 0.0  # the longest `keep` that any of its rounds may have, other than the job's own
    replaced_at: float | None = None  # of a saved state


held_decoder = Decoder(Held)


class Sweeps(Struct, array_like=True):
    turn: int = 0
    pauses: dict[bytes, float] = {}  # by backup: until when


class Lease(Struct, tag=True):
    job: int
    round: int  # of the task that asks, or 0 for a driver
    objects: list[tuple[bytes, Kind]]


class Hold(Struct, tag=True):
    """Marks objects as whole, and brings back those that were released."""

    job: int
    round: int
    references: list[bytes]
    found: list[Held]  # outside the job's memory
    turn: int


class Release(Struct, tag=True):
    job: int
    ids: list[bytes]


class Sweep(Struct, tag=True):
    job: int  # that they were uploaded for
    ids: list[bytes]  # which no job's history has
    turn: int


class Pause(Struct, tag=True):
    backup: bytes
    seconds: float


ObjectCommand = Lease | Hold | Release | Sweep | Pause
