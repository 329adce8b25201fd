"""The store's process: an HTTP listener, which checks each request's token or signature before all else."""

import asyncio
import logging
import os
from contextlib import closing, suppress
from functools import partial
from typing import Any

import msgspec
from aiohttp import web

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import next_beat, running
from tallyhouse.config.files import write_file
from tallyhouse.config.node import NodeConfig
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, NotFound, TallyhouseError, TooLarge, Unavailable
from tallyhouse.front.router import Router
from tallyhouse.model.view import CATALOG, STORE_PORT
from tallyhouse.store import tenancy, transfers
from tallyhouse.store.backend import Backend
from tallyhouse.store.calls import Calls, ObjectCall
from tallyhouse.store.folder import ROUTE, Folder
from tallyhouse.store.opening import open_store
from tallyhouse.store.sweeper import Sweeper
from tallyhouse.store.tenancy import Tenancy
from tallyhouse.web.connection import GREET_S, IDLE_S, STRANGERS, Connection, Connections
from tallyhouse.web.replies import HEADERS, JSON, refusal
from tallyhouse.wire import objects
from tallyhouse.wire.transport.handshakes import serve

NICENESS = 10  # so that transfers take only the CPU that rounds leave
LOOK_S = 1.0  # for a store, while the cluster has none
CHECK_S = 2.0
SILENT_S = 10.0  # after which the store is said to be out of reach
BODY_BYTES = 64 << 10
CALL_S = 330.0  # which is enough for a bucket to copy the largest object
NO_STORE = (
    "this cluster has no store for large values; give it one with `--store`, in `init` or `cluster set`"
)

_CALLS: dict[str, type[ObjectCall]] = {
    objects.UPLOADS: objects.Upload,
    objects.CONFIRMATIONS: objects.Confirm,
    objects.DOWNLOADS: objects.Download,
}

log = logging.getLogger(__name__)


class Server:
    def __init__(self, config: NodeConfig) -> None:
        self._config, self._router = config, Router(Mesh(config, "front"))
        self._mesh = self._router.mesh
        self._store = Tenancy("", "")
        self._last = tenancy.remembered(config)
        self._opened: tuple[Backend, Calls] | None = None
        self._alarm: str | None = None

    async def listen(self) -> asyncio.Server:
        connect = partial(Connection, web.Server(self._handle), Connections())
        return await serve(
            self._config.listen(STORE_PORT), connect, self._config.server_tls(), GREET_S, STRANGERS
        )

    async def run(self) -> None:
        """It makes no link until there is a store."""
        while not self._config.store(self._config.view()):
            await next_beat(LOOK_S)
        self._mesh.learn(self._config.view())
        async with running(self._mesh.run(), self._sweep()):
            while True:
                await self._check()
                await next_beat(CHECK_S)

    def _open(self) -> tuple[Backend, Calls]:
        if not self._opened and self._config.store(self._config.view()):
            self._mesh.learn(self._config.view())
        if not (store := self._config.store(self._mesh.view)):
            raise TooLarge(NO_STORE)
        wanted = Tenancy(self._mesh.view.store, store)
        tenancy.check_followed(self._config, self._last, wanted)
        if self._opened is None or wanted != self._store:
            backend = open_store(self._config, store, wanted.name)
            if isinstance(backend, Folder):
                backend.has_marked, backend.members = wanted == self._last, self._members
            self._store, self._opened = wanted, (backend, Calls(self._router, backend))
        return self._opened

    @property
    def _members(self) -> list[str]:
        """The catalog's, since a node that was added need never have started."""
        return self._mesh.view.groups[CATALOG]

    async def _check_store(self) -> None:
        backend, used = self._open()[0], self._store
        await backend.check(self._members)
        if used != self._last:
            with suppress(OSError):
                await asyncio.to_thread(tenancy.remember, self._config, used)
                self._last = used

    async def _sweep(self) -> None:
        sweeper = Sweeper(self._router)
        while True:
            await next_beat(CHECK_S)
            with suppress(TallyhouseError):
                await sweeper.sweep(self._open()[0])

    async def _check(self) -> None:
        try:
            async with asyncio.timeout(SILENT_S):
                await self._check_store()
            alarm = ""
        except TimeoutError:
            alarm = f"the store {self._store.place} has not answered for {SILENT_S:g} s"
        except TallyhouseError as error:
            alarm = str(error)
        if self._alarm is None or bool(alarm) != bool(self._alarm):
            self._alarm = alarm
            log.log(logging.WARNING if alarm else logging.INFO, "%s", alarm or "the store is in reach")
            with suppress(OSError):
                await asyncio.to_thread(write_file, self._config.store_alarm, alarm)

    async def _handle(self, request: web.BaseRequest) -> web.StreamResponse:
        connection = request.protocol
        assert isinstance(connection, Connection)
        try:
            operation = self._transfer if request.path.startswith(ROUTE) else self._call
            response = await operation(request, connection)
            connection.cut_in(IDLE_S)
            return response
        except TallyhouseError as error:
            response = refusal(error)
        except ConnectionError:
            response = refusal(Unavailable("the connection was lost"))
        response.force_close()
        connection.cut_in(GREET_S)
        return response

    async def _transfer(self, request: web.BaseRequest, connection: Connection) -> web.StreamResponse:
        folder, path = self._open()[0], request.path.removeprefix(ROUTE)
        if not isinstance(folder, Folder):
            raise NotFound("this cluster's store serves its own objects")
        size = folder.check_url(request.method, path, request.query)
        job = path.rpartition("/")[0]
        connection.keep(Token(job, "url", job))
        if request.method == "PUT":
            return await transfers.receive(folder, path, size, request, connection)
        return await transfers.send(folder, path, request, connection)

    async def _call(self, request: web.BaseRequest, connection: Connection) -> web.Response:
        if request.method != "POST" or (kind := _CALLS.get(request.path)) is None:
            raise NotFound(f"this port takes only a POST to {', '.join(_CALLS)}")
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        connection.keep(self._config.authorize(token, self._mesh.view))
        connection.cut_in(GREET_S)
        codec: Any = msgspec.json if request.content_type == JSON else msgspec.msgpack
        if not 0 < (request.content_length or 0) <= BODY_BYTES:
            raise Invalid(f"the body must have a Content-Length of at most {BODY_BYTES:,}")
        try:
            call = codec.decode(await request.content.read(), type=kind)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise (
                error.__cause__ if isinstance(error.__cause__, TooLarge) else Invalid(str(error))
            ) from None
        connection.cut_in(CALL_S)
        backend, calls = self._open()
        if self._alarm and kind is objects.Upload:  # or each attempt in an outage would lease a name
            await backend.check(self._members)
        reply = await calls.answer(self._config.authorize(token, self._mesh.view), call)
        media = JSON if codec is msgspec.json else "application/msgpack"
        return web.Response(body=codec.encode(reply), headers={**HEADERS, "Content-Type": media})


async def main(config: NodeConfig, stop: asyncio.Event) -> None:
    os.nice(NICENESS)
    server = Server(config)
    with closing(await server.listen()):
        async with running(server.run()):
            await stop.wait()
