"""One node's folder: node.toml, its secret and certificates, and the last view it saved."""

import hashlib
import logging
import math
import os
import ssl
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from tallyhouse.config import memory, tls, tokens
from tallyhouse.config.addresses import check_address, check_node, uses_tls
from tallyhouse.config.cores import usable_cores
from tallyhouse.config.files import read_text, read_toml, write_file
from tallyhouse.config.store import check_store, store_for
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.formats.file_names import DAMAGED, DIFFERED, beside
from tallyhouse.formats.numbers import NEWEST
from tallyhouse.formats.older import as_of
from tallyhouse.model.view import GROUPS, NodeInfo, View, endpoint
from tallyhouse.model.zones import check_zone

SETTINGS_FILE = "node.toml"
SECRET_FILE = "cluster.secret"
SECRET_BYTES = 32
GATEWAYS = 4  # at most, unless node.toml says: see gateway/crowding.py
CORES_PER_GATEWAY = 2  # with fewer they would only compete, with each other and with the replicas
MAX_GATEWAYS = 64
MAX_SHARDS = GROUPS - 1

log = logging.getLogger(__name__)


class NodeSettings(Struct, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """node.toml. Paths in it are relative to its folder."""

    name: str
    cluster: Annotated[str, Meta(pattern="^[A-Za-z0-9_-]{1,64}$")]
    joined: Annotated[int, Meta(ge=0)] = 0  # tells it from earlier nodes of its name
    gateways: Annotated[int, Meta(ge=1, le=MAX_GATEWAYS)] | None = None
    listen: str | None = None
    marks: str | None = None
    tls: bool | None = None
    tls_ca: str = "ca.pem"
    tls_cert: str = "node.pem"
    tls_key: str = "node.key"
    store: str = ""  # it wins over the view's, since a folder may be mounted elsewhere on each node
    first_store: str = ""  # the cluster's, when it was founded
    gateway_only: list[str] = []
    fixed_shards: bool = False  # their number was asked for, so new nodes do not raise it
    groups: Annotated[list[list[str]], Meta(min_length=2, max_length=MAX_SHARDS + 1)]
    nodes: dict[str, str]
    zones: dict[str, str] = {}  # by node
    former_clusters: list[str] = []  # that it was restored from with their secret. It takes their tokens.

    def __post_init__(self) -> None:
        for name, address in self.nodes.items():
            check_node(name, address)
        for name, zone in self.zones.items():
            check_zone(name, zone)
        if self.listen is not None:
            check_address("listen", self.listen)
        for store in filter(None, (self.store, self.first_store)):
            check_store(store)
        members = [name for group in self.groups for name in group]
        named = {"name": [self.name], "gateway_only": self.gateway_only, "groups": members}
        for key, names in (*named.items(), ("zones", list(self.zones))):
            if unknown := set(names) - self.nodes.keys():
                raise Invalid(f"{key} has {min(unknown)!r}, which is not under [nodes]")


class _SavedView(View, frozen=True, forbid_unknown_fields=True):
    checksum: str | None = None  # earlier releases wrote none


class NodeConfig:
    def __init__(self, folder: Path, settings: NodeSettings, secret: bytes) -> None:
        self.folder, self.settings, self.secret = folder, settings, secret
        self.name, self.cluster = settings.name, settings.cluster
        self.data = folder / "data"
        self.marks = folder / (settings.marks or f"/dev/shm/tallyhouse-{self.cluster}-{self.name}")
        self.node_token = tokens.issue(secret, self.cluster, "node", f"node-{self.name}")
        self.accepted: set[Token] = set()  # the clients' and workers' tokens that this process has let in
        self.used: set[str] = set()  # their ids, until the catalog has been told: see cluster/token_use.py
        self._claim = self.data / f"cluster-{self.cluster}"
        self._listen = settings.listen or settings.nodes[self.name]
        self._view_damage = ""  # as last logged
        self._server = self._client = None
        if uses_tls(settings.tls, [self._listen, *settings.nodes.values()]):
            self._server = tls.renewable_server(folder / settings.tls_cert, folder / settings.tls_key)
            self._client = tls.renewable_client(folder / settings.tls_ca)
        self.gateways = settings.gateways or self._default_gateways()

    def listen(self, offset: int) -> tuple[str, int]:
        return endpoint(self._listen, offset)

    def listen_on(self, host: str) -> None:
        """Bind this in place of the name in the settings."""
        self._listen = f"[{host}]:{self.listen(0)[1]}"

    def address_of(self, node: str, view: View) -> str:
        """node.toml wins, because a cluster whose nodes have all moved cannot agree on a new view.

        But it may still list an earlier node of that name.
        """
        listed = self.settings.nodes.get(node)
        return listed if listed and listed not in view.former.get(node, ()) else view.nodes[node].address

    def addresses_of(self, node: str, view: View) -> list[str]:
        """To try in turn. If the node joined after node.toml was written, its line may be old or new."""
        first, info = self.address_of(node, view), view.nodes.get(node)
        if info is None or info.joined <= self.settings.joined:
            return [first]
        return list(dict.fromkeys([first, info.address, self.settings.nodes.get(node, first)]))

    def view(self) -> View:
        """The last view saved, or else the one that this folder was made with."""
        try:
            return self._read_view()
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError, ValueError) as error:
            if str(error) != self._view_damage:
                log.warning("the saved view is damaged, and will be fetched from the catalog: %s", error)
            self._view_damage = str(error)
        settings = self.settings
        nodes = {
            name: NodeInfo(address, name not in settings.gateway_only, zone=settings.zones.get(name, ""))
            for name, address in settings.nodes.items()
        }
        shards = len(settings.groups) - 1 if settings.fixed_shards else None
        return View(0, nodes, settings.groups, shards=shards, store=settings.first_store)

    def save_view(self, view: View) -> None:
        fields = msgspec.json.encode(as_of(view, view.formats.shard or NEWEST))[:-1]
        write_file(self.data / "view.json", self._with_checksum(fields))

    def require_checksum(self) -> None:
        """From now on, a view with none was put here from somewhere else."""
        write_file(self._claim, "")
        self.logged_revocations.unlink(missing_ok=True)

    def save_on_trial(self, view: View) -> None:
        self._claim.unlink(missing_ok=True)
        self.save_view(view)

    @property
    def requires_checksum(self) -> bool:
        """Until it does, the saved view is on trial: see node/old_view.py."""
        return self._claim.exists()

    @property
    def logged_revocations(self) -> Path:
        return self.data / "revoked.json"

    def _read_view(self) -> View:
        data = (self.data / "view.json").read_bytes()
        *fields, checksum = msgspec.structs.astuple(msgspec.json.decode(data, type=_SavedView))
        if checksum is None and self.requires_checksum:
            raise ValueError("it has no checksum, so it may be another cluster's")
        if checksum is not None and data != self._with_checksum(data.rpartition(b',"checksum":')[0]):
            raise ValueError("it fails its checksum")
        return View(*fields)

    def _with_checksum(self, fields: bytes) -> bytes:
        """Ends a JSON object. Another cluster's file fails the checksum too."""
        checksum = hashlib.sha256(self.cluster.encode() + fields).hexdigest()[:16]
        return b'%s,"checksum":"%s"}' % (fields, checksum.encode())

    def store(self, view: View) -> str:
        """A URL, a folder's whole path, or "" for none."""
        return store_for(self.folder, self.settings.store or view.store)

    @property
    def store_alarm(self) -> Path:
        """It says why the store is out of this node's reach, or is empty."""
        return self.data / "store-alarm"

    @property
    def store_tenancy(self) -> Path:
        return self.data / "store-tenancy.json"

    def read_store_alarm(self) -> str:
        try:
            return self.store_alarm.read_text()
        except OSError:
            return ""

    def log(self, group: int) -> Path:
        return self.data / f"group-{group}"

    def history(self, group: int) -> Path:
        return self.data / "history" / f"shard-{group}"

    def founding(self, group: int) -> Path:
        return self.data / f"found-{group}"

    def anchor(self, group: int) -> Path:
        return self.data / f"clock-{group}"

    def files(self, group: int) -> list[Path]:
        """All that a replica of this group may have stored."""
        history = self.history(group)
        damaged, set_aside = beside(history, DAMAGED), beside(history, DIFFERED)
        return [self.founding(group), self.log(group), history, *damaged, *set_aside, self.anchor(group)]

    def allow_founding(self, group: int, members: Sequence[str]) -> None:
        """Write the one-use file that lets this node's replica start that group from nothing."""
        write_file(self.founding(group), "".join(f"{name}\n" for name in members))

    def authorize(self, token: str, view: View, *roles: str, to_recover: bool = False) -> Token:
        """The token's claims, if it may act as one of the roles. With none named, any role will do."""
        claims = tokens.verify(
            self.secret, tokens.issuer(token, self.cluster, self.settings.former_clusters), token
        )
        if claims.role != "node" and self._is_on_trial(view):
            tokens.permit(claims, [*self._logged_revocations(claims, to_recover), *view.revoked], *roles)
            return claims
        tokens.permit(claims, view.revoked, *roles)
        if claims.role != "node":
            self.accepted.add(claims)
            self.used.add(claims.id)
        return claims

    def _is_on_trial(self, view: View) -> bool:
        """Another cluster's view would have the wrong revocations."""
        return not self.accepted and bool(view.version) and not self.requires_checksum

    def _logged_revocations(self, claims: Token, to_recover: bool) -> list[str]:
        """Only an admin's recovery may go by those, and only on an operator's word: see node/old_view.py."""
        if not (to_recover and claims.role == "admin" and self.logged_revocations.exists()):
            raise Unavailable(
                f"node {self.name} serves no client until the catalog's leader confirms the view that an "
                "earlier release saved; start the other nodes, or if most are lost, use `serve --trust-view` "
                "on a node of the catalog, and then `recover`"
            )
        return msgspec.json.decode(self.logged_revocations.read_bytes(), type=list[str])

    def server_tls(self) -> ssl.SSLContext | None:
        return self._server.current() if self._server else None

    def client_tls(self) -> ssl.SSLContext | None:
        return self._client.current() if self._client else None

    def certificates(self) -> tuple[str, str] | None:
        """The node's chain and the CAs that it trusts, in PEM, as they are in use. None without TLS."""
        return (self._server.pem(), self._client.pem()) if self._server and self._client else None

    def _default_gateways(self) -> int:
        return min(math.ceil(usable_cores() / self._nodes_on_host / CORES_PER_GATEWAY), GATEWAYS)

    def shard_budget(self, replicas: int) -> int:
        """Bytes of memory, for each of so many."""
        return memory.shard_budget(self._nodes_on_host, replicas)

    @cached_property
    def _nodes_on_host(self) -> int:
        """They share its cores and its memory."""
        hosts = {name: endpoint(address, 0)[0] for name, address in self.settings.nodes.items()}
        return list(hosts.values()).count(hosts[self.name])


def load_node(folder: str | os.PathLike[str]) -> NodeConfig:
    path = Path(folder).absolute()
    if not os.path.exists(path / SETTINGS_FILE):
        raise Invalid(f"{folder} has no {SETTINGS_FILE}; give a node's folder that `tallyhouse init` wrote")
    return NodeConfig(path, read_toml(path / SETTINGS_FILE, NodeSettings), read_secret(path))


def read_secret(folder: Path) -> bytes:
    text = read_text(folder / SECRET_FILE).strip()
    if len(text) != 2 * SECRET_BYTES or text.strip("0123456789abcdefABCDEF"):
        raise Invalid(f"{folder / SECRET_FILE} must hold {2 * SECRET_BYTES} hexadecimal digits")
    return bytes.fromhex(text)
