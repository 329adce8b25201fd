"""The definition of each function in _encoded.c. Tests hold the C to these.

Decoding builds an object for every item, which takes up to a second for a value of 1 MiB. A shard's leader
cannot stop for that long, so it runs the C: see journal/costly-aggregates.md.
"""

from collections.abc import Callable, Mapping
from typing import TypeAlias

import msgspec
import numpy as np

from tallyhouse.values import canonical, decode, encode

# The keys that a dict must have. A key's own plan is None where its value is not to be taken apart.
Plan: TypeAlias = Mapping[str, "Plan | None"]

# A dict's members, None for a dict with other keys, or the bytes of any other value.
Picked: TypeAlias = "dict[str, Picked] | bytes | None"

_unpack_members = msgspec.msgpack.Decoder(dict[str, msgspec.Raw]).decode


def is_value(blob: bytes) -> bool:
    """Whether it decodes. The C also refuses a bad member that a repeated key would have replaced."""
    try:
        decode(blob)
    except ValueError:
        return False
    return True


def pick(blob: bytes, plan: Plan | None) -> Picked:
    """Takes a value apart as far as the plan goes. What is left keeps the bytes that were sent."""
    if plan is None or type(decode(blob)) is not dict:
        return blob
    members = _unpack_members(blob)
    if members.keys() != plan.keys():
        return None
    return {name: pick(bytes(member), plan[name]) for name, member in members.items()}


def floats(blob: bytes) -> bytes | None:
    """A list of numbers as float64s, or None for any other value. OverflowError if an int is too large."""
    value = decode(blob)
    if type(value) is not list or any(type(item) not in (int, float) for item in value):
        return None
    return np.array(value, np.float64).tobytes()


def normal_form(blob: bytes) -> bytes:
    """The one encoding that equal values share: the shortest, with float64 floats and sorted keys."""
    return canonical(encode(decode(blob)))


def as_json(blob: bytes, dumps: Callable[[float], bytes], slowly: Callable[[bytes], bytes], /) -> bytes:
    """What `slowly` gives, which must be the value's JSON. C calls that only for rare parts of it."""
    return slowly(blob)
