"""The HTTP listener: checks each request's token before anything else, and runs its operation."""

import asyncio
import contextlib
import traceback
from functools import partial
from importlib.resources import files

from aiohttp import web
from msgspec.json import encode

from tallyhouse.config.tokens import Token, id_of
from tallyhouse.errors import Stale, TallyhouseError, Unauthorized
from tallyhouse.front.api import Front
from tallyhouse.web import tags
from tallyhouse.web.connection import GREET_S, IDLE_S, STRANGERS, Connection
from tallyhouse.web.exchange import UNREAD_S, Exchange
from tallyhouse.web.openapi import describe
from tallyhouse.web.replies import EVENTS, JSON, Refused, problem, refusal
from tallyhouse.web.routes import API, Route, choose, fixed
from tallyhouse.web.seals import event
from tallyhouse.web.site import Site
from tallyhouse.wire.transport.handshakes import serve

_MEDIA = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}


class Web:
    def __init__(self, front: Front) -> None:
        self.site = Site(front)
        self._routes = [*API, fixed("/openapi.json", JSON, encode(describe())), *_dashboard()]
        self._authorized: set[Exchange] = set()

    async def listen(self, where: tuple[str, int]) -> asyncio.Server:
        server = web.Server(self._handle, handler_cancellation=True)
        connect = partial(Connection, server, self.site.connections)
        tls = self.site.front.config.server_tls()
        return await serve(where, connect, tls, GREET_S, STRANGERS)

    def token_ids(self) -> set[str]:
        return {id_of(x.token) for x in self._authorized}

    def cut_revoked(self) -> None:
        for x in self._authorized:
            try:
                self.site.front.authorize(x.token)
            except Unauthorized as error:
                x.allow(0, error)

    async def _handle(self, request: web.BaseRequest) -> web.StreamResponse:
        connection = request.protocol
        assert isinstance(connection, Connection)
        x, name = Exchange(self.site, request), "none"
        raw_path, _, raw_query = request.raw_path.partition("?")
        response, trusted, last_s = x.response, False, GREET_S
        try:
            route = choose(self._routes, request.method, raw_path)
            name = route.operation.__name__
            if route.role:
                x.claims = self._authorize(x.token, route.role)
                connection.keep(x.claims)
                trusted = True
            else:
                response.force_close()
            x.path, x.query = route.arguments(raw_path, raw_query)
            await self._run(route, x)
            last_s = UNREAD_S  # the end of its reply may still be waiting here
        except TallyhouseError as error:
            traceback.clear_frames(error.__traceback__)  # or a cycle keeps a refused body for long
            response = await _refuse(x, connection, error)
        except ConnectionError:
            connection.cut()
        finally:
            self.site.answered[name, response.status] += 1
            self.site.answered_teams[x.claims.team][name, response.status] += 1
        if not trusted or not request.content.is_eof():
            response.force_close()
        if trusted:
            connection.cut_in(last_s if response.keep_alive is False else IDLE_S)
        return response

    def _authorize(self, token: str, role: str) -> Token:
        front = self.site.front
        if not token:
            raise Unauthorized("send a profile's token in the header `Authorization: Bearer TOKEN`")
        front.config.authorize(token, front.mesh.view)
        try:
            return front.authorize(token, role)
        except Unauthorized as error:
            raise Refused(error, 403) from None

    async def _run(self, route: Route, x: Exchange) -> None:
        async with x.bounded():
            try:
                if route.role:
                    self._authorized.add(x)
                if route.body and route.body is not bytes:
                    await x.read(route.body)
                if route.role == "submitter":
                    x.match = tags.parse(x.request.headers.getall("If-Match", []))
                answer = await route.operation(x)
                if answer is not None:
                    await x.reply(answer if isinstance(answer, bytes) else encode(answer), route.media)
            except Stale:
                raise tags.stale() from None
            finally:
                self._authorized.discard(x)


async def _refuse(x: Exchange, connection: Connection, error: TallyhouseError) -> web.StreamResponse:
    """Once a reply has begun, only a stream that is between events has a way to say why it ends."""
    if not x.response.prepared:
        return refusal(error)
    x.response.force_close()
    if x.response.content_type == EVENTS and x.between_writes:
        connection.cut_in(GREET_S)
        with contextlib.suppress(ConnectionError):
            await x.response.write(event("error", problem(error)))
    else:
        connection.cut()
    return x.response


def _dashboard() -> list[Route]:
    routes = []
    for file in (files(__package__) / "static").iterdir():
        media = _MEDIA[file.name.rpartition(".")[2]] + "; charset=utf-8"
        routes.append(fixed("/" + file.name.removesuffix("index.html"), media, file.read_bytes()))
    return routes
