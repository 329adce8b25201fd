"""What every aggregate has in common: its input columns, its checks and the bound on its result.

A shard's leader checks and combines values on the loop that also keeps every other job on time. So:

- `check` never decodes a list or a dict. It takes a few milliseconds for the largest value.
- `pieces` gives the result a part at a time, and each part takes a few milliseconds. The leader stops between
  parts when its step has run long enough. Where the parts are cut has no effect on the result.
"""

import hashlib
import math
import sys
from collections import Counter
from collections.abc import Callable, Generator, Iterator, Mapping
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from tallyhouse.aggregates._encoded import is_value
from tallyhouse.aggregates.encoded import batches, scalar
from tallyhouse.aggregates.quoting import Quote, quote_for
from tallyhouse.limits import RESULT_BYTES, ROUND_BYTES, VALUE_BYTES
from tallyhouse.values import BLOB, decode, to_json, unwrapped

LARGEST = sys.float_info.max
DIGEST_BYTES = 16
FINITE = (-LARGEST, LARGEST)
ENTRY_BYTES = 40  # The most that surrounds one value in a result: its worker, origin, seat and a number.

Fetch = Callable[[list[Any]], Iterator[Any]]  # gives each value in turn, with its stored parts in place


@dataclass(frozen=True, slots=True)
class Values:
    """A round's checked values, at least one, sorted by (origin, seat).

    `word` holds the bits of each FLOAT or INT row, and `blobs` the bytes of each BLOB row in row order.
    """

    kind: NDArray[np.uint8]
    word: NDArray[np.uint64]
    worker: NDArray[np.uint64]
    origin: NDArray[np.integer[Any]]
    seat: NDArray[np.integer[Any]]
    blobs: list[bytes]

    def hashing(self) -> Generator[bytes, None, bytes]:
        """Their hash, a piece at a time. Seals hold it, so it must not change."""
        running = hashlib.sha256(self.kind.tobytes() + self.word[self.kind != BLOB].tobytes())
        for rows in batches(self.blobs):
            running.update(b"".join(self.blobs[rows]))
            yield b""
        return running.digest()


class Footprint(NamedTuple):
    """The worst case for a result's size."""

    fixed_bytes: int
    kept: int = 0  # whole values that it holds, however many arrive
    entries: int = 0  # entries that each arriving value may add


class Base(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The leader calls `check` and `pieces`; readers call `read`. All are pure."""

    def __repr__(self) -> str:
        given = ((name, getattr(self, name)) for name in self.__struct_fields__)
        shown = ", ".join(f"{name}={value!r}" for name, value in given if value is not UNSET)
        return f"{type(self).__name__}({shown})"

    @property
    def bounds(self) -> tuple[float, float] | None:
        """The inclusive range of FLOAT and INT rows accepted. An infinite range lets NaN in too."""
        return None

    @cached_property
    def rounded_bounds(self) -> tuple[float, ...]:
        """The numbers outside `bounds` that are accepted too."""
        return rounded_bounds(*self.bounds or FINITE)

    @property
    def votes(self) -> bool:
        """Whether it has a Vote, and so can be decided."""
        return False

    @property
    def footprint(self) -> Footprint:
        raise NotImplementedError

    @property
    def likely_value_bytes(self) -> int:
        """As far as that is known before any has come."""
        return 0

    @property
    def grows(self) -> bool:
        """Whether each value may add to the result, which can then pass RESULT_BYTES."""
        return self.footprint.entries > 0

    @cached_property
    def digest(self) -> bytes:
        """Of its kind and parameters. Seals hold it, so a later parameter must be UNSET if unused."""
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()[:DIGEST_BYTES]

    @cached_property
    def size_bytes(self) -> int:
        """Encoded."""
        return len(msgspec.msgpack.encode(self))

    @cached_property
    def max_value_bytes(self) -> int:
        """The largest blob accepted: small enough that all the values kept whole fit in a result."""
        fixed_bytes, kept, entries = self.footprint
        if not kept:
            return VALUE_BYTES
        share_bytes = (RESULT_BYTES - fixed_bytes) // (2 if entries else 1)
        return min(VALUE_BYTES, share_bytes // kept - ENTRY_BYTES)

    @cached_property
    def room_bytes(self) -> int:
        """The most that `growth` may add up to in one round: all its values, and what surrounds them."""
        fixed_bytes, kept, _ = self.footprint
        return ROUND_BYTES + RESULT_BYTES - fixed_bytes - kept * (self.max_value_bytes + ENTRY_BYTES)

    @cached_property
    def passed(self) -> set[bytes]:
        """Blobs that `check` is known to accept, so that the leader need not ask."""
        return set()

    def growth(self, blob_size: int) -> int:
        """The most bytes that a value adds to the result. A number's size is 0."""
        return blob_size + self.footprint.entries * ENTRY_BYTES if self.footprint.entries else 0

    def check(self, blob: bytes) -> str | None:
        """Why a BLOB row must be refused, or None. Never raises."""
        if len(blob) > self.max_value_bytes:
            return "out_of_range"
        return self._judge(blob) if is_value(blob) else "malformed"

    def _judge(self, blob: bytes) -> str | None:
        """Why a well-formed value must be refused, or None."""
        return judge_number(scalar(blob), self.bounds or FINITE, self.rounded_bounds)

    def describe_refused(self, blob: bytes) -> str:
        """The end of the sentence "the handler returned", for a value that `check` or `bounds` refused."""
        return self._describe(blob, quote_for(blob))

    def _describe(self, blob: bytes, quote: Quote) -> str:
        return f"{quote(blob)}, and {self._expectation}"

    @property
    def _expectation(self) -> str:
        return f"it must be a finite number{within(*self.bounds or FINITE)}"

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        """The encoded result in parts, some empty. `missing` counts the seats that have no fresh result."""
        raise NotImplementedError

    def head_start(self) -> "HeadStart":
        return HeadStart(self)

    def combine(self, values: Values, missing: int) -> bytes:
        """The encoded result, all at once."""
        return b"".join(self.pieces(values, missing))

    def combine_few(self, kinds: bytes, words: bytes, blobs: list[bytes]) -> bytes | None:
        """`combine` for a few small values with none missing, or None if it has no quicker way."""
        return None

    def count_votes(self, blobs: list[bytes]) -> list[Counter[str]]:
        """The ballots in these values, for each Vote that the aggregate has."""
        return []

    @property
    def max_weights(self) -> list[float]:
        """That of each Vote, in the same order."""
        return []

    def workers(self, result: bytes) -> list[int]:
        """The ids of the workers whose names `read` needs."""
        return []

    def read(self, result: bytes, names: Mapping[int, str]) -> Any:
        """What `seal.value` gives."""
        return decode(result)

    def load(self, value: Any, fetch: Fetch) -> Any:
        """What `seal.load()` gives, from what `read` does."""
        return value

    def as_json(self, result: bytes, names: Mapping[int, str]) -> bytes:
        """The JSON of what `read` gives, made without holding the objects of more than one value."""
        return msgspec.json.encode(to_json(self.read(result, names)))


class HeadStart:
    """The part of combining that can be done while a round is open. For most aggregates that is none.

    Add each of the round's blobs once, in any order. Its `pieces` are then those of the aggregate.
    """

    helps = False
    needs_blobs = True  # again, in `pieces`

    def __init__(self, aggregate: Base) -> None:
        self._aggregate = aggregate

    def add(self, blobs: list[bytes]) -> Iterator[bytes]:
        return iter(())

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        return self._aggregate.pieces(values, missing)


def within(low: float, high: float) -> str:
    """Bounds in words, to follow "a number"."""
    limits = [f"at least {low:.15g}"] * (low > -LARGEST) + [f"at most {high:.15g}"] * (high < LARGEST)
    return f" of {' and '.join(limits)}" if limits else ""


def rounded_bounds(low: float, high: float) -> tuple[float, ...]:
    """Where a float32 or a float16 that was clipped to the bounds lies outside them: four numbers at most.

    A number travels as a float64, so only its digits show its own type. 0.10000000149011612 is plainly a
    float32's 0.1. But 0.0 or 0.5 may be any type's, so a bound that rounds to such a number stays strict.
    """
    with np.errstate(over="ignore", under="ignore"):
        rounded = [kind(bound) for kind in (np.float32, np.float16) for bound in (low, high)]
    narrow = {float(each) for each in rounded if float(np.format_float_scientific(each)) != float(each)}
    return tuple(sorted(each for each in narrow if not (each.is_integer() or low <= each <= high)))


def judge_number(
    value: Any, bounds: tuple[float, float] = FINITE, rounded: tuple[float, ...] = ()
) -> str | None:
    """Why a decoded value is not a number within bounds. It rounds as the leader's bulk check does."""
    if type(value) not in (int, float):
        return "wrong_type"
    if type(value) is float and not math.isfinite(value):
        return "not_finite"
    is_within = abs(value) <= LARGEST and bounds[0] <= float(value) <= bounds[1]
    return None if is_within or value in rounded else "out_of_range"


def finite(what: str, value: Any) -> float:
    """A parameter as a float."""
    value = value.item() if isinstance(value, np.generic) else unwrapped(value)
    if judge_number(value):
        raise ValueError(f"{what} must be a finite number, not {value!r:.40}")
    return float(value)


def checked_trim(what: str, value: Any) -> float | UnsetType:
    if value is UNSET or value is None:
        return UNSET
    if not 0 <= (share := finite(what, value)) < 0.5:
        raise ValueError(f"{what} is the share to drop at each end, from 0 to under 0.5, not {value!r:.40}")
    return share or UNSET


def trimmed(trim: float | UnsetType | None, count: int) -> int:
    """How many values go from each end. The share counts as its decimal digits, so 0.29 of 100 is 29."""
    return int(Fraction(repr(trim)) * count) if trim else 0


def whole(what: str, value: Any, most: int) -> int:
    """A parameter as a positive int."""
    value = unwrapped(value)
    if isinstance(value, bool) or not isinstance(value, int | np.integer) or not 1 <= value <= most:
        raise ValueError(f"{what} must be a whole number from 1 to {most}, not {value!r:.40}")
    return int(value)


def several(what: str, value: Any, least: int, most: int) -> list[Any]:
    """A parameter as a list."""
    if not isinstance(value, list | tuple | range | np.ndarray) or not least <= len(value) <= most:
        raise ValueError(f"{what} must be a list of {least} to {most} items, not {value!r:.40}")
    return list(map(unwrapped, value))
