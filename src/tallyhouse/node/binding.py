"""Chooses the address that a node listens on, when its settings give a name."""

import ipaddress
import logging
import socket

from tallyhouse.config.addresses import is_loopback
from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.model.view import endpoint
from tallyhouse.wire.transport.names import family_of, look_up

EVERY_ADDRESS = {socket.AF_INET: "0.0.0.0", socket.AF_INET6: "::"}

log = logging.getLogger(__name__)


def choose_host(config: NodeConfig) -> str:
    """One of this machine's addresses, or the name itself if it stands for several and all will do.

    Raises Unavailable while that depends on names that do not resolve.
    """
    host, _ = config.listen(0)
    try:
        addresses = look_up(host)
    except OSError as error:
        raise Invalid(f"{error.strerror}; correct the name, or set `listen` in node.toml") from None
    own = [address for address in addresses if _is_own(address)] or addresses
    public = _public(own)
    if not public and not is_loopback(host) and config.settings.listen is None:
        return _instead_of_loopback(config, host, own[0])
    usable = public or own
    return host if len(usable) > 1 and usable == addresses else usable[0]


def _instead_of_loopback(config: NodeConfig, host: str, loopback: str) -> str:
    """Debian and others map a machine's own name to 127.0.1.1, while other machines get its real address."""
    if peer := _peer_on_another_machine(config):
        everywhere = EVERY_ADDRESS[family_of(peer)]
        log.warning(
            "%s is %s here, which other nodes cannot reach; listening on %s", host, loopback, everywhere
        )
        return everywhere
    log.warning("%s is %s here, which no other machine can reach; set `listen` in node.toml", host, loopback)
    return loopback


def _peer_on_another_machine(config: NodeConfig) -> str | None:
    """The choice is made once, so it must not rest on a name server that has yet to start."""
    failures = []
    for name, address in config.settings.nodes.items():
        try:
            public = _public(look_up(endpoint(address, 0)[0])) if name != config.name else []
        except OSError as error:
            failures.append(error)
            continue
        if public:
            return min(public, key=family_of)
    if failures and len(failures) == len(config.settings.nodes) - 1:
        raise Unavailable(f"{failures[0].strerror}, so this node cannot yet tell where to listen")
    return None


def _public(addresses: list[str]) -> list[str]:
    return [address for address in addresses if not ipaddress.ip_address(address).is_loopback]


def _is_own(address: str) -> bool:
    try:
        with socket.socket(family_of(address)) as probe:
            probe.bind(socket.getaddrinfo(address, 0, type=socket.SOCK_STREAM)[0][4])
    except OSError:
        return False
    return True
