"""Hashes that say whether two inputs, or two rounds' questions, are the same."""

import hashlib

from msgspec.msgpack import encode

from tallyhouse import values

HASH_BYTES = 16


def short_hash(*parts: object) -> bytes:
    return hashlib.sha256(encode(parts)).digest()[:HASH_BYTES]


def hash_of_input(data: bytes) -> bytes:
    """Two orders of a dict's keys are the same input. It can take 200 ms, so an input's sender does it."""
    return short_hash(values.canonical(data))


def question_of(input_hash: bytes, key: str | None, version: str | None) -> bytes:
    return short_hash(input_hash, key, version)


def question_in_format_1(data: bytes, key: str | None, version: str | None) -> bytes:
    """Of an input with sorted keys, and the job's `version` setting."""
    return short_hash(data, key, version)
