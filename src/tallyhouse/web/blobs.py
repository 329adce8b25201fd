"""Operations on blobs. Their bytes pass through this node, and a thread moves them to or from the store."""

import asyncio
from collections.abc import Iterator
from functools import partial

from tallyhouse import limits, values
from tallyhouse.aggregates.encoded import json_of
from tallyhouse.blobs import Blob, Stub
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobInfo
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import on_job
from tallyhouse.web.replies import BINARY

BLOB_BYTES = 64 * limits.MIB  # in one request. A larger one goes straight to the store, by a signed URL.
BLOB_S = 60.0
JSON_BYTES = 8 * limits.MIB  # of a stored value, as encoded


@on_job
async def put_blob(x: Exchange, job: JobInfo) -> object:
    """Store the body's bytes. The reply can be any part of any number of this job's inputs."""
    if x.body is None:
        x.body = await x.read_bytes(BLOB_BYTES, BLOB_S)
    async with x.site.load.transfers.take(x.viewer):
        return values.to_json(await x.blobs_of(job).put(x.body))


@on_job
async def get_blob(x: Exchange, job: JobInfo) -> None:
    """A blob's bytes. If they turn out not to have their hash, the reply is cut short."""
    stub = _stub(x)
    x.response.content_length = stub.size
    async with x.site.load.transfers.take(x.viewer):
        await x.blobs_of(job).on_a_thread(partial(_stream, x, asyncio.get_running_loop(), stub))
    await x.begin(BINARY)


def _stream(x: Exchange, loop: asyncio.AbstractEventLoop, stub: Stub, blobs: Blobs) -> None:
    """The last chunk waits for the check. Once any has gone, there is no second attempt."""

    async def write(chunk: bytes) -> None:
        await x.begin(BINARY)
        await x.write(chunk)

    def take(chunks: Iterator[bytes]) -> None:
        if x.response.prepared:
            raise ConnectionError("the store's reply was cut short")
        held = next(chunks, b"")
        for chunk in chunks:
            asyncio.run_coroutine_threadsafe(write(held), loop).result()
            held = chunk
        asyncio.run_coroutine_threadsafe(write(held), loop).result()

    blobs.store.download(stub.reference, take)


@on_job
async def get_blob_value(x: Exchange, job: JobInfo) -> bytes:
    """The part of a value that a blob stands for, as JSON."""
    stub = _stub(x)
    limits.check_size("the stored value", stub.size, JSON_BYTES)
    x.hold(stub.size)
    async with x.site.load.transfers.take(x.viewer):
        data = await x.blobs_of(job).read(Blob(stub))

    def render() -> bytes:
        try:
            return b'{"value":%b}' % bytes(json_of(values.encode(data) if stub.summary is None else data))
        except ValueError:
            raise Invalid("that blob holds no value") from None

    return await x.convert(stub.size, render)


def _stub(x: Exchange) -> Stub:
    try:
        return Stub.from_json(x.path.blob)
    except ValueError as error:
        raise Invalid(f"bad URL: {error}") from None
