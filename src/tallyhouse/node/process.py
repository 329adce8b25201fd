"""Forks one of a node's processes and gives it the start-up that they all share."""

import asyncio
import ctypes
import gc
import logging
import os
import resource
import signal
import sys
from collections.abc import Awaitable, Callable

import numpy.ma  # noqa: F401  NumPy would import it at the first `unique`, and stall a failover for 0.1 s
import uvloop

from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import TallyhouseError
from tallyhouse.node.garbage import collect_steadily, trim_steadily
from tallyhouse.node.logs import log_as

Main = Callable[[NodeConfig, asyncio.Event], Awaitable[None]]

TITLE = "th-"  # begins each child's name in ps and top
SWITCH_S = 0.001  # the longest that a disk thread may keep the interpreter from the loop
MAP_BYTES = 16 << 20
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_THP_DISABLE = 1, 15, 41
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8

log = logging.getLogger(__name__)


def fork_process(config: NodeConfig, name: str, main: Main) -> int:
    """The child's pid. The caller has no event loop, no thread but its log's, and its signals blocked."""
    parent = os.getpid()
    gc.freeze()  # the child's collector then leaves the shared pages alone
    if pid := os.fork():
        return pid
    status = 1
    try:
        log_as(config.name, name)
        tie_to(parent, name)
        _tune()
        uvloop.run(_run(config, main))
        status = 0
    except* TallyhouseError as errors:
        log.error("%s", _first(errors))
    except* BaseException:
        log.exception("crashed")
    finally:
        logging.shutdown()
        os._exit(status)


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


def tie_to(parent: int, name: str) -> None:
    """Name this process, and have it die with its parent."""
    libc = ctypes.CDLL(None)
    libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    libc.prctl(_PR_SET_NAME, f"{TITLE}{name}".encode())
    if os.getppid() != parent:
        raise TallyhouseError("the supervisor died while this process was starting")


def keep_one_arena() -> None:
    """Before any thread starts. malloc_trim leaves the top of a thread's own arena resident."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # musl has none
        mallopt(_M_ARENA_MAX, 1)


def _tune() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    sys.setswitchinterval(SWITCH_S)
    # Touching fresh memory is slow on virtual machines, so what is freed is kept for the next batch.
    libc = ctypes.CDLL(None)
    if mallopt := getattr(libc, "mallopt", None):  # musl has none
        mallopt(_M_MMAP_THRESHOLD, MAP_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * MAP_BYTES)
    libc.prctl(_PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (1, 0, 0, 0)))  # one huge page can take milliseconds


async def _run(config: NodeConfig, main: Main) -> None:
    stop = asyncio.Event()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches everyone; the supervisor orders the stop
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    collect_steadily()
    trim_steadily()
    await main(config, stop)
