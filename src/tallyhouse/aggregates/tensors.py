"""The weighted mean of dicts of tensors. A seal fixes the contributions, and each reader averages them."""

import hashlib
import math
from collections.abc import Iterable, Mapping
from functools import cached_property
from importlib import import_module
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from msgspec.msgpack import Ext
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from tallyhouse import limits, values
from tallyhouse.aggregates._encoded import pick
from tallyhouse.aggregates.base import Fetch, judge_number
from tallyhouse.aggregates.encoded import pair, scalar
from tallyhouse.aggregates.items import Collect
from tallyhouse.aggregates.quoting import Quote
from tallyhouse.aggregates.vector import WEIGHTS
from tallyhouse.blobs import Blob
from tallyhouse.errors import Damaged

MAX_TENSORS = 4096
MAX_NAME_BYTES = 200
FINITE, NOT_FINITE = b"f", b"n"  # a summary is one of these, and then the hash of the layout

_ADDED_AT_ONCE = 32_768  # numbers, which then stay in the processor's cache
_WEIGHTED_KEYS = "array", "weight"

Tensors = Mapping[str, NDArray[Any]]
Layout = dict[str, tuple[str, tuple[int, ...]]]  # by name: a dtype and a shape
if TYPE_CHECKING:
    _Like = Mapping[str, Any]
else:
    _Like = Layout


def layout_of(tensors: Tensors) -> Layout:
    return {name: (array.dtype.name, array.shape) for name, array in tensors.items()}


def summary_of(tensors: Tensors) -> bytes:
    """All that a leader needs to judge tensors that are in the store."""
    is_finite = all(np.isfinite(array).all() for array in tensors.values())
    return (FINITE if is_finite else NOT_FINITE) + _hash_of(layout_of(tensors))


def _hash_of(layout: Layout) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(layout, order="sorted")).digest()[:16]


class TensorMean(Collect, frozen=True, tag="tensor_mean"):
    """The mean of `Weighted(tensors, weight)`, whose names, shapes and types must be those of `like`.

    `seal.load()` gives it, as PyTorch's tensors if `like` has those.
    """

    like: _Like
    torch: bool = False

    def __post_init__(self) -> None:
        like = self.like
        if not isinstance(like, Mapping) or not 1 <= len(like) <= MAX_TENSORS:
            raise ValueError(f"TensorMean: like must be a dict of 1 to {MAX_TENSORS:,} arrays or tensors")
        if not all(isinstance(name, str) and len(name.encode()) <= MAX_NAME_BYTES for name in like):
            raise ValueError(f"TensorMean: names must be strings of at most {MAX_NAME_BYTES} bytes")
        force_setattr(self, "torch", self.torch or any(map(values.is_torch, like.values())))
        force_setattr(self, "like", {name: _form_of(name, like[name]) for name in sorted(like)})
        if (size := self._tensor_bytes) > limits.OBJECT_BYTES:
            raise ValueError(
                f"TensorMean: the tensors take {size:,} bytes; the limit is {limits.OBJECT_BYTES:,}"
            )

    def __repr__(self) -> str:
        return f"TensorMean(like=<{len(self.like)} tensors, {self.digest.hex()[:8]}>)"

    @cached_property
    def _sent(self) -> Layout:
        return {name: (_sent_as(dtype), shape) for name, (dtype, shape) in self.like.items()}

    @cached_property
    def _sent_hash(self) -> bytes:
        return _hash_of(self._sent)

    @property
    def _tensor_bytes(self) -> int:
        return sum(np.dtype(dtype).itemsize * math.prod(shape) for dtype, shape in self._sent.values())

    @property
    def bounds(self) -> None:  # type: ignore[override]
        return None

    def _judge(self, blob: bytes) -> str | None:  # type: ignore[override]
        halves = pair(blob, values.EXT_WEIGHTED, _WEIGHTED_KEYS)
        if halves is None:
            return "wrong_type"
        stub = values.stored_value(halves[0])
        summary = stub.summary if stub else self._summary_of(halves[0])
        if not summary:
            return "wrong_type"
        if summary[1:] != self._sent_hash:
            return "wrong_shape"
        return judge_number(scalar(halves[1]), WEIGHTS) if summary[:1] == FINITE else "not_finite"

    def _summary_of(self, encoded: bytes) -> bytes:
        members: Any = pick(encoded, dict.fromkeys(self.like))
        if members is None:
            return summary_of({})
        if not isinstance(members, dict) or not all(_is_array(scalar(each)) for each in members.values()):
            return b""
        return summary_of({name: values.decode(each) for name, each in members.items()})

    def _describe(self, blob: bytes, quote: Quote) -> str:
        return (
            f"{quote(blob)}, and it must be Weighted(tensors, weight), with a weight above zero and "
            f"{len(self.like)} finite tensors that have the names, shapes and types of the job's `like`"
        )

    def read(self, result: bytes, names: Mapping[int, str]) -> Any:
        """The mean, or else the contributions if some are in the store."""
        collected = super().read(result, names)
        rows = [_weighted(each.item) for each in collected]
        if any(isinstance(row.array, Blob) for row in rows):
            return collected
        return self._mean((row.array for row in rows), [row.weight for row in rows])

    def as_json(self, result: bytes, names: Mapping[int, str]) -> bytes:
        return msgspec.json.encode(values.to_json(self.read(result, names)))

    def load(self, value: Any, fetch: Fetch) -> Any:
        if isinstance(value, list):
            rows = [_weighted(each.item) for each in value]
            value = self._mean(fetch([row.array for row in rows]), [row.weight for row in rows])
        if not self.torch:
            return value
        torch = import_module("torch")
        return {
            name: torch.from_numpy(each).to(getattr(torch, self.like[name][0]))
            for name, each in value.items()
        }

    def _mean(self, rows: Iterable[Tensors], weights: list[float]) -> dict[str, NDArray[Any]]:
        scaled = np.ldexp(
            np.array(weights, np.float64), -math.frexp(max(weights))[1]
        )  # so their sum is finite
        totals = {name: np.zeros(math.prod(shape)) for name, (_, shape) in self._sent.items()}
        with np.errstate(all="ignore"):
            for tensors, share in zip(rows, scaled / math.fsum(scaled), strict=True):
                if layout_of(tensors) != self._sent:
                    raise Damaged("a contribution's tensors are not those that its worker described")
                for name, total in totals.items():
                    _add(total, tensors[name].reshape(-1), share)
            return {
                name: _rounded(totals.pop(name), dtype).reshape(shape)
                for name, (dtype, shape) in self._sent.items()
            }


def _form_of(name: str, tensor: Any) -> tuple[str, tuple[int, ...]]:
    if isinstance(tensor, np.ndarray) or values.is_torch(tensor):
        tensor = str(tensor.dtype).removeprefix("torch."), tuple(tensor.shape)
    match tensor:
        case (str(dtype), [*shape]) if _sent_as(dtype) in values.DTYPES and len(shape) <= 64:
            if all(type(length) is int and 0 <= length <= limits.OBJECT_BYTES for length in shape):
                return dtype, tuple(shape)
    raise ValueError(
        f"TensorMean: {name!r} must be an array of bools, integers or floats, not {tensor!r:.60}"
    )


def _sent_as(dtype: str) -> str:
    return "float32" if dtype == "bfloat16" else dtype


def _is_array(packed: object) -> bool:
    return isinstance(packed, Ext) and packed.code == values.EXT_ARRAY


def _weighted(item: Any) -> values.Weighted:
    return item if isinstance(item, values.Weighted) else values.Weighted(**item)


def _add(total: NDArray[np.float64], numbers: NDArray[Any], share: float) -> None:
    for start in range(0, len(total), _ADDED_AT_ONCE):
        some = slice(start, start + _ADDED_AT_ONCE)
        total[some] += np.multiply(numbers[some], share, dtype=np.float64)


def _rounded(mean: NDArray[np.float64], dtype: str) -> NDArray[Any]:
    """The shares may add up to a hair over one, which must not carry a mean past its type's range."""
    kind = np.dtype(dtype)
    if kind.kind == "f":
        most = float(np.finfo(kind).max)
    else:
        mean = np.rint(mean, out=mean)
        most = 1.0 if kind.kind == "b" else math.nextafter(np.iinfo(kind).max + 1, 0)
    return mean.clip(-most - (kind.kind == "i"), most, out=mean).astype(kind, copy=False)
