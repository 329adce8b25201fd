"""A profile: one file with all that a client or a worker needs to reach a cluster."""

import fcntl
import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct, field

from tallyhouse.config.addresses import check_node, relay_endpoint, relay_uses_tls, uses_tls
from tallyhouse.config.files import read_toml, write_toml
from tallyhouse.config.private import ignore_in_checkout
from tallyhouse.config.tls import client_context
from tallyhouse.errors import Invalid

PROFILES = {"admin": "admin", "client": "submitter", "worker": "worker"}  # file and token id: role
VARIABLE = "TALLYHOUSE_PROFILE"
RELAY_VARIABLE = "TALLYHOUSE_RELAY"
LOCK_FILE = ".editing"


class Profile(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    cluster: str
    token: str
    force_tls: bool | None = field(name="tls", default=None)
    ca: str | None = None  # PEM
    relay: str | None = None  # for workers: a Unix socket's path, or HOST:PORT
    relay_ca: str | None = None  # PEM, for a relay that needs TLS; `ca` if left out
    nodes: dict[str, str]  # name to HOST:PORT

    def __post_init__(self) -> None:
        if not self.nodes:
            raise Invalid("[nodes] must list at least one node")
        for name, address in self.nodes.items():
            check_node(name, address)
        if self.ca is not None:
            client_context(self.ca)
        if self.relay:
            relay_endpoint(self.relay)
        if self.relay_ca is not None:
            client_context(self.relay_ca)

    def __repr__(self) -> str:
        """Leaves out the token, which would otherwise end up in tracebacks and logs."""
        return f"Profile(cluster={self.cluster!r}, nodes={self.nodes!r})"

    def tls(self, alpn: str | None = None) -> ssl.SSLContext | None:
        return client_context(self.ca, alpn) if uses_tls(self.force_tls, self.nodes.values()) else None

    def choose_relay(self, given: str | os.PathLike[str] | None) -> str | None:
        """The relay given, else that of TALLYHOUSE_RELAY, else this profile's. An empty name means none."""
        if not isinstance(given, str | os.PathLike | None):
            raise Invalid(f"relay must be the path of a Unix socket, or HOST:PORT, not {given!r}")
        where = (os.environ.get(RELAY_VARIABLE) or self.relay) if given is None else os.fspath(given)
        if where:
            relay_endpoint(where)
        return where or None

    def may_dial(self, address: str) -> bool:
        """A profile may have no TLS because it names only this machine. A node can tell of any other."""
        return uses_tls(self.force_tls, self.nodes.values()) or not uses_tls(self.force_tls, [address])

    def relay_tls(self, where: str) -> ssl.SSLContext | None:
        return client_context(self.relay_ca or self.ca) if relay_uses_tls(where) else None


ProfileSource = Profile | str | os.PathLike[str] | None


def load_profile(source: ProfileSource = None) -> Profile:
    """The profile given, else the one that TALLYHOUSE_PROFILE names, else that of `tallyhouse up`."""
    if isinstance(source, Profile):
        return source
    if source is None:
        source = os.environ.get(VARIABLE) or None
    if source is None:
        source = up_link()
        if not _is_up(source):
            raise Invalid(f"no profile: name one, set {VARIABLE}, or start a cluster with `tallyhouse up`")
    return read_toml(Path(source).expanduser(), Profile)


def write_profile(path: str | os.PathLike[str], profile: Profile) -> None:
    try:
        ignore_in_checkout(Path(path))
        write_toml(Path(path), profile)
    except OSError as error:
        raise Invalid(f"cannot write {error.filename or path}: {error.strerror}") from None


def profiles_in(root: Path, cluster: str) -> dict[Path, Profile]:
    """This cluster's profiles in the folder, such as those of `token issue --out`. The admin's is last."""
    found = {}
    for path in sorted(root.glob("*.toml"), key=lambda path: path.stem == "admin"):
        try:
            profile = load_profile(path)
        except Invalid:  # some other file
            if path.stem in PROFILES:
                raise
            continue
        if profile.cluster == cluster:
            found[path] = profile
    return found


@contextmanager
def editing(root: Path) -> Iterator[None]:
    """Commands that edit the folder of `init` take turns. The folder's own lock is that of `marked_up`."""
    try:
        ignore_in_checkout(root / LOCK_FILE)
        (root / LOCK_FILE).touch(0o600)
    except OSError as error:
        raise Invalid(f"cannot write under {root}: {error.strerror}") from None
    with open(root / LOCK_FILE, "r+b") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def up_link() -> Path:
    """While `tallyhouse up` runs, this links to its admin profile."""
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "tallyhouse/up.toml"


@contextmanager
def marked_up(profile: Path) -> Iterator[None]:
    """Show that the cluster of this profile runs, by a lock that ends with this process however it ends."""
    with _opened(profile.parent) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield


def _is_up(link: Path) -> bool:
    """A killed `up` leaves its link, and whoever took its ports next would be handed the admin token."""
    try:
        with _opened(link.resolve(strict=True).parent) as folder:
            fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@contextmanager
def _opened(folder: Path) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
