"""Streams the bytes of a folder's signed URLs. The disk's work is all on threads."""

import errno
import os
from contextlib import suppress

from aiohttp import web

from tallyhouse import limits
from tallyhouse.errors import Conflict, Invalid, TooLarge
from tallyhouse.store.folder import Folder
from tallyhouse.web.connection import Connection
from tallyhouse.web.replies import HEADERS, Refused

PIECE_BYTES = limits.MIB
STALL_S = 60.0  # for a piece, before the connection is cut


async def receive(
    folder: Folder, path: str, size: int, request: web.BaseRequest, connection: Connection
) -> web.Response:
    if request.content_length != size:
        raise Invalid(f"the URL is for {size:,} bytes; send that as Content-Length")
    try:
        await _receive(folder, path, size, request, connection)
    except FileExistsError:
        raise Refused(Conflict("the object is already there, and is never replaced"), 412) from None
    except TooLarge as error:
        raise Refused(error, 507) from None
    except ConnectionError:
        raise
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise Refused(TooLarge(f"the store has no room for {size:,} bytes"), 507) from None
        raise folder.outage(error) from None
    return web.Response(headers=HEADERS)


async def _receive(
    folder: Folder, path: str, size: int, request: web.BaseRequest, connection: Connection
) -> None:
    draft = await folder.on_disk(folder.begin, path, size)
    pieces, left = list[bytes](), size
    try:
        if request.headers.get("Expect", "").lower() == "100-continue":
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            request.writer.output_size = 0
        while left:
            connection.cut_in(STALL_S)
            if not (piece := await request.content.readany()):
                raise ConnectionResetError
            pieces.append(piece)
            left -= len(piece)
            if left and sum(map(len, pieces)) >= PIECE_BYTES:
                await folder.on_disk(draft.write, pieces)
                pieces = []
    except BaseException:
        await folder.on_disk(draft.close)
        raise
    await folder.on_disk(draft.finish, pieces)


async def send(
    folder: Folder, path: str, request: web.BaseRequest, connection: Connection
) -> web.StreamResponse:
    response = web.StreamResponse(headers={**HEADERS, "Content-Type": "application/octet-stream"})
    with await folder.in_reach(folder.open, path) as file:
        left = response.content_length = os.fstat(file.fileno()).st_size
        await response.prepare(request)
        with suppress(OSError):
            while left and (piece := await folder.on_disk(file.read, min(left, PIECE_BYTES))):
                connection.cut_in(STALL_S)
                await response.write(piece)
                left -= len(piece)
    if left:
        connection.cut()
    return response
