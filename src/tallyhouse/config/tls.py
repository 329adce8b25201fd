"""TLS contexts, kept current as their files are renewed."""

import logging
import ssl
from collections.abc import Callable
from functools import lru_cache
from pathlib import Path
from time import monotonic

from tallyhouse.config.files import read_text
from tallyhouse.errors import Invalid

PRIVATE_CA = "Tallyhouse private CA"  # the organisation in the subject of a CA that `init` made
RECHECK_S = 1.0
# With OpenSSL 3.0, a node spends 0.4 ms on a handshake with this key exchange and 2.9 ms with X25519.
# Every TLS 1.3 client has it, and one that offers another first is asked again.
KEY_EXCHANGE = "prime256v1"

log = logging.getLogger(__name__)


@lru_cache(maxsize=16)  # thousands of workers may share a process
def client_context(ca: str | None, alpn: str | None = None) -> ssl.SSLContext:
    """Trusts only that PEM text or, given None, the system's authorities.

    A cluster's private CA signs nothing but its nodes, so the chain proves enough and nodes can move.
    Any other CA signs for strangers too, so the host name must match.
    """
    context = ssl.create_default_context() if ca is None else _trusting_only(ca)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.set_ecdh_curve(KEY_EXCHANGE)
    if alpn:
        context.set_alpn_protocols([alpn])
    subjects = [str(cert["subject"]) for cert in context.get_ca_certs()]
    context.check_hostname = not subjects or not all(PRIVATE_CA in subject for subject in subjects)
    return context


def _trusting_only(ca: str) -> ssl.SSLContext:
    if not ca.strip():  # which `ssl` would take as a request for the system's authorities
        raise Invalid("the CA is empty; it must be a PEM certificate")
    try:
        return ssl.create_default_context(cadata=ca)
    except (ssl.SSLError, TypeError, ValueError):
        raise Invalid("the CA is not a PEM certificate") from None


class Renewable:
    """A context that is rebuilt when its files change. A renewal that does not load leaves it as it was."""

    def __init__(self, build: Callable[[], ssl.SSLContext], *paths: Path) -> None:
        self._build, self._paths = build, paths
        self._checked = monotonic()
        self._stamps = self._stat()
        self._load()

    def current(self) -> ssl.SSLContext:
        if monotonic() - self._checked >= RECHECK_S:
            self._checked = monotonic()
            if (stamps := self._stat()) != self._stamps:
                self._stamps = stamps
                try:
                    self._load()
                    log.info("loaded the renewed %s", self._paths[0].name)
                except Invalid as error:
                    log.warning("still using the old certificate: %s", error)
        return self._context

    def pem(self) -> str:
        """The first file, as it was when the current context was built."""
        self.current()
        return self._pem

    def _load(self) -> None:
        self._context, self._pem = self._build(), read_text(self._paths[0])

    def _stat(self) -> list[tuple[int, int, int]]:
        try:
            return [(stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in map(Path.stat, self._paths)]
        except OSError:
            return []


def renewable_client(ca: Path) -> Renewable:
    def build() -> ssl.SSLContext:
        text = read_text(ca)
        try:
            return client_context(text)
        except Invalid as error:
            raise Invalid(f"{ca}: {error}") from None

    return Renewable(build, ca)


def renewable_server(cert: Path, key: Path) -> Renewable:
    """Each handshake switches to the newest context, so listeners made earlier are renewed too."""

    def switch(connection: ssl.SSLObject | ssl.SSLSocket, name: str | None, old: object) -> None:
        if (newest := renewable.current()) is not old:  # a switch copies the certificate and the key
            connection.context = newest

    def build() -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        context.set_ecdh_curve(KEY_EXCHANGE)
        context.options |= ssl.OP_NO_TICKET | ssl.OP_NO_RENEGOTIATION
        context.num_tickets = 0
        context.sni_callback = switch
        try:
            context.load_cert_chain(cert, key, password="")
        except OSError as error:
            raise Invalid(f"cannot load the certificate {cert} with the key {key}: {error}") from None
        return context

    renewable = Renewable(build, cert, key)
    return renewable
