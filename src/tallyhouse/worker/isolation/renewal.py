"""What pickle cannot copy, but a process can have anew: a lock, a pool, a log that is appended to."""

import asyncio
import csv
import ctypes
import gc
import io
import mmap
import os
import queue
import socket
import ssl
import sys
import threading
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np

from tallyhouse.worker.process import DESCRIPTORS

OPEN_FILE = "open file"
HANDLES = {"fd", "fileno", "handle"}
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_CSV_WRITER = type(csv.writer(io.StringIO()))
_QUEUES = (queue.Queue, queue.SimpleQueue, asyncio.Queue)
_KINDS: list[tuple[Any, str]] = [
    (_QUEUES, "a queue"),
    (socket.socket, "a connection"),
    (threading.Thread, "a thread"),
    (Executor, "a pool"),
    (mmap.mmap, "mapped memory"),
]
_SHARED_BY_FORKS = {"connection", "heap", "queues", "shared_memory", "sharedctypes", "synchronize"}
_TLS = "check_hostname", "verify_mode", "verify_flags", "options", "minimum_version", "maximum_version"


class Unsendable(Exception):
    """`is_shared` if it is there to be shared, so that a process could not do with one of its own."""

    def __init__(self, what: str, is_shared: bool = False, variable: str | None = None) -> None:
        super().__init__(what)
        self.what, self.is_shared = what, is_shared
        self.variable = variable  # that holds it


def reduce(value: Any) -> tuple[Any, ...] | None:
    """As `__reduce__` would, or None for an ordinary object. It refuses one whose copy would lose data."""
    kind = type(value)
    package, _, module = str(getattr(kind, "__module__", "")).partition(".")
    if value is os.environ:
        return getattr, (os, "environ")
    for name in "stdout", "stderr":
        if value is getattr(sys, name) or value is getattr(sys, f"__{name}__"):
            return getattr, (sys, name)
    if kind in _LOCKS:
        return _LOCKS[kind], ()
    if kind is threading.Condition:
        return kind, (value._lock,)
    if kind is ThreadPoolExecutor:
        busy = "_work_queue", "_idle_semaphore", "_threads"
        return kind, (), {name: each for name, each in vars(value).items() if name not in busy}
    if package.startswith("httpcore") and hasattr(kind, "connections"):  # the pool of an httpx client
        return object.__new__, (kind,), vars(value) | {"_connections": [], "_requests": []}
    if package == "jinja2" and kind.__name__ == "LRUCache":  # whose keys are weak
        return kind, (value.capacity,)
    if kind is _CSV_WRITER:
        return _reduce_writer(value)
    if kind is ssl.SSLContext:
        return _reduce_tls(value)
    if package == "truststore" and issubclass(kind, ssl.SSLContext):  # it only wraps one
        return kind, (value.protocol,), vars(value)
    if issubclass(kind, io.IOBase) and kind not in (io.StringIO, io.BytesIO):
        return _reduce_file(value)
    if package == "multiprocessing" and module in _SHARED_BY_FORKS:
        raise Unsendable(f"a multiprocessing {kind.__name__}", is_shared=True)
    while issubclass(type(value), np.ndarray | memoryview):  # a copy would lose what is written to it
        value = value.obj if isinstance(value, memoryview) else value.base
    if issubclass(type(value), ctypes.Array) and hasattr(value, "_wrapper"):
        raise Unsendable("a multiprocessing Array", is_shared=True)
    for kinds, what in _KINDS:
        if issubclass(type(value), kinds):
            raise Unsendable(what, is_shared=kinds is _QUEUES)
    return None


def refuse_handle(value: Any) -> None:
    """An object that guards such a number with a lock has a file or a pointer in it."""
    attributes: dict[str, object] = {}
    with suppress(AttributeError):
        attributes = object.__getattribute__(value, "__dict__") if type(value).__dictoffset__ else {}
    if any(type(each) in _LOCKS for each in attributes.values()):
        for name, each in attributes.items():
            if type(each) is int and each >= 0 and name.lstrip("_") in HANDLES:
                raise Unsendable(f"a {type(value).__name__} with the descriptor `{name}`")


def _reduce_file(file: Any) -> tuple[Any, ...]:
    """Only appending is the same from many processes as from one."""
    mode, name = getattr(file, "mode", ""), getattr(file, "name", None)
    is_log = type(file) in (io.TextIOWrapper, io.BufferedWriter, io.FileIO) and mode in ("a", "at", "ab")
    if is_log and not file.closed and os.path.exists(path := os.readlink(f"{DESCRIPTORS}/{file.fileno()}")):
        file.flush()
        return _open_log, (path, mode, 0) if mode == "ab" else (path, mode, 1, file.encoding, file.errors)
    what = f"the {OPEN_FILE} {name}" if isinstance(name, str) else f"an {OPEN_FILE}"
    raise Unsendable(what, is_shared=mode in ("r+", "rb+", "r+b"))


def _reduce_writer(writer: Any) -> tuple[Any, ...] | None:
    files = (getattr(each, "__self__", None) for each in gc.get_referents(writer))  # it holds only `write`
    log = next(
        (each for each in files if getattr(each, "mode", "") in ("a", "at") or each is sys.stdout), None
    )
    options = {
        name: getattr(writer.dialect, name) for name in dir(writer.dialect) if not name.startswith("_")
    }
    return None if log is None else (partial(csv.writer, **options), (log,))


def _open_log(*args: Any) -> object:
    return open(*args)


def _reduce_tls(context: ssl.SSLContext) -> tuple[Any, ...]:
    trusted, held = context.get_ca_certs(binary_form=True), context.cert_store_stats()
    if held["crl"] or held["x509"] > len(trusted) or _has_key(context):
        raise Unsendable("a TLS context with a certificate of its own")
    ciphers = ":".join(each["name"] for each in context.get_ciphers())
    settings = {name: getattr(context, name) for name in _TLS}
    return _new_tls, (context.protocol, b"".join(sorted(trusted)), ciphers), (None, settings)


def _new_tls(protocol: int, trusted: bytes, ciphers: str) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.set_ciphers(ciphers)
    if trusted:
        context.load_verify_locations(cadata=trusted)
    return context


def _has_key(context: ssl.SSLContext) -> bool:
    """No method tells. But only with a key can it answer a greeting, which is tried in memory."""
    greeting, asking = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(ssl.SSLWantReadError):
        asking.wrap_bio(ssl.MemoryBIO(), greeting, server_hostname="any").do_handshake()
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).wrap_bio(greeting, ssl.MemoryBIO(), server_side=True)
    server.context = context
    try:
        server.do_handshake()
    except ssl.SSLError as error:
        return isinstance(error, ssl.SSLWantReadError)
    return True
