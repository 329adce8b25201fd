"""Says whether two inputs, or two rounds' questions, are the same."""

import hashlib
import math
from collections.abc import Collection

from msgspec.msgpack import encode

from tallyhouse import values
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, describe_version
from tallyhouse.model.seal import SealRecord

HASH_BYTES = 16


def short_hash(*parts: object) -> bytes:
    return hashlib.sha256(encode(parts)).digest()[:HASH_BYTES]


def hash_of_input(data: bytes) -> bytes:
    """Two orders of a dict's keys are the same input. It can take 200 ms, so an input's sender does it."""
    return short_hash(values.canonical(data))


def hashes_of_input(data: bytes) -> tuple[bytes, bytes]:
    """Its hash with all NaNs alike, and any other that a key of an earlier release may hold.

    That is the raw one, or if its NaNs are plain already, the one with the sign that arithmetic gives them.
    """
    plain = values.with_nans_as(math.nan, data)
    raw = values.with_nans_as(-math.nan, data) if plain == data else data
    return hash_of_input(plain), b"" if plain == raw else hash_of_input(raw)


def question_of(input_hash: bytes, key: str | None, version: str | None) -> bytes:
    return short_hash(input_hash, key, version)


def questions_of(rounds: list[tuple[bytes, str | None, str | None]]) -> list[bytes]:
    return [hashlib.sha256(data).digest()[:HASH_BYTES] for data in map(encode, rounds)]


def has_judges(seal: SealRecord, version: str | None, needs: Collection[str] | None) -> bool:
    """UNDECIDED and None stand for any. A seal that does not say is given the benefit of the doubt."""
    has_version = version == UNDECIDED or seal.graded_by in (version, UNDECIDED)
    return has_version and (needs is None or seal.needs is None or set(needs) == set(seal.needs))


def is_of_unknown_version(version: str | None, question: bytes, input_hash: bytes, key: str | None) -> bool:
    """A round that opened in format 1 says that it mixes versions, though its job never asked for that."""
    return version == ANY_VERSION and question != question_of(input_hash, key, version)


def is_seal_of(seal: SealRecord, key: str | None, *hashes: bytes) -> bool:
    """A forced recovery may give a round's number to another input, even under the same key.

    A seal from before format 4 may have a question of format 1, which cannot be checked from a hash.
    """
    is_old = key is not None and seal.aggregate_hash is None
    return seal.key == key and (
        is_old or any(_asks(seal.question, each, key, seal.version) for each in hashes)
    )


def checkable(question: bytes, input_hash: bytes, key: str | None, version: str | None) -> bytes:
    """For a round's seal. If it opened in format 1, it is one that `is_seal_of` knows."""
    return question if _asks(question, input_hash, key, version) else question_of(input_hash, key, UNDECIDED)


def _asks(question: bytes, input_hash: bytes, key: str | None, version: str | None) -> bool:
    return any(question == question_of(input_hash, key, each) for each in (version, UNDECIDED))


def lost_round(seal: SealRecord) -> str:
    return (
        f"round {seal.round} of {seal.job!r} was lost in a forced recovery, and its number went to another "
        "input; submit it again"
    )


def other_judges(seal: SealRecord) -> str:
    return (
        f"round {seal.round} of {seal.job!r} ran under {describe_version(seal.version)} and needs "
        f"{list(seal.needs or ())}, which this driver did not ask for"
    )


def question_in_format_1(data: bytes, key: str | None, version: str | None) -> bytes:
    """Of an input with sorted keys, and the job's `version` setting."""
    return short_hash(data, key, version)
