"""Checks that ports are free, and reserves blocks of them for local nodes."""

import random
import socket
from pathlib import Path

from tallyhouse.errors import Conflict

LOOPBACK = "127.0.0.1"
LOWEST_PORT = 2000
BLOCK_PORTS = 100
EPHEMERAL = Path("/proc/sys/net/ipv4/ip_local_port_range")


def check_free(host: str, port: int) -> None:
    try:
        family, _, _, _, where = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        with socket.socket(family) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(where)
    except OSError as error:
        advice = "free it, or change the address or `listen` in node.toml"
        raise Conflict(f"cannot listen on {host}:{port}: {error.strerror}; {advice}") from None


class PortBlock:
    """A node's worth of loopback ports that no other PortBlock on this machine has, until it is closed.

    The claim is an abstract Unix socket, which the kernel releases however its owner ends.
    """

    def __init__(self, port: int) -> None:
        self.port = port
        self.address = f"{LOOPBACK}:{port}"
        self._claim = socket.socket(socket.AF_UNIX)
        try:
            self._claim.bind(f"\0tallyhouse-ports-{port}")
        except OSError:
            self._claim.close()
            raise Conflict(f"another local cluster is using the ports from {port}") from None

    def close(self) -> None:
        self._claim.close()


def free_block() -> PortBlock:
    """A block below the ephemeral range, where no outgoing connection can take a port of a stopped node."""
    starts = list(range(LOWEST_PORT, int(EPHEMERAL.read_text().split()[0]) - BLOCK_PORTS + 1, BLOCK_PORTS))
    random.SystemRandom().shuffle(starts)
    for start in starts:
        try:
            for port in range(start, start + BLOCK_PORTS):
                check_free(LOOPBACK, port)
            return PortBlock(start)
        except Conflict:
            continue
    raise Conflict(f"this machine has no block of {BLOCK_PORTS} free ports below its ephemeral range")
