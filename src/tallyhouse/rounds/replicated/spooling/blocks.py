"""A spool's inputs, as history holds them."""

from msgspec import Raw, Struct
from msgspec.msgpack import Decoder
from msgspec.structs import replace

from tallyhouse.rounds.replicated.parts.spool import Terms
from tallyhouse.rounds.replicated.state import Queued

BLOCK_INPUTS = 64  # few, since the lookup of a spooled key reads a whole block
BLOCK_BYTES = 64 << 10  # passed by at most one input


class Block(Struct, array_like=True):
    first: int
    inputs: list[Queued]  # as they were submitted


block_decoder = Decoder(Block)
_outline_decoder = Decoder(tuple[int, list[Raw]])


def rounds_in(body: bytes) -> range:
    """A block whose inputs have all left the spool is replaced by an empty record."""
    first, inputs = _outline_decoder.decode(body) if body else (0, [])
    return range(first, first + len(inputs))


def with_terms(queued: Queued, terms: Terms | None) -> Queued:
    """An input of a block, as it now stands."""
    return queued.withdrawn if terms is None else replace(queued, **terms._asdict())
