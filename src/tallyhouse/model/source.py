"""What a following job's round is given of its source's round, and how its question comes to include that."""

from functools import lru_cache
from typing import NamedTuple

from msgspec.msgpack import Decoder, encode

from tallyhouse.aggregates import Aggregate
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SealRecord, Withheld

INPUT_HASH_BYTES = 12  # of the input's own hash. The source's round takes the rest.

_CAUSES: dict[Withheld, str] = {
    "short": "was short. Ask the source again, and this job gets another round",
    "cancelled": "was cancelled as it ran. Ask the source again, and this job gets another round",
    "withdrawn": "was withdrawn before it started. Submit it to the source again",
    "expired": "had expired before this job was created",
    "no_input": "had sealed before this job was created, and kept no input. Submit the input to this job",
    "too_large": "has a result that is too large for a task. Have the source's workers return blobs",
}


class Wrapped(NamedTuple):
    """The cluster queues, stores and deals this as a follower's input. Only a gateway parts it."""

    input: bytes
    source: bytes  # see `describe`


_wrapped = Decoder(Wrapped)
_source = Decoder(tuple[bytes, bytes])
_definition = Decoder(tuple[str, Aggregate, int])
_seal = Decoder(SealRecord)


def wrap(data: bytes, seal: bytes, definition: bytes) -> bytes:
    """`seal` is encoded, and `definition` is from `describe`."""
    return encode(Wrapped(data, encode((seal, definition))))


def unwrap(data: bytes) -> Wrapped:
    return _wrapped.decode(data)


def own_input(spec: JobSpec, data: bytes) -> bytes:
    """As it was submitted, to the job or to the head of its chain."""
    return data if spec.source is None else unwrap(data).input


def describe(spec: JobSpec) -> bytes:
    """As much of a source's definition as it takes to read and explain its seals."""
    return encode((spec.handler, spec.aggregate, spec.attempts))


def read_source(source: bytes) -> tuple[SealRecord, JobSpec]:
    seal, definition = _source.decode(source)
    return _seal.decode(seal), _spec_of(definition)


@lru_cache(64)
def _spec_of(definition: bytes) -> JobSpec:
    handler, aggregate, attempts = _definition.decode(definition)
    return JobSpec(handler=handler, aggregate=aggregate, attempts=attempts, fanout=1, deadline=1.0)


def hash_with_source(input_hash: bytes, source_round: int) -> bytes:
    """A follower's input hash. A round has one seal, so its number stands for that."""
    return input_hash[:INPUT_HASH_BYTES].ljust(INPUT_HASH_BYTES, b"\0") + source_round.to_bytes(4)


def source_round_of(input_hash: bytes) -> int:
    return int.from_bytes(input_hash[INPUT_HASH_BYTES:])


def why_withheld(source_round: int, withheld: Withheld) -> str:
    return f"round {source_round} of its source {_CAUSES[withheld]}"
