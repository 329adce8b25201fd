"""Says whether two inputs, or two rounds' questions, are the same."""

import hashlib
import math
from collections.abc import Collection

from msgspec.msgpack import encode
from xxhash import xxh32_digest

from tallyhouse import limits, values
from tallyhouse.blobs import EXT_BLOB
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, describe_version, encode_input
from tallyhouse.model.large_inputs import hash_of_large
from tallyhouse.model.seal import SealRecord
from tallyhouse.model.source import hash_with_source

HASH_BYTES = 16
ORDER_BYTES = 4  # that follow in the hash of a key's input, if it may have a dict. No seal has them.
# The first bytes of MessagePack's maps, arrays and extensions.
_NESTING = frozenset([*range(0x80, 0xA0), *range(0xC7, 0xCA), *range(0xD4, 0xD9), *range(0xDC, 0xE0)])
INPUT_SUMMARY = b"i"  # of a stored input, before the hash that it would have if it were not


def short_hash(*parts: object) -> bytes:
    return hashlib.sha256(encode(parts)).digest()[:HASH_BYTES]


def hash_of_input(data: bytes) -> bytes:
    """Two orders of a dict's keys are the same input. It can take 200 ms, so an input's sender does it."""
    if (stub := values.stored_value(data)) and stub.summary and stub.summary.startswith(INPUT_SUMMARY):
        return stub.summary.removeprefix(INPUT_SUMMARY)
    return short_hash(values.canonical(data))


def hashes_of_input(data: bytes) -> tuple[bytes, bytes]:
    """Its hash with all NaNs alike, and any other that a key of an earlier release may hold.

    That is the raw one, or if its NaNs are plain already, the one with the sign that arithmetic gives them.
    """
    if len(data) > limits.INPUT_BYTES:  # which no earlier release took
        return hash_of_large(data)[:HASH_BYTES], b""
    plain = values.with_nans_as(math.nan, data)
    if plain is data:
        return hash_of_input(data), b""
    raw = values.with_nans_as(-math.nan, data) if plain == data else data
    return hash_of_input(plain), b"" if plain == raw else hash_of_input(raw)


def hashes_in_order(data: bytes) -> tuple[bytes, bytes]:
    """As `hashes_of_input`, but the first also tells the order of each dict's keys, which a handler sees."""
    input_hash, raw_hash = hashes_of_input(data)
    if data[0] not in _NESTING:
        return input_hash, raw_hash
    if len(data) > limits.INPUT_BYTES:
        return input_hash + hash_of_large(data, order=None)[:ORDER_BYTES], raw_hash
    form = values.with_nans_as(math.nan, data) if raw_hash else data
    form = values.canonical(form, order=None) if EXT_BLOB in form else form  # for blobs' names
    return input_hash + xxh32_digest(form), raw_hash


def are_alike(input_hash: bytes, other: bytes) -> bool:
    """Whether a handler could not tell the inputs apart. A hash from before format 10 is of any order."""
    return input_hash == other or (len(input_hash) != len(other) and have_same_content(input_hash, other))


def have_same_content(input_hash: bytes, other: bytes) -> bool:
    return input_hash[:HASH_BYTES] == other[:HASH_BYTES]


def key_of(input: object) -> str:
    """A key from an input's content: the one that `tallyhouse submit` gives a record without `--key`."""
    return key_of_encoded(encode_input(input))


def key_of_encoded(data: bytes) -> str:
    """Stored keys are these, so it must not change."""
    return hashlib.sha256(values.canonical(data)).hexdigest()[:16]


def question_of(input_hash: bytes, key: str | None, version: str | None) -> bytes:
    return short_hash(input_hash[:HASH_BYTES], key, version)


def questions_of(rounds: list[tuple[bytes, str | None, str | None]]) -> list[bytes]:
    parts = (encode((input_hash[:HASH_BYTES], key, version)) for input_hash, key, version in rounds)
    return [hashlib.sha256(data).digest()[:HASH_BYTES] for data in parts]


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
    if not seal.source and seal.question == question_of(hashes[0], key, seal.version):  # as nearly all are
        return seal.key == key
    if seal.source and seal.source.withheld:  # it was never given the input
        return seal.key == key
    if seal.source:
        hashes = tuple(hash_with_source(each, seal.source.round) for each in hashes)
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
        f"round {seal.round} of {seal.job!r} was lost in a forced recovery or a restore, and its number "
        "went to another input; submit it again"
    )


def other_judges(seal: SealRecord) -> str:
    return (
        f"round {seal.round} of {seal.job!r} ran under {describe_version(seal.version)} and needs "
        f"{list(seal.needs or ())}, which this driver did not ask for"
    )


def question_in_format_1(data: bytes, key: str | None, version: str | None) -> bytes:
    """Of an input with sorted keys, and the job's `version` setting."""
    return short_hash(data, key, version)
