"""The cluster's shape as the catalog knows it, and where each service listens."""

from collections.abc import Container, Mapping

from msgspec import Struct

from tallyhouse.formats.numbers import UNKNOWN_FORMATS, Formats

CATALOG = 0  # the catalog's group number; shards count from 1
GROUPS = 1024  # as many as a ticket can name
BALANCER_TRIES = 8  # to get a second link to another node. A balancer may choose by the caller's address.

# Offsets from a node's port.
FRONT_PORT = 0
HTTP_PORT = 1
WORKER_PORT = 2
STORE_PORT = 3
REPLICA_PORT = 10  # for all of its groups
PORTS = REPLICA_PORT + 1
WATCHER = GROUPS  # what a caller of that port names in place of a group, to reach the node's watcher


class NodeInfo(Struct, frozen=True):
    address: str  # HOST:PORT
    replicas: bool = True  # False for a node that holds gateways only
    leaving: bool = False  # being removed: its workers and replicas move away
    joined: int = 0  # as in its node.toml, and higher than that of any earlier node of its name
    zone: str = ""  # the nodes of one zone may all be lost at once


class View(Struct, frozen=True):
    version: int  # its high bits are the catalog's epoch, as in a term, so no abandoned view is newer
    nodes: dict[str, NodeInfo]
    groups: list[list[str]]  # by group number: the nodes that should hold its replicas
    revoked: list[str] = []  # token ids
    retiring: dict[int, list[str]] = {}  # by group: nodes whose replica runs until the group has let it go
    founding: list[int] = []  # new shards: their nodes may start them from nothing, and they have no jobs yet
    shards: int | None = None  # as many as were asked for; None for one for each node that holds replicas
    slowness: dict[str, float] = {}  # how many times slower than usual a node is, if that is notable
    joining: dict[int, list[str]] = {}  # by group: the nodes that are taking the retiring ones' places
    born: dict[int, int] = {}  # by added shard: the version that laid it out. A number can be used again.
    former: dict[str, list[str]] = {}  # by name: the addresses of nodes that have left
    formats: Formats = UNKNOWN_FORMATS  # in force. A view has them from its first change on.
    # None for never, the default, since each move copies history: see journal/replacing-dead-nodes.md.
    replace_after: float | None = None  # seconds for which a node may be dead before its replicas move
    # None for no limit, the default, since only the operator knows the teams: see journal/bounded-disks.md.
    team_max_bytes: int | None = None  # of history, for each team
    full_teams: list[str] = []  # that have as much, and so may open no round
    store: str = ""  # for large values: see config/store.py

    @property
    def replaced(self) -> dict[str, list[str]]:
        """`former`, for the names that are in use again."""
        return {name: addresses for name, addresses in self.former.items() if name in self.nodes}

    @property
    def zones(self) -> dict[str, str]:
        """By node, for those that have one."""
        return {name: info.zone for name, info in self.nodes.items() if info.zone}

    def holders(self, group: int) -> list[str]:
        """The nodes that run a replica of this group."""
        return [*self.groups[group], *self.retiring.get(group, ())]


def still_listed(listed: Mapping[str, str], former: Mapping[str, list[str]]) -> dict[str, str]:
    """A profile's nodes, without those whose addresses were an earlier node's of the same name."""
    return {name: address for name, address in listed.items() if address not in former.get(name, ())}


def balancer_of(listed: Mapping[str, str], nodes: Container[str]) -> str | None:
    """A profile whose one entry is not a node's names a load balancer, which is then the only way in."""
    (name, address), *others = listed.items()
    return None if others or name in nodes else address


def endpoint(address: str, offset: int) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port) + offset
