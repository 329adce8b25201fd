"""One request and its reply: its arguments, its body, the bytes that it holds and the time that it has."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Any, TypeVar

from aiohttp import web
from msgspec import Raw
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.client.connection import Deadline
from tallyhouse.client.stowing import Stower, most_bytes, needs_store
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, Stale, TallyhouseError, Unauthorized, Unavailable
from tallyhouse.model.job import JobInfo
from tallyhouse.model.teams import Viewer, listed_name
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.transfers.store import Nodes, Store
from tallyhouse.web import large, tags
from tallyhouse.web.connection import BAD_HTTP
from tallyhouse.web.replies import EVENTS, HEADERS, Refused
from tallyhouse.web.site import Site
from tallyhouse.wire.api import ApiCall, Forward, Forwarded
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import ChangeJob, DescribeJob, Submit, SubmitMany
from tallyhouse.wire.objects import Access
from tallyhouse.wire.transport.link import decoder

BODY_BYTES = 6 * limits.MIB  # room for the largest input as a JSON array of floats
BODY_S = 10.0
STORE_S = 3.0  # for which a store that fails is tried again
ANSWER_S = limits.WAIT_S + 10.0
RENDER_S = 900.0  # for a large seal to have its turn and be rendered
KEEP_ALIVE_S = 10.0
KEEP_ALIVE = b": keep-alive\n\n"
UNREAD_S = 30.0  # for the client to take one chunk of its reply
CHUNK_BYTES = 64 << 10

T = TypeVar("T")

_STUCK = "the answer took too long"


class Exchange:
    claims = Token("", "", "no token")  # until its token has passed
    path: Any  # these three are instances of the classes that the route names
    query: Any
    body: Any = None
    match: tags.Match = None  # its If-Match

    def __init__(self, site: Site, request: web.BaseRequest) -> None:
        self.site, self.request = site, request
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        self.token = token.strip() if scheme.lower() == "bearer" else ""
        self.response = web.StreamResponse(headers=HEADERS)
        self.between_writes = True  # no write was left half done
        self.is_stream = False
        self._held_bytes = 0
        self._large: large.Rendered | None = None  # what `large.MARK` stands for in the next write
        self._large_cleanup = contextlib.AsyncExitStack()
        self._why: TallyhouseError = Unavailable(_STUCK)

    @contextlib.asynccontextmanager
    async def bounded(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(ANSWER_S) as self._timeout:
                yield
        except TimeoutError:
            raise self._why from None
        finally:
            self.release()
            await self._large_cleanup.aclose()

    def allow(self, seconds: float, otherwise: TallyhouseError) -> None:
        """End the request with that error in so many seconds, unless this is called again."""
        if not self._timeout.expired() and not isinstance(self._why, Unauthorized):
            self._why = otherwise
            self._timeout.reschedule(asyncio.get_running_loop().time() + seconds)

    @property
    def viewer(self) -> Viewer:
        return self.claims.viewer

    @property
    def job_name(self) -> str:
        """With its token's team, as each has its own names."""
        return listed_name(self.claims.team, getattr(self.path, "job", ""))

    def hold(self, size: int) -> None:
        self.site.load.resize(self.claims, self._held_bytes, self._held_bytes + size)
        self._held_bytes += size

    def release(self) -> None:
        self.site.load.resize(self.claims, self._held_bytes, 0)
        self._held_bytes = 0

    async def ask(self, call: ApiCall) -> Any:
        return await self.site.front.answer(self.token, call)

    def caller(self, job: JobInfo) -> Caller:
        """Each token has its own, since a Caller merges calls, and one call has one author."""
        return self.site.caller(job.id, self.token)

    def blobs_of(self, job: JobInfo) -> Blobs:
        """By way of this node's own process for the store, and with the request's token."""
        config, view = self.site.front.config, self.site.front.mesh.view
        address = config.address_of(config.name, view)
        nodes = Nodes(config.cluster, self.token, config.client_tls(), lambda: [address])
        store = Store(nodes, Access(shard=job.shard, job=job.id), STORE_S)
        return Blobs(store, job.id, threads=self.site.load.transferring)

    def shard_of(self, job: JobInfo) -> Ask:
        """For the job's Caller. A submit carries the request's tag, and the Caller cannot then renew it."""

        async def forward(call: Forwarded, reply: Any) -> Any:
            most = most_bytes(job.spec.fanout)
            if isinstance(call, Submit | SubmitMany) and needs_store(call, most):
                deadline = Deadline(STORE_S, "the store did not answer", time.monotonic)
                async with self.site.load.transfers.take(self.viewer):
                    return await Stower(self.blobs_of(job)).submit(
                        call, most, partial(send, reply=reply), deadline
                    )
            if isinstance(call, ChangeJob) and call.input and len(call.input) > most:
                async with self.site.load.transfers.take(self.viewer):
                    call = replace(call, input=await Stower(self.blobs_of(job)).standing(call.input, most))
            return await send(call, reply)

        async def send(call: Forwarded, reply: Any) -> Any:
            answer = await self.ask(Forward(shard=job.shard, call=call))
            return decoder(reply).decode(answer) if isinstance(answer, Raw) else answer

        async def ask(call: Forwarded, reply: Any) -> Any:
            if not isinstance(call, Submit | SubmitMany):
                return await forward(call, reply)
            if any(each.replace for each in (call.submits if isinstance(call, SubmitMany) else [call])):
                tags.require(self.match)
            if not isinstance(tag := self.match, tags.Tag):
                return await forward(call, reply)
            try:
                if isinstance(call, Submit):
                    return await forward(tag.date(call), reply)
                dated = replace(call, submits=list(map(tag.date, call.submits)))
                return tags.without_stale(await forward(dated, reply))
            except Stale:
                raise tags.stale() from None

        return ask

    def tagged(self, job: JobInfo) -> JobInfo:
        self.response.headers["ETag"] = tags.of(job)
        return job

    async def tag_anew(self, job: JobInfo) -> None:
        """For a submit that named a state. It has been taken, so nothing may fail it now."""
        if self.match is not None:
            with contextlib.suppress(TallyhouseError):
                self.tagged(await self.shard_of(job)(DescribeJob(job=job.id), JobInfo))

    async def convert(self, size: int, work: Callable[[], T]) -> T:
        self.hold(size)
        return await self.site.load.convert(self.job_name, size, work)

    async def render_large(self, order: large.Order, pages: AsyncIterator[bytes]) -> None:
        await self._large_cleanup.aclose()
        self.allow(RENDER_S, Unavailable(f"the seal was not rendered within {RENDER_S:g} s"))
        beating = asyncio.create_task(self._keep_alive())
        try:
            await self._large_cleanup.enter_async_context(self.site.load.large_seals.take(self.viewer))
            self._large = await self._large_cleanup.enter_async_context(large.rendered(order, pages))
        finally:
            beating.cancel()
        self.allow(ANSWER_S, Unavailable(_STUCK))

    async def _keep_alive(self) -> None:
        """A stream's reader leaves when it is silent. It may have been quiet for long already."""
        with contextlib.suppress(ConnectionError):
            while self.is_stream:
                await asyncio.sleep(KEEP_ALIVE_S / 4)
                await self.begin(EVENTS)
                await self.response.write(KEEP_ALIVE)

    async def read(self, shape: type) -> None:
        """Take the body as that shape, with its `input` encoded."""
        data = await self.read_bytes(BODY_BYTES, BODY_S)
        self.body = await self.site.load.parse(self.viewer, self.job_name, data, shape)

    async def read_bytes(self, most_bytes: int, most_s: float) -> bytearray:
        limits.check_size("the body", self.request.content_length or 0, most_bytes)
        if self.request.headers.get("Content-Encoding", "identity") != "identity":
            raise Invalid("send the body uncompressed")
        self.allow(most_s, Refused(Invalid(f"the body did not arrive within {most_s:g} s"), 408))
        if self.request.headers.get("Expect", "").lower() == "100-continue" and self.request.transport:
            self.request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        data = bytearray()
        try:
            async for chunk in self.request.content.iter_any():
                limits.check_size("the body so far", len(data) + len(chunk), most_bytes)
                self.hold(len(chunk))
                data += chunk
        except BAD_HTTP:
            raise Invalid("the body's chunks are malformed") from None
        self.allow(ANSWER_S, Unavailable(_STUCK))
        return data

    async def reply(self, body: bytes, media: str) -> None:
        self.hold(len(body))
        self.response.content_length = len(body) + (self._large.size - len(large.MARK) if self._large else 0)
        await self.begin(media)
        await self.write(body)

    async def begin(self, media: str) -> None:
        if not self.response.prepared:
            self.response.headers["Content-Type"] = media
            await self.response.prepare(self.request)

    async def write(self, data: bytes) -> None:
        self.between_writes = False
        if self._large:
            before, _, data = data.partition(large.MARK)
            await self._write(before)
            async for chunk in self._large.chunks():
                await self._write(chunk)
            self._large = None
            await self._large_cleanup.aclose()
        await self._write(data, is_last=True)
        self.between_writes = True
        self.allow(ANSWER_S, Unavailable(_STUCK))

    async def _write(self, data: bytes, is_last: bool = False) -> None:
        for start in range(0, len(data), CHUNK_BYTES):
            self.allow(UNREAD_S, Unavailable("cut off for not reading"))
            self.between_writes = is_last and start + CHUNK_BYTES >= len(data)
            await self.response.write(data[start : start + CHUNK_BYTES])
