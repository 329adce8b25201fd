"""Writes the folders and profiles of a new cluster, and the folder of a node added later."""

import os
import secrets
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from tallyhouse.config import tokens
from tallyhouse.config.addresses import check_host, check_layout, uses_tls
from tallyhouse.config.certs import Pair, alike, make_ca, make_node_cert
from tallyhouse.config.files import read_text, write_file, write_toml
from tallyhouse.config.node import (
    MAX_GATEWAYS,
    MAX_SHARDS,
    SECRET_BYTES,
    SECRET_FILE,
    SETTINGS_FILE,
    NodeConfig,
    NodeSettings,
    read_secret,
)
from tallyhouse.config.private import ignore_folder, ignore_names
from tallyhouse.config.profile import PROFILES, Profile, load_profile, write_profile
from tallyhouse.config.store import make_folder, store_for
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.model.view import View, endpoint
from tallyhouse.model.zones import Zones, choose, surplus

CA_CERT, CA_KEY = "ca.pem", "ca.key"
SHARED_NAMES = "names.txt"  # host names that every node's certificate has, such as a load balancer's
FORMER_CLUSTERS = "former-clusters.txt"  # the ids of those whose credentials it has kept


def cluster_files(nodes: Iterable[str]) -> list[str]:
    """The names of all that `init_cluster` writes into its folder."""
    return [SECRET_FILE, CA_CERT, CA_KEY, *nodes, *(f"{name}.toml" for name in PROFILES)]


def init_cluster(
    dir: str | os.PathLike[str],
    nodes: Mapping[str, str],
    *,
    tls: bool | None = None,
    shards: int | None = None,
    gateways: int | None = None,
    gateway_only: Collection[str] = (),
    replicas: int | None = None,
    may_grow: bool = False,
    zones: Zones | None = None,
    store: str = "",
    heir_of: Path | None = None,
) -> None:
    """`nodes` maps names to HOST:PORT. Everything is checked before anything is written.

    A given number of `shards` stays as it is when nodes are added, unless it `may_grow`.
    `heir_of` is the folder that this wrote for an earlier cluster, whose secret, CA and tokens are kept.
    """
    root, elder = Path(dir), heir_of and load_profile(heir_of / "admin.toml")
    tls = (elder.tls() is not None or None) if elder and tls is None else tls
    check_layout(nodes)
    groups = found_groups([name for name in nodes if name not in gateway_only], shards, replicas, zones)
    settings = NodeSettings(
        name=groups[0][0],
        cluster=secrets.token_hex(8),
        gateways=_gateways(gateways),
        tls=uses_tls(tls, nodes.values()) or tls,
        first_store=store,
        gateway_only=list(gateway_only),
        fixed_shards=shards is not None and not may_grow,
        groups=groups,
        nodes=dict(nodes),
        zones=dict(zones or {}),
        former_clusters=[*_former_clusters(heir_of), elder.cluster] if heir_of and elder else [],
    )
    if heir_of and elder:
        secret, files = read_secret(heir_of), _heirlooms(heir_of, settings)
        pairs = {name: _credentials(heir_of, elder, replace(settings, name=name)) for name in nodes}
    else:
        secret, ca = secrets.token_bytes(SECRET_BYTES), make_ca(settings.cluster)
        files = {CA_CERT: ca.cert, CA_KEY: ca.key}
        pairs = {name: (_signed(root, replace(settings, name=name), ca), ca.cert) for name in nodes}
    with _creating(root, cluster_files(nodes)):
        make_folder(store_for(root / settings.name, store))
        write_file(root / SECRET_FILE, f"{secret.hex()}\n")
        for name, text in files.items():
            write_file(root / name, text)
        for name, (pair, trusted) in pairs.items():
            config = _write_node(root, replace(settings, name=name), secret, pair, trusted)
            for group, members in enumerate(groups):
                if name in members:
                    config.allow_founding(group, members)
        shared = Profile(
            cluster=settings.cluster, token="", force_tls=settings.tls, ca=trusted, nodes=dict(nodes)
        )
        for name, role in PROFILES.items():
            token = tokens.issue(secret, settings.cluster, role, name)
            write_profile(root / f"{name}.toml", replace(shared, token=token))


def _heirlooms(old: Path, settings: NodeSettings) -> dict[str, str]:
    files = {name: read_text(old / name) for name in (CA_CERT, CA_KEY, SHARED_NAMES) if (old / name).exists()}
    return files | {FORMER_CLUSTERS: "".join(f"{each}\n" for each in settings.former_clusters)}


def _former_clusters(root: Path) -> list[str]:
    return read_text(root / FORMER_CLUSTERS).split() if (root / FORMER_CLUSTERS).exists() else []


def init_node(
    dir: str | os.PathLike[str],
    view: View,
    name: str,
    address: str,
    *,
    gateways: int | None = None,
    gateway_only: bool = False,
    zone: str = "",
) -> Path:
    """The folder of a node that joins the cluster made in `dir`. It founds nothing."""
    root = Path(dir)
    admin = load_profile(root / "admin.toml")
    nodes = {other: admin.nodes.get(other, info.address) for other, info in view.nodes.items()}
    nodes[name] = address
    check_layout(nodes)
    if uses_tls(admin.force_tls, nodes.values()) and admin.tls() is None:
        raise Invalid(f"{address} is not loopback, and this cluster has no TLS; set `tls` on every node")
    bare = [other for other, info in view.nodes.items() if not info.replicas and other != name]
    settings = NodeSettings(
        name=name,
        cluster=admin.cluster,
        joined=view.version + 1,
        gateways=_gateways(gateways),
        tls=admin.force_tls,
        gateway_only=[*bare, name] if gateway_only else bare,
        groups=[  # a replica of an added shard must wait for the view, which has its `born`
            [other for other in members if other != name or group not in view.born]
            for group, members in enumerate(view.groups)
        ],
        nodes=nodes,
        zones=view.zones | ({name: zone} if zone else {}),
        former_clusters=_former_clusters(root),
    )
    secret, (pair, trusted) = read_secret(root), _credentials(root, admin, settings)
    with _creating(root, [name]):
        return _write_node(root, settings, secret, pair, trusted).folder


def _credentials(root: Path, admin: Profile, settings: NodeSettings) -> tuple[Pair, str]:
    """A new node's certificate and key, and the CAs that it is to trust."""
    cert, key = (root / f"{settings.name}.{kind}" for kind in ("pem", "key"))
    own_ca = read_text(root / CA_CERT) if (root / CA_CERT).exists() else ""
    trusted = admin.ca or own_ca
    if cert.name != CA_CERT and cert.exists():
        return Pair(read_text(cert), read_text(key)), trusted
    if any(alike(trusted, own_ca)):
        return _signed(root, settings, Pair(own_ca, read_text(root / CA_KEY))), trusted
    raise Conflict(
        f"the cluster's CA is not the one in {root / CA_CERT}; put that CA there with its {CA_KEY}, "
        f"or put a certificate that it has issued for the node in {cert}, and its key in {key}"
    )


def _signed(root: Path, settings: NodeSettings, ca: Pair) -> Pair:
    host = endpoint(settings.nodes[settings.name], 0)[0]
    return make_node_cert(ca, settings.name, host, *shared_names(root))


def shared_names(root: Path) -> list[str]:
    names = read_text(root / SHARED_NAMES).split() if (root / SHARED_NAMES).exists() else []
    for name in names:
        check_host(f"a name in {root / SHARED_NAMES}", name)
    return names


def found_groups(
    names: list[str], shards: int | None, replicas: int | None = None, zones: Zones | None = None
) -> list[list[str]]:
    """The catalog, then the shards, each starting one node further on so that the load is even.

    If a zone would then have a majority, each shard takes the emptiest nodes that the zones allow.
    """
    if len(names) in (0, 2):
        raise Invalid(f"a cluster needs 3 or more nodes that hold replicas, or 1 for tests; got {len(names)}")
    if shards is None:
        shards = min(len(names), MAX_SHARDS)
    if not 1 <= shards <= MAX_SHARDS:
        raise Invalid(f"shards is {shards}; it must be from 1 to {MAX_SHARDS}")
    if replicas is not None and (replicas not in (3, 5) or replicas > len(names)):
        raise Invalid(f"replicas is {replicas}; it must be 3 or 5, and {len(names)} nodes hold replicas")
    zones = zones or {}
    size = replicas or _default_replicas(names, zones)
    turns = [names[first % len(names) :] + names[: first % len(names)] for first in range(shards)]
    groups = [turn[:size] for turn in turns]
    if any(surplus(group, zones) for group in groups):
        held: Counter[str] = Counter()
        for shard, turn in enumerate(turns):
            groups[shard] = choose(sorted(turn, key=held.__getitem__), size, zones)
            held.update(groups[shard])
    return [list(groups[0]), *groups]


def _default_replicas(names: list[str], zones: Zones) -> int:
    """Five, unless only three can outlive a zone."""
    if len(names) < 5:
        return min(3, len(names))
    is_safe = {size: not surplus(choose(names, size, zones), zones) for size in (3, 5)}
    return 3 if is_safe[3] and not is_safe[5] else 5


def _gateways(count: int | None) -> int | None:
    if count is not None and not 1 <= count <= MAX_GATEWAYS:
        raise Invalid(f"gateways is {count}; it must be from 1 to {MAX_GATEWAYS}")
    return count


@contextmanager
def _creating(root: Path, names: list[str]) -> Iterator[None]:
    for name in names:
        if os.path.lexists(root / name):
            raise Conflict(f"{root / name} already exists, and is never overwritten; choose another folder")
    try:
        if root.exists():
            ignore_names(root, names)
        else:
            root.mkdir(parents=True)
            ignore_folder(root)
        yield
    except OSError as error:
        raise Invalid(f"cannot write under {root}: {error.strerror}") from None


def _write_node(root: Path, settings: NodeSettings, secret: bytes, pair: Pair, trusted: str) -> NodeConfig:
    folder = root / settings.name
    folder.mkdir(mode=0o700)
    ignore_folder(folder)
    write_file(folder / SECRET_FILE, f"{secret.hex()}\n")
    write_file(folder / settings.tls_ca, trusted)
    write_file(folder / settings.tls_cert, pair.cert)
    write_file(folder / settings.tls_key, pair.key)
    config = NodeConfig(folder, settings, secret)
    config.data.mkdir(mode=0o700)
    config.require_checksum()
    write_toml(folder / SETTINGS_FILE, settings)
    return config
