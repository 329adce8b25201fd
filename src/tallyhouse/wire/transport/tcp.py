"""What the kernel knows of a TCP connection."""

import asyncio
import ipaddress
import socket
import struct
from typing import NamedTuple

from tallyhouse.timers import MOST_RESENDS

_TCP_INFO = struct.Struct("2xB65xI76xI")


class TcpInfo(NamedTuple):
    resends: int = 0  # of the same bytes in a row, each after twice the wait. A full window causes none.
    round_trip_us: int = 0  # a running mean, which includes the peer's delay of acknowledgements
    least_round_trip_us: int = 0


def tcp_info(transport: asyncio.BaseTransport) -> TcpInfo:
    return TcpInfo() if transport.is_closing() else info_of(transport.get_extra_info("socket"))


def is_undelivered(transport: asyncio.BaseTransport) -> bool:
    """On a lossy path the peer's frames may still come, while TCP waits ever longer to resend ours."""
    return tcp_info(transport).resends >= MOST_RESENDS


def is_local(transport: asyncio.BaseTransport) -> bool:
    """Whether its peer is on this machine, or has gone."""
    peer, own = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
    return not (peer and own) or peer[0] == own[0] or ipaddress.ip_address(peer[0]).is_loopback


def info_of(sock: socket.socket) -> TcpInfo:
    if not hasattr(socket, "TCP_INFO"):  # a driver or worker may not be on Linux
        return TcpInfo()
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return TcpInfo(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))  # sandboxes give fewer fields
