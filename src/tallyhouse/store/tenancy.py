"""What a node remembers, on its own disk, of the store that it last found in reach.

A folder's marks cannot tell a bare mount point from a new store, and this can.
"""

import msgspec

from tallyhouse.config.files import write_file
from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import Unavailable


class Tenancy(msgspec.Struct, frozen=True):
    name: str  # the cluster's for it
    place: str  # this node's


def remembered(config: NodeConfig) -> Tenancy | None:
    try:
        return msgspec.json.decode(config.store_tenancy.read_bytes(), type=Tenancy)
    except (OSError, msgspec.DecodeError):
        return None


def remember(config: NodeConfig, tenancy: Tenancy) -> None:
    write_file(config.store_tenancy, msgspec.json.encode(tenancy).decode())


def check_followed(config: NodeConfig, last: Tenancy | None, wanted: Tenancy) -> None:
    """A node that has its own name for the store does not follow a move by itself."""
    if config.settings.store and last and last.place == wanted.place and last.name not in ("", wanted.name):
        raise Unavailable(
            f"the store has moved to {wanted.name}, but `store` in node {config.name}'s node.toml still "
            f"names {wanted.place}; change it, and restart the node"
        )
