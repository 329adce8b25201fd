"""The hash of an input that is too large for the log. Stored keys hold it, so it must not change.

As for a small one, neither the order of a dict's keys, nor the kind of a NaN, nor a blob's name counts. But
each large part is hashed where it lies, since to encode it all again takes five copies.
"""

import hashlib
import math
from typing import Any

import msgspec
import numpy as np
from msgspec.msgpack import Ext

from tallyhouse.blobs import EXT_BLOB, Stub
from tallyhouse.values import DTYPES, EXT_ARRAY, EXT_BIG_INT, Order, unpack_array

LONG = 4096  # characters or bytes
_HASHED_TEXT, _HASHED_BYTES = 100, 101  # extensions that no value has

_unpack = msgspec.msgpack.Decoder(ext_hook=Ext).decode


def hash_of_large(data: bytes | memoryview, order: Order = "sorted") -> bytes:
    """With no `order`, that of the keys does count."""
    return hashlib.sha256(msgspec.msgpack.encode(_abridged(_unpack(data), order), order=order)).digest()


def _abridged(part: Any, order: Order) -> Any:
    match part:
        case str() if len(part) > LONG:
            return Ext(_HASHED_TEXT, hashlib.sha256(part.encode()).digest())
        case bytes() if len(part) > LONG:
            return Ext(_HASHED_BYTES, hashlib.sha256(part).digest())
        case float() if math.isnan(part):
            return math.nan
        case dict():
            return {key: _abridged(item, order) for key, item in part.items()}
        case list():
            return [_abridged(item, order) for item in part]
        case Ext() if part.code == EXT_BLOB:
            return Ext(EXT_BLOB, Stub.parse(bytes(part.data)).content.payload())
        case Ext() if part.code != EXT_BIG_INT:
            data = memoryview(part.data)
            return Ext(
                part.code, _hash_of_array(data) if part.code == EXT_ARRAY else hash_of_large(data, order)
            )
    return part


def _hash_of_array(payload: bytes | memoryview) -> bytes:
    dtype, shape, data = unpack_array(payload)
    numbers = np.frombuffer(data, DTYPES[dtype])
    if numbers.dtype.kind == "f" and (is_nan := np.isnan(numbers)).any():
        numbers = numbers.copy()
        numbers[is_nan] = math.nan
    running = hashlib.sha256(msgspec.msgpack.encode([dtype, shape]))
    running.update(numbers.data)
    return running.digest()
