"""HTTP requests over connections that are kept."""

import http.client
import os
import select
import ssl
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from tallyhouse.errors import Unavailable
from tallyhouse.wire.transport.proxy import proxy_for

CHUNK_BYTES = 1 << 20
CONNECT_S = 2.0
IDLE_CONNECTIONS = 16  # to each host

Chunks = Iterable[bytes | memoryview]


class Host(NamedTuple):
    name: str
    port: int
    tls: ssl.SSLContext | None


class Reply:
    def __init__(self, host: Host, response: http.client.HTTPResponse) -> None:
        self.status, self.length = response.status, response.length
        self._host, self._response = host, response

    def read(self, most_bytes: int) -> bytes:
        with _network(self._host):
            data = self._response.read(most_bytes)
            if len(data) < most_bytes and self._response.length:
                raise ConnectionError("the connection closed in the middle of a reply")
        return data


_idle: defaultdict[Host, deque[http.client.HTTPConnection]] = defaultdict(deque)
os.register_at_fork(after_in_child=_idle.clear)


@contextmanager
def request(
    host: Host, method: str, path: str, headers: dict[str, str], body: Chunks, patience_s: float
) -> Iterator[Reply]:
    """Raises Unavailable for any trouble on the way, and once it has stalled for `patience_s`."""
    connection = _kept(host) or _connect(host)
    is_reusable = False
    try:
        with _network(host):
            connection.sock.settimeout(patience_s)
            connection.request(method, path, headers=headers)
        is_sent = _send(host, connection, body)
        with _network(host):
            response = connection.getresponse()
        with response:
            yield Reply(host, response)
            is_reusable = is_sent and not response.will_close and response.length == 0
    finally:
        if is_reusable and len(_idle[host]) < IDLE_CONNECTIONS:
            _idle[host].append(connection)
        else:
            connection.close()


def _send(host: Host, connection: http.client.HTTPConnection, body: Chunks) -> bool:
    """A server that refuses a body may close at once, and its reply says why."""
    for chunk in body:
        with _network(host):
            try:
                connection.send(chunk)
            except ConnectionError:
                return False
    return True


def _kept(host: Host) -> http.client.HTTPConnection | None:
    with suppress(IndexError):
        while connection := _idle[host].pop():
            closing = select.poll()
            closing.register(connection.sock, select.POLLIN)
            if not closing.poll(0):
                return connection
            connection.close()
    return None


def _connect(host: Host) -> http.client.HTTPConnection:
    with _network(host):
        if host.tls is None:
            connection = http.client.HTTPConnection(host.name, host.port, timeout=CONNECT_S)
        elif proxy := proxy_for(host.name, host.port):
            connection = http.client.HTTPSConnection(
                proxy.host, proxy.port, timeout=CONNECT_S, context=host.tls
            )
            connection.set_tunnel(host.name, host.port, proxy.headers)
        else:
            connection = http.client.HTTPSConnection(
                host.name, host.port, timeout=CONNECT_S, context=host.tls
            )
        connection.connect()
    return connection


@contextmanager
def _network(host: Host) -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        raise Unavailable(f"{host.name}:{host.port}: {str(error) or type(error).__name__}") from None
