"""A task's way to the store, from the worker's process or from an isolated one.

A large result or state is written to the spool where the handler runs, so it is fixed at that moment and
passes through no pipe. The worker uploads it from there: see carrier.py.
"""

from functools import lru_cache
from typing import Any, Protocol

import msgspec
from msgspec import Struct

from tallyhouse import limits, values
from tallyhouse.config.profile import Profile
from tallyhouse.errors import Forbidden, Invalid, Unauthorized, Unavailable
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.transfers.cache import VARIABLE, machine_cache
from tallyhouse.transfers.http import Chunks, Host
from tallyhouse.transfers.spilling import is_model, spill_result, spill_state
from tallyhouse.transfers.store import Nodes, Store
from tallyhouse.wire.objects import Access

PATIENCE_S = 2.0  # enough for an election. A task then waits without its slot.


class Credentials(Struct, array_like=True):
    profile: Profile
    addresses: dict[str, str]
    identity: bytes


class Holder(Protocol):
    credentials: bytes  # which change with the worker's token, and with the cluster's nodes


class _PresentNodes(Nodes):
    """Each call has the worker's present credentials. A token that is being replaced is an outage."""

    def __init__(self, holder: Holder) -> None:
        self._holder, self.cluster = holder, _nodes_of(holder.credentials)[0].cluster

    def call(self, path: str, call: Access, reply: Any, patience_s: float) -> tuple[Host, Any]:
        try:
            return _nodes_of(self._holder.credentials)[0].call(path, call, reply, patience_s)
        except Forbidden:
            raise
        except Unauthorized as error:
            raise Unavailable(str(error)) from None

    def demote(self, host: Host) -> None:
        _nodes_of(self._holder.credentials)[0].demote(host)


def blobs_of(holder: Holder, ticket: bytes) -> Blobs:
    identity = _nodes_of(holder.credentials)[1]
    store = Store(_PresentNodes(holder), Access(ticket=ticket, identity=identity), PATIENCE_S)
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
