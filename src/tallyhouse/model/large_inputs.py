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
from tallyhouse.values import DTYPES, EXT_ARRAY, EXT_BIG_INT, unpack_array

LONG = 4096  # characters or bytes
_HASHED_TEXT, _HASHED_BYTES = 100, 101  # extensions that no value has

_unpack = msgspec.msgpack.Decoder(ext_hook=Ext).decode


def hash_of_large(data: bytes | memoryview) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(_abridged(_unpack(data)), order="sorted")).digest()


def _abridged(part: Any) -> Any:
    match part:
        case str() if len(part) > LONG:
            return Ext(_HASHED_TEXT, hashlib.sha256(part.encode()).digest())
        case bytes() if len(part) > LONG:
            return Ext(_HASHED_BYTES, hashlib.sha256(part).digest())
        case float() if math.isnan(part):
            return math.nan
        case dict():
            return {key: _abridged(item) for key, item in part.items()}
        case list():
            return list(map(_abridged, part))
        case Ext() if part.code == EXT_BLOB:
            return Ext(EXT_BLOB, Stub.parse(bytes(part.data)).content.payload())
        case Ext() if part.code != EXT_BIG_INT:
            return Ext(
                part.code,
                (_hash_of_array if part.code == EXT_ARRAY else hash_of_large)(memoryview(part.data)),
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
