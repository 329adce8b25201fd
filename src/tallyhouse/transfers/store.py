"""One job's objects, by way of the URLs that nodes sign. wire/objects.py has the calls."""

import hashlib
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

import msgspec

from tallyhouse.config.profile import Profile
from tallyhouse.config.tls import client_context
from tallyhouse.errors import Damaged, NotFound, Overloaded, TooLarge, Unavailable, by_name
from tallyhouse.model.view import STORE_PORT, endpoint
from tallyhouse.transfers.http import CHUNK_BYTES, Chunks, Host, Reply, request
from tallyhouse.wire import objects
from tallyhouse.wire.objects import Access, Content, Failure, Reference, Target

CALL_S = 3.0  # for a node's answer, before the next is asked
STALL_S = 10.0  # of a transfer,
SYNCED_BYTES_S = 20e6  # and longer for the store to sync or copy a large upload
PAUSE_S = 0.02, 1.0  # between attempts: the first, which doubles up to the longest
REPLY_BYTES = 4 << 20

T = TypeVar("T")
Map = Callable[..., Iterable[Any]]


class Unwanted(Exception):
    """Whoever asked for a transfer has gone."""


class StoreDown(Unavailable):
    """In a handler it is as `Retry`."""

    after = 1.0


class Body(NamedTuple):
    content: Content
    chunks: Callable[[], Chunks]  # called again for each attempt


class Nodes:
    """A cluster's nodes, which threads may share. It keeps to one until that fails."""

    def __init__(
        self, cluster: str, token: str, tls: ssl.SSLContext | None, addresses: Callable[[], Iterable[str]]
    ) -> None:
        self.cluster, self._token, self._tls, self._addresses = cluster, token, tls, addresses
        self._failed_at: dict[Host, float] = {}
        self._order = random.SystemRandom().randbytes(8)

    @classmethod
    def of(cls, profile: Profile, addresses: Callable[[], dict[str, str]]) -> "Nodes":
        """`addresses` are by name, and another thread may change them."""

        def allowed() -> Iterable[str]:
            return filter(profile.may_dial, addresses().copy().values())

        return cls(profile.cluster, profile.token, profile.tls(), allowed)

    def call(self, path: str, call: Access, reply: Any, patience_s: float) -> tuple[Host, Any]:
        """The node that answered, and its answer."""
        body, why = msgspec.msgpack.encode(call), Unavailable("the profile allows no node to be dialled")
        headers = {
            "Authorization": f"Bearer {self._token}",
            "Content-Type": "application/msgpack",
            "Content-Length": str(len(body)),
        }
        for host in self._in_order():
            try:
                with request(host, "POST", path, headers, [body], patience_s) as answer:
                    data = answer.read(REPLY_BYTES)
                return host, _decoded(answer.status, data, reply)
            except Unavailable as error:
                why = error
                self.demote(host)
        raise why

    def demote(self, host: Host) -> None:
        self._failed_at[host] = time.monotonic()

    def _in_order(self) -> list[Host]:
        hosts = [Host(*endpoint(address, STORE_PORT), self._tls) for address in set(self._addresses())]
        return sorted(hosts, key=lambda host: (self._failed_at.get(host, 0), hash((self._order, host))))


def _decoded(status: int, data: bytes, reply: Any) -> Any:
    with suppress(msgspec.DecodeError):
        if status == 200:
            return msgspec.msgpack.decode(data, type=reply)
        failure = msgspec.json.decode(data, type=Failure)
        raise by_name(failure.error)(failure.message)
    raise Unavailable(f"a node's port for the store answered {status}, and not as a node does")


class Store:
    """Each method tries for `patience_s`, and then raises StoreDown."""

    def __init__(
        self, nodes: Nodes, access: Access, patience_s: float, is_wanted: Callable[[], bool] = lambda: True
    ) -> None:
        self.nodes, self.access, self.patience_s, self._is_wanted = nodes, access, patience_s, is_wanted

    def while_wanted(self, is_wanted: Callable[[], bool]) -> "Store":
        return Store(self.nodes, self.access, self.patience_s, is_wanted)

    def check_wanted(self) -> None:
        if not self._is_wanted():
            raise Unwanted

    def check(self) -> None:
        """Raises TooLarge if the cluster has no store."""
        self._patiently(lambda: self._call(objects.DOWNLOADS, objects.Download, list[str], references=[]))

    def upload(self, bodies: list[Body], map: Map = map) -> list[bytes]:
        """Their references, which values may name. `map` may be that of a pool of threads."""
        return [each for some in _in_calls(bodies) for each in self._patiently(self._upload, some, map)]

    def confirm(self, references: list[bytes]) -> None:
        for some in _in_calls(references):
            self._patiently(self._confirm, some)

    def download(self, reference: bytes, take: Callable[[Iterator[bytes]], T], in_one: bool = False) -> T:
        """`take` gets the chunks of each attempt. They end in Damaged if the hash is wrong."""
        return self._patiently(lambda: self._download(reference, take, in_one))

    def _patiently(self, attempt: Callable[..., T], *args: object) -> T:
        failed_at, pause_s = None, PAUSE_S[0]
        while True:
            self.check_wanted()
            try:
                return attempt(*args)
            except (Unavailable, Overloaded) as error:
                failed_at = failed_at or time.monotonic()
                if time.monotonic() + pause_s > failed_at + self.patience_s:
                    raise StoreDown(f"{objects.OUTAGE}: {error}") from None
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, PAUSE_S[1])

    def _call(
        self, path: str, kind: type[Access], reply: Any, patience_s: float = CALL_S, **fields: Any
    ) -> tuple[Host, Any]:
        return self.nodes.call(path, kind(**msgspec.structs.asdict(self.access), **fields), reply, patience_s)

    def _upload(self, bodies: list[Body], map: Map) -> list[bytes]:
        contents = [body.content for body in bodies]
        node, targets = self._call(objects.UPLOADS, objects.Upload, list[Target], contents=contents)
        list(map(partial(self._put, node), bodies, targets))
        references = [target.reference for target in targets]
        try:
            self._confirm(references)
        except NotFound as error:
            raise Unavailable(str(error)) from None
        return references

    def _put(self, node: Host, body: Body, target: Target) -> None:
        headers = {"Content-Length": str(body.content.size)} | target.headers
        patience_s = STALL_S + body.content.size / SYNCED_BYTES_S
        with self._transfer(
            node, "PUT", target.url, headers, self._paced(body.chunks()), patience_s
        ) as reply:
            reply.read(REPLY_BYTES)
            if reply.status == 507:
                raise TooLarge(f"the store has no room for {body.content.size:,} bytes")
            if reply.status // 100 != 2:
                raise Unavailable(f"it answered an upload with the status {reply.status}")

    def _confirm(self, references: list[bytes]) -> None:
        copying_s = sum(Reference.unpack(each).size for each in references) / SYNCED_BYTES_S
        self._call(objects.CONFIRMATIONS, objects.Confirm, None, CALL_S + copying_s, references=references)

    def _download(self, reference: bytes, take: Callable[[Iterator[bytes]], T], in_one: bool) -> T:
        node, [url] = self._call(objects.DOWNLOADS, objects.Download, list[str], references=[reference])
        wanted = Reference.unpack(reference)
        with self._transfer(node, "GET", url, {}, [], STALL_S) as reply:
            if reply.status == 404:
                raise Damaged(f"the stored object {wanted.id.hex()} is missing from the store")
            if reply.status != 200:
                raise Unavailable(f"it answered a download with the status {reply.status}")
            return take(self._checked(reply, wanted, wanted.size + 1 if in_one else CHUNK_BYTES))

    def _checked(self, reply: Reply, wanted: Reference, chunk_bytes: int) -> Iterator[bytes]:
        running, size = hashlib.sha256(), 0
        while size <= wanted.size and (chunk := reply.read(chunk_bytes)):
            self.check_wanted()
            running.update(chunk)
            size += len(chunk)
            yield chunk
        if (size, running.digest()) != (wanted.size, wanted.sha256):
            raise Damaged(f"the stored object {wanted.id.hex()} is damaged: it does not have its hash")

    def _paced(self, chunks: Chunks) -> Iterator[memoryview]:
        for chunk in chunks:
            for start in range(0, len(chunk), CHUNK_BYTES):
                self.check_wanted()
                yield memoryview(chunk)[start : start + CHUNK_BYTES]

    def _transfer(
        self, node: Host, method: str, url: str, headers: dict[str, str], body: Chunks, patience_s: float
    ) -> AbstractContextManager[Reply]:
        if url.startswith("/"):
            return request(node, method, url, headers, body, patience_s)
        parts = urlsplit(url)
        tls = client_context(None) if parts.scheme == "https" else None
        host = Host(parts.hostname or "", parts.port or (443 if tls else 80), tls)
        return request(
            host, method, f"{parts.path}?{parts.query}", {"Host": parts.netloc} | headers, body, patience_s
        )


def _in_calls(items: list[T]) -> list[list[T]]:
    return [items[at : at + objects.CALL_OBJECTS] for at in range(0, len(items), objects.CALL_OBJECTS)]
