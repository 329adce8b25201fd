"""One worker's non-blocking connection, plain or TLS."""

import contextlib
import functools
import socket
import ssl
import struct

from tallyhouse.wire.transport.tray import Tray

READ_BYTES = 1 << 16
_IP_BIND_ADDRESS_NO_PORT = 24
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


@functools.cache
def _resolve(host: str, port: int) -> tuple[socket.AddressFamily, tuple[str, int]]:
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    return family, (str(address[0]), port)


class Line:
    """Any method may raise OSError, after which the line must be closed."""

    __slots__ = ("connected", "fd", "ready", "socket", "tray", "unsent")

    def __init__(self, host: str, port: int, worker: int) -> None:
        """With port 0, `host` is the path of a Unix socket."""
        family, address = _resolve(host, port) if port else (socket.AF_UNIX, host)
        self.socket = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self.fd = self.socket.fileno()
        self.connected = self.ready = False
        self.unsent = b""
        self.tray: Tray | None = None
        if port:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if port and address[0].startswith("127."):
            # With one source address, the kernel's search for a free port slows as the fleet grows.
            self.socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
            self.socket.bind((f"127.1.{worker // 250 % 250}.{worker % 250 + 1}", 0))
        self.socket.connect_ex(address)

    @property
    def is_plain(self) -> bool:
        return not isinstance(self.socket, ssl.SSLSocket)

    def establish(self, tls: ssl.SSLContext | None, server_name: str) -> None:
        """Take the next step toward `ready`. Call it when the socket is writable, then when readable."""
        if not self.connected:
            self.socket.getpeername()
            self.connected = True
            if tls:
                self.socket = tls.wrap_socket(
                    self.socket, do_handshake_on_connect=False, server_hostname=server_name
                )
        with contextlib.suppress(*_WOULD_BLOCK):
            if isinstance(self.socket, ssl.SSLSocket):
                self.socket.do_handshake()
            self.ready = True

    def read(self) -> bytes:
        try:
            data = self.socket.recv(READ_BYTES)
        except _WOULD_BLOCK:
            return b""
        if not data:
            raise ConnectionResetError
        return data

    def write(self, data: bytes) -> None:
        """Send what the socket will take, and keep the rest in `unsent`."""
        if self.tray and self.tray.put(data):
            return
        if self.unsent:
            data = self.unsent + data
        try:
            self.unsent = data[self.socket.send(data) :]
        except _WOULD_BLOCK:
            self.unsent = data

    def hold_up(self, data: bytes) -> None:
        if self.tray:
            self.tray.bypass(data)
        self.unsent += data

    def close(self, reset: bool = False) -> None:
        with contextlib.suppress(OSError):
            if reset:
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            elif self.unsent:
                self.write(b"")
        self.socket.close()
