"""Imports a handler's modules in an interpreter that then ends, to learn what fresh libraries hold."""

import asyncio
import gc
import os
import pickle
import signal
import socket
import sys
from contextlib import suppress

from tallyhouse.errors import Invalid
from tallyhouse.worker import launcher, launcher_link
from tallyhouse.worker.isolation.imports import Imports, explain
from tallyhouse.worker.isolation.outline import Outline, Reader
from tallyhouse.worker.process import no_serving, private


async def rehearse(imports: Imports) -> tuple[list[str], Outline]:
    """The modules of libraries that such a process has, and their outline."""
    if not imports.of_libraries:
        return [], []
    loop, reply = asyncio.get_running_loop(), bytearray()
    ours, theirs = map(private, socket.socketpair())
    with ours:
        with theirs:
            pid = launcher_link.start_interpreter(__name__, theirs.fileno(), ours.fileno())
        try:
            ours.setblocking(False)
            with suppress(ConnectionError):
                await loop.sock_sendall(ours, pickle.dumps(imports))
                while data := await loop.sock_recv(ours, 1 << 20):
                    reply += data
        finally:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            launcher.kill_group(pid)
            launcher_link.wait_for(pid)
    try:
        found: tuple[list[str], Outline] | str = pickle.loads(reply)
    except (EOFError, pickle.UnpicklingError):
        found = "a fresh interpreter died while it imported the handler's modules"
    if isinstance(found, str):
        raise Invalid(found)
    return found


def main(descriptor: int) -> None:
    """It ends with no exit function run, since one might save empty results."""
    launcher.lead_group()
    for number in 0, 1, 2:
        os.dup2(os.open(os.devnull, os.O_WRONLY), number)
    link = private(socket.socket(fileno=descriptor))
    link.settimeout(None)
    link.set_inheritable(False)
    with link.makefile("rwb") as worker:
        found: object
        try:
            with no_serving():
                found = _outline(pickle.load(worker))
        except BaseException as error:
            found = explain(error)
        pickle.dump(found, worker)
    launcher.kill_group(0)


def _outline(imports: Imports) -> tuple[list[str], Outline]:
    gc.disable()
    imports.run()
    modules = [
        name for name in imports.of_libraries if getattr(sys.modules.get(name), "__name__", None) == name
    ]
    return modules, Reader(modules).outline()
