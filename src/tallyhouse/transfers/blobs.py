"""What a blob's methods, `put` and `seal.load` do, for drivers and handlers alike."""

import asyncio
import hashlib
import mmap
import os
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from copy import copy
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec
import numpy as np

from tallyhouse import limits, values
from tallyhouse.blobs import Blob, Stub, fetched_from
from tallyhouse.blocking import running_loop
from tallyhouse.errors import Damaged, Invalid
from tallyhouse.transfers.cache import Held, file_chunks, machine_cache
from tallyhouse.transfers.http import Chunks
from tallyhouse.transfers.memory import Memory
from tallyhouse.transfers.store import Body, Store
from tallyhouse.wire.objects import Content, Reference

AHEAD = 4  # values that are fetched at once, and so are in memory

Data = bytes | bytearray | memoryview | os.PathLike[str]
T = TypeVar("T")

_memory = Memory()
os.register_at_fork(after_in_child=partial(Memory.__init__, _memory))  # another thread may have had its lock


async def _at_once(data: bytes) -> bytes:
    return data


def body_of(chunks: Callable[[], Chunks], is_shared: bool = False) -> Body:
    running, size = hashlib.sha256(), 0
    for chunk in chunks():
        running.update(chunk)
        size += len(chunk)
    return Body(Content(size, running.digest(), is_shared), chunks)


def with_blobs_as(convert: Callable[[Blob], Any], value: Any) -> Any:
    if isinstance(value, Blob):
        return convert(value)
    if isinstance(value, list):
        return [with_blobs_as(convert, item) for item in value]
    if isinstance(value, dict):
        return {key: with_blobs_as(convert, item) for key, item in value.items()}
    if isinstance(value, values.Scored | values.Weighted):
        return type(value)(*with_blobs_as(convert, list(msgspec.structs.astuple(value))))
    return value


class Blobs:
    """The `Source` of one job's blobs. Its public methods are awaited where a loop is running."""

    def __init__(
        self,
        store: Store,
        job: int,
        *,
        caches: bool = False,
        blocks: bool = False,
        threads: Executor | None = None,
    ) -> None:
        """Unless it `caches`, only `path` uses a file. If it `blocks`, it always does."""
        self._scope = f"{store.nodes.cluster}/{job}"
        self.store, self._caches, self._blocks = store, caches, blocks
        self._threads = threads  # by default the loop's
        self._original: Blobs | None = None  # of a copy that lasts for one call

    def read(self, blob: Blob) -> Any:
        if not self._caches:
            return self.run(lambda blobs: blobs._read(blob.stub))
        key = self._scope, blob.stub.sha256
        if (data := _memory.get(key)) is not None:
            return _at_once(data) if running_loop() else data

        def read(blobs: Blobs) -> bytes:
            _memory.add(key, data := blobs._read(blob.stub))
            return data

        return self.run(read)

    def path(self, blob: Blob) -> Any:
        return self.run(lambda blobs: blobs.path_of(blob))

    def load(self, blob: Blob) -> Any:
        return self.run(lambda blobs: blobs.loaded(blob))

    def put(self, data: Data) -> Any:
        return self.run(lambda blobs: blobs._put(data))

    def run(self, work: Callable[[Self], T]) -> Any:
        return self.on_a_thread(work) if running_loop() and not self._blocks else work(self)

    async def on_a_thread(self, work: Callable[[Self], T]) -> T:
        ended, mine = threading.Event(), copy(self)
        mine._original = self
        mine.store = self.store.while_wanted(lambda: not ended.is_set())
        try:
            return await asyncio.get_running_loop().run_in_executor(self._threads, work, mine)
        finally:
            ended.set()

    def decode(self, data: bytes) -> Any:
        """A value that may be in the store as a whole. It always blocks."""
        if stub := values.stored_value(data):
            return self._value(stub)
        with fetched_from(self._original or self):
            return values.decode(data)

    def hold(self, reference: bytes) -> Held:
        def fill(held: Held) -> None:
            self.store.download(reference, held.write)

        return machine_cache().get(self._scope, Reference.unpack(reference), fill, self.store.check_wanted)

    def path_of(self, blob: Blob) -> Path:
        if not isinstance(blob.held, Held):
            blob.held = self.hold(blob.stub.reference)
        return blob.held.path

    def loaded(self, value: Any) -> Any:
        """With what each of its blobs stands for in place of that."""
        return with_blobs_as(self._loaded, value)

    def _loaded(self, blob: Blob) -> Any:
        if blob.stub.summary is None:
            return self._read(blob.stub)
        return self.loaded(self._value(blob.stub)) if blob.stub.parts else self._value(blob.stub)

    def with_paths(self, value: Any) -> Any:
        """Only stored values are loaded. A blob of plain bytes stays one, and gets its file."""
        return with_blobs_as(self._with_path, value)

    def _with_path(self, blob: Blob) -> Any:
        if blob.stub.summary is not None:
            return self.with_paths(self._value(blob.stub))
        self.path_of(blob)
        return blob

    def each_loaded(self, items: list[Any]) -> Iterator[Any]:
        if len(items) == 1:
            yield self.loaded(items[0])
            return
        coming: deque[Future[Any]] = deque()
        with ThreadPoolExecutor(AHEAD, "tallyhouse-load") as pool:
            for item in items:
                coming.append(pool.submit(self.loaded, item))
                if len(coming) == AHEAD:
                    yield coming.popleft().result()
            while coming:
                yield coming.popleft().result()

    def _read(self, stub: Stub) -> bytes:
        if not self._caches:
            return self.store.download(stub.reference, b"".join, in_one=True)
        held = self.hold(stub.reference)
        held.file.seek(0)
        return held.file.readall()

    def _value(self, stub: Stub) -> Any:
        data: bytes | memoryview
        if not self._caches:
            data = np.empty(stub.size, np.uint8).data  # NumPy asks for huge pages, which halves the time
            self.store.download(stub.reference, partial(_gather, data))
        elif stub.size > limits.VALUE_BYTES:
            held = self.hold(stub.reference)
            data = memoryview(mmap.mmap(held.file.fileno(), 0, access=mmap.ACCESS_READ))
        else:
            data = self._read(stub)
        try:
            with fetched_from(self._original or self):
                return values.decode(data)
        except ValueError as error:
            raise Damaged(f"a stored object is no value: {error}") from None

    def _put(self, data: Data) -> Blob:
        chunks: Callable[[], Chunks]
        if isinstance(data, os.PathLike):
            size, chunks = os.stat(data).st_size, partial(file_chunks, data)
        elif isinstance(data, bytes | bytearray | memoryview):
            whole = bytes(data)
            size, chunks = len(whole), lambda: [whole]
        else:
            raise Invalid(f"put takes bytes, or a file as a pathlib.Path, and not a {type(data).__name__}")
        limits.check_size("the blob", size, limits.OBJECT_BYTES)
        body = body_of(chunks, is_shared=True)
        if isinstance(data, os.PathLike):
            body = body._replace(chunks=lambda: _unchanged(chunks(), body.content, data))
        [reference] = self.store.upload([body])
        with fetched_from(self._original or self):
            return Blob(Stub(reference))


def _gather(into: memoryview, chunks: Chunks) -> None:
    at = 0
    for chunk in chunks:
        np.frombuffer(into, np.uint8)[at : at + len(chunk)] = np.frombuffer(chunk, np.uint8)[: len(into) - at]
        at += len(chunk)


def _unchanged(chunks: Chunks, content: Content, path: os.PathLike[str]) -> Chunks:
    """A file is read once for its hash, and again to be sent. Its end is held back until they agree."""
    running, last = hashlib.sha256(), b""
    for chunk in chunks:
        running.update(chunk)
        yield last
        last = bytes(chunk)
    if running.digest() != content.sha256:
        raise Invalid(f"{os.fspath(path)} changed while it was being uploaded")
    yield last
