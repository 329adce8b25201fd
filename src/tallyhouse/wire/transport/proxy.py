"""Reaches the nodes through the proxy that HTTPS_PROXY names. Only TLS goes that way, so it sees no token."""

import asyncio
import base64
import contextlib
import ipaddress
import os
import socket
from time import monotonic
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

REPLY_BYTES = 16 << 10
LONGEST_TUNNEL_S = 30.0  # that a proxy may take to answer

_took_s: dict[tuple[str, int], float] = {}


class Proxy(NamedTuple):
    host: str
    port: int
    login: str = ""  # USER:PASSWORD

    @property
    def headers(self) -> dict[str, str]:
        login = base64.b64encode(self.login.encode()).decode()
        return {"Proxy-Authorization": f"Basic {login}"} if login else {}

    async def tunnel(self, sock: socket.socket, host: str, port: int) -> None:
        """On a socket that is connected to the proxy. It is closed if this fails."""
        try:
            await self._ask(sock, host, port)
        except BaseException:
            sock.close()
            raise

    async def patient_tunnel(self, sock: socket.socket, host: str, port: int, least_s: float) -> float:
        """Returns how long it took. Each is allowed twice the time of the last to that address."""
        began = monotonic()
        try:
            async with asyncio.timeout(min(LONGEST_TUNNEL_S, max(least_s, 2 * _took_s.get((host, port), 0)))):
                await self.tunnel(sock, host, port)
        finally:
            took_s = _took_s[host, port] = monotonic() - began
        return took_s

    async def _ask(self, sock: socket.socket, host: str, port: int) -> None:
        """A node says nothing first, so none of its bytes are read."""
        loop, target = asyncio.get_running_loop(), f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        lines = [f"CONNECT {target} HTTP/1.1", f"Host: {target}"]
        lines += map(": ".join, self.headers.items())
        await loop.sock_sendall(sock, "\r\n".join([*lines, "", ""]).encode())
        reply, status = b"", "1"
        while status.startswith("1"):  # an interim reply
            while b"\r\n\r\n" not in reply and (more := await loop.sock_recv(sock, REPLY_BYTES - len(reply))):
                reply += more
            head, _, reply = reply.partition(b"\r\n\r\n")
            status = head.partition(b"\r\n")[0].partition(b" ")[2].decode("latin-1")
        if not status.startswith("2"):
            cure = f"have it allow CONNECT to {target}"
            if status.startswith(("401", "407")):
                cure = f"check the user and password in HTTPS_PROXY, {cure}"
            raise OSError(
                f"the proxy at {self.host}:{self.port} answered {status[:80]!r}; "
                f"{cure}, or add that host to NO_PROXY"
            )


def proxy_for(host: str, port: int) -> Proxy | None:
    """For a TLS connection to a node."""
    url = _setting("https_proxy")
    if not url or _is_exempt(host, port):
        return None
    with contextlib.suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname:
            login = f"{unquote(parts.username)}:{unquote(parts.password or '')}" if parts.username else ""
            return Proxy(parts.hostname, parts.port or 80, login)
    raise OSError(
        f"HTTPS_PROXY must be http://[USER:PASSWORD@]HOST:PORT; change it, or add {host} to NO_PROXY"
    )


def _setting(name: str) -> str:
    return os.environ.get(name, os.environ.get(name.upper(), "")).strip()


def _is_exempt(host: str, port: int) -> bool:
    """`urllib` knows no networks such as 10.0.0.0/8, which is how a cluster's addresses are often listed."""
    for entry in _setting("no_proxy").lower().replace(",", " ").split():
        name = entry.lstrip("*.")
        if entry == "*" or any(f".{each}".lower().endswith(f".{name}") for each in (host, f"{host}:{port}")):
            return True
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip("[]"), strict=False):
                return True
    return False
