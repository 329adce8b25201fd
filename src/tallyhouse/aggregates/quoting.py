"""How a seal's errors quote a refused value.

The leader can find a credential by its shape, but only the worker knows the others. The worker must not
change a value, since it cannot tell whether it will be refused. So it marks such a value as private, by
writing the value's length in MessagePack's 32-bit form. That decodes to the same value, and passes through
every relay and gateway. Of a private value, only numbers are quoted.
"""

from collections.abc import Callable

import numpy as np

from tallyhouse.aggregates.credentials import LEADER_CONTEXT_CHARS, without_credentials
from tallyhouse.aggregates.encoded import scalar
from tallyhouse.values import SHOWN_CHARS, decode, shown

QUOTED_BYTES = 2048  # a larger value is costly to decode, unless it is a string
QUOTED_ITEMS = 64  # of an array, which is more than can be shown. NumPy is slow to print each.
SEARCHED_BYTES = 0xFFFF  # a larger value is private with no mark, so that workers need not search it

Quote = Callable[[bytes], str]

_BYTES, _EXTENSION, _STRING, _LIST, _DICT = _LONG_HEADS = 0xC6, 0xC9, 0xDB, 0xDD, 0xDF
# By a first byte that holds the length: the first byte of the 32-bit form, and the length.
_TINY_HEADS = (
    {0x80 + length: (_DICT, length) for length in range(16)}
    | {0x90 + length: (_LIST, length) for length in range(16)}
    | {0xA0 + length: (_STRING, length) for length in range(32)}
    | {0xD4 + power: (_EXTENSION, 1 << power) for power in range(5)}
)
# By a first byte that the length follows: the first byte of the 32-bit form, and the length's size.
_SHORT_HEADS = {
    0xC4: (_BYTES, 1), 0xC5: (_BYTES, 2), 0xC7: (_EXTENSION, 1), 0xC8: (_EXTENSION, 2),
    0xD9: (_STRING, 1), 0xDA: (_STRING, 2), 0xDC: (_LIST, 2), 0xDE: (_DICT, 2),
}  # fmt: skip


def marked_private(blob: bytes) -> bytes:
    """The same value, in the form that is never quoted."""
    if blob[0] in _TINY_HEADS:
        head, length = _TINY_HEADS[blob[0]]
        return bytes([head]) + length.to_bytes(4) + blob[1:]
    if blob[0] in _SHORT_HEADS:
        head, size = _SHORT_HEADS[blob[0]]
        return bytes([head]) + bytes(4 - size) + blob[1:]
    return blob


def quote_for(blob: bytes) -> Quote:
    """What shows this valid value, or any member of it."""
    if len(blob) > SEARCHED_BYTES:
        return lambda part: _number(part) or _size(part)
    if blob[0] in _LONG_HEADS:
        return lambda part: _number(part) or f"{_size(part)} that may hold a credential"
    return _quoted


def _quoted(blob: bytes) -> str:
    if len(blob) > QUOTED_BYTES and not isinstance(scalar(blob), str):
        return _size(blob)
    value = decode(blob)
    with np.printoptions(threshold=QUOTED_ITEMS):
        whole = repr(value[:LEADER_CONTEXT_CHARS] if isinstance(value, str) else value)
    text = " ".join(map(str.strip, without_credentials(whole, end=SHOWN_CHARS).splitlines()))
    return text if len(whole) <= SHOWN_CHARS else f"{text}..."


def _number(blob: bytes) -> str | None:
    value = scalar(blob)
    return shown(value) if isinstance(value, int | float) else None


def _size(blob: bytes) -> str:
    return f"a value of {len(blob):,} bytes"
