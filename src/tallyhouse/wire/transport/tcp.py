"""What the kernel knows of a TCP connection."""

import asyncio
import socket
import struct
from typing import NamedTuple

ESTABLISHED = 1  # the state in which neither end has closed

_TCP_INFO = struct.Struct("BxB65xI56xQ12xI")


class TcpInfo(NamedTuple):
    state: int = ESTABLISHED
    resends: int = 0  # of the same bytes in a row, each after twice the wait. A full window causes none.
    round_trip_us: int = 0  # a running mean, which includes the peer's delay of acknowledgements
    bytes_received: int = 0
    least_round_trip_us: int = 0


def tcp_info(transport: asyncio.BaseTransport) -> TcpInfo:
    return TcpInfo() if transport.is_closing() else info_of(transport.get_extra_info("socket"))


def info_of(sock: socket.socket) -> TcpInfo:
    if not hasattr(socket, "TCP_INFO"):  # a driver or worker may not be on Linux
        return TcpInfo()
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return TcpInfo(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))  # sandboxes give fewer fields
