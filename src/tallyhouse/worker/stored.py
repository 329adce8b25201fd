"""A task's way to the store, from the worker's process or from an isolated one.

A large result or state is written to the spool where the handler runs, so it is fixed at that moment and
passes through no pipe. The worker uploads it from there: see carrier.py.
"""

from functools import lru_cache

import msgspec
from msgspec import Struct

from tallyhouse import limits, values
from tallyhouse.config.profile import Profile
from tallyhouse.errors import Invalid
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.transfers.cache import VARIABLE, machine_cache
from tallyhouse.transfers.http import Chunks
from tallyhouse.transfers.spilling import is_model, spill_result, spill_state
from tallyhouse.transfers.store import Nodes, Store
from tallyhouse.wire.objects import Access

PATIENCE_S = 2.0  # enough for an election. A task then waits without its slot.


class Credentials(Struct, array_like=True):
    profile: Profile
    addresses: dict[str, str]
    identity: bytes


def blobs_of(credentials: bytes, ticket: bytes) -> Blobs:
    nodes, identity = _nodes_of(credentials)
    store = Store(nodes, Access(ticket=ticket, identity=identity), PATIENCE_S)
    return Blobs(store, int.from_bytes(ticket[:4], "little"), caches=True)


@lru_cache(maxsize=256)
def _nodes_of(credentials: bytes) -> tuple[Nodes, bytes]:
    if not credentials:
        raise Invalid("this task has no worker, and so no way to the store")
    given = msgspec.msgpack.decode(credentials, type=Credentials)
    return Nodes.of(given.profile, lambda: given.addresses), given.identity


def spool(chunks: Chunks) -> bytes:
    try:
        return machine_cache().spool(chunks).pack()
    except OSError as error:
        raise Invalid(f"a large value could not be copied to this worker's {VARIABLE}: {error}") from None


def encode_result(value: object) -> bytes:
    lowered = values.lower(value)
    pieces = values.pieces_of(lowered)
    size = values.size_of(pieces)
    if size <= limits.VALUE_BYTES and not is_model(lowered):
        return b"".join(pieces)
    limits.check_size("the result", size, limits.OBJECT_BYTES)
    return spill_result(lowered, spool)


def encode_state(state: object, has_store: bool) -> bytes:
    try:
        lowered = values.lower(state)
        pieces = values.pieces_of(lowered)
    except (TypeError, MemoryError) as error:
        raise Invalid(f"the state cannot be saved: {error}") from None
    if (size := values.size_of(pieces)) <= limits.STATE_BYTES:
        return b"".join(pieces)
    limits.check_size("the encoded state", size, limits.OBJECT_BYTES)
    if not has_store:
        raise limits.needs_store("the encoded state", size, limits.STATE_BYTES)
    data = spill_state(lowered, pieces, spool)
    limits.check_size("the list of the state's blobs", len(data), limits.STATE_BYTES)
    return data
