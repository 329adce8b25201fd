"""Checks the names and addresses of nodes and relays."""

import ipaddress
import re
from collections.abc import Iterable, Mapping
from itertools import combinations

from tallyhouse.errors import Invalid
from tallyhouse.model.view import PORTS, endpoint

HOST_NAME = r"(?:[\w-]{1,63}\.)*[\w-]{1,63}\.?"
LAST_PORT = 65536 - PORTS
SOCKET_PATH_BYTES = 107  # the most that Linux takes


def check_node(name: str, address: str) -> None:
    if not re.fullmatch("[A-Za-z0-9][A-Za-z0-9_-]{0,62}", name):
        raise Invalid(f"the node name {name!r} must be 1 to 63 letters, digits, '-' or '_'")
    check_address(f"node {name}'s address", address)


def check_address(what: str, address: str, last_port: int = LAST_PORT) -> None:
    match = re.fullmatch(rf"(?:{HOST_NAME}|\[[\w:.%]+\]):(\d{{1,5}})", address, re.ASCII)
    if not match or not 0 < int(match[1]) <= last_port:
        raise Invalid(f"{what} is {address!r}; it must be HOST:PORT, with a port from 1 to {last_port}")


def check_host(what: str, host: str) -> None:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        if not re.fullmatch(HOST_NAME, host, re.ASCII):
            raise Invalid(
                f"{what} is {host!r}; it must be a host name or an IP address, with no port"
            ) from None


def relay_endpoint(where: str) -> tuple[str, int]:
    """A relay's host and port, or the path of its Unix socket and 0."""
    if ":" in where and "/" not in where:
        check_address("the relay's address", where, 65535)
        return endpoint(where, 0)
    if where.isdigit():
        raise Invalid(
            f"the relay is {where!r}; write 127.0.0.1:{where} for a port, or ./{where} for a socket"
        )
    if not where.isprintable() or not 0 < len(where.encode()) <= SOCKET_PATH_BYTES:
        raise Invalid(
            f"the relay is {where!r}; it must be HOST:PORT, or the path of a Unix socket "
            f"in at most {SOCKET_PATH_BYTES} bytes"
        )
    return where, 0


def relay_uses_tls(where: str) -> bool:
    """Workers' tokens go to a relay in the clear only if they stay on this machine."""
    _, port = relay_endpoint(where)
    return port != 0 and not _is_local(where)


def check_layout(nodes: Mapping[str, str]) -> None:
    """Check each node, and refuse two on one host whose blocks of ports overlap."""
    for name, address in nodes.items():
        check_node(name, address)
    places = {name: endpoint(address, 0) for name, address in nodes.items()}
    for (a, (host_a, port_a)), (b, (host_b, port_b)) in combinations(places.items(), 2):
        if host_a == host_b and abs(port_a - port_b) < PORTS:
            raise Invalid(f"nodes {a} and {b} share a host, so their ports must be at least {PORTS} apart")


def uses_tls(forced: bool | None, addresses: Iterable[str]) -> bool:
    """TLS is on unless it is forced off, or nothing leaves this machine."""
    return not all(map(_is_local, addresses)) if forced is None else forced


def _is_local(address: str) -> bool:
    return is_loopback(endpoint(address, 0)[0])


def is_loopback(host: str) -> bool:
    """Going by how it is written, with no lookup."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"
