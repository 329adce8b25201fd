"""Runs one node: decides which processes it should have, and the order in which they stop.

The supervisor imports everything once and forks, so a child starts in milliseconds and shares those pages.
To stay safe to fork it has no threads, sockets or event loop; a child follows the view on its behalf.
"""

import logging
import os
import signal
import tempfile
from asyncio import Event
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from time import monotonic

from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.gateway import server as gateway
from tallyhouse.gateway.crowding import FIRST_GATEWAYS, MORE_GATEWAYS
from tallyhouse.model.view import FRONT_PORT, HTTP_PORT, REPLICA_PORT, STORE_PORT, WORKER_PORT
from tallyhouse.node import front, porter, watcher
from tallyhouse.node.binding import choose_host
from tallyhouse.node.children import Children
from tallyhouse.node.garbage import allow_for
from tallyhouse.node.lock import locked
from tallyhouse.node.logs import log_as
from tallyhouse.node.old_view import judge_old_view
from tallyhouse.node.ports import check_free
from tallyhouse.node.process import Main, keep_one_arena
from tallyhouse.replica import server as replica
from tallyhouse.storage.folder import MemoryFolder, sync_path
from tallyhouse.store import server as store

STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
SIGNALS = {*STOP_SIGNALS, signal.SIGCHLD, watcher.VIEW_SAVED, watcher.VIEW_REPLACED, MORE_GATEWAYS}
# Workers move while leaders can still answer them.
STOP_ORDER = "gateway", "replica", "porter", "front", "store", "watcher"
IDLE_S = 60.0
LOOK_UP_AGAIN_S = 2.0

log = logging.getLogger(__name__)


def serve(config: NodeConfig) -> None:
    """Returns once SIGTERM or SIGINT has stopped the node."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    keep_one_arena()
    log_as(config.name, "supervisor")
    with locked(config):
        _prepare(config)
        if not _choose_address(config):
            return
        gateways = config.settings.gateways or min(FIRST_GATEWAYS, config.gateways)
        children, wanted = Children(config), _wanted(config, gateways)
        log.info("serving on %s:%d", *config.listen(FRONT_PORT), extra={"tls": bool(config.server_tls())})
        while True:
            children.converge(wanted)
            received = _wait(children)
            if received in STOP_SIGNALS:
                break
            if received == watcher.VIEW_REPLACED:
                children.restart_all()
            if received == MORE_GATEWAYS:
                gateways = config.gateways
            if received in (watcher.VIEW_SAVED, watcher.VIEW_REPLACED, MORE_GATEWAYS):
                wanted = _wanted(config, gateways)
        _stop(children, wanted)


def _groups(config: NodeConfig) -> list[int]:
    view = config.view()
    return [group for group in range(len(view.groups)) if config.name in view.holders(group)]


def _wanted(config: NodeConfig, gateways: int) -> dict[str, Main]:
    def numbered(main: Callable[[NodeConfig, Event, int], Awaitable[None]], number: int) -> Main:
        return lambda config, stop: main(config, stop, number)

    serve_workers = partial(gateway.main, siblings=gateways)
    serve_group = partial(replica.main, allow_for=allow_for)
    return {
        "porter": porter.main,
        **{f"replica-{group}": numbered(serve_group, group) for group in _groups(config)},
        **{f"gateway-{index}": numbered(serve_workers, index) for index in range(gateways)},
        "front": front.main,
        "store": store.main,
        "watcher": watcher.main,
    }


def _wait(children: Children) -> int | None:
    info = signal.sigtimedwait(SIGNALS, min(max(children.due - monotonic(), 0), IDLE_S))
    return info.si_signo if info else None


def _stop(children: Children, wanted: dict[str, Main]) -> None:
    log.info("stopping; Ctrl-C stops at once")
    for kind in STOP_ORDER:
        wanted = {name: main for name, main in wanted.items() if not name.startswith(kind)}
        children.converge(wanted)
        while children.names - wanted.keys():
            if _wait(children) == signal.SIGINT:
                return
            children.converge(wanted)
    log.info("stopped")


def _prepare(config: NodeConfig) -> None:
    """Fail now, in one clear line, on what would otherwise be a child's crash loop."""
    try:
        config.data.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise Invalid(f"cannot create {config.data}: {error.strerror}") from None
    try:
        MemoryFolder(config.marks).make()
    except OSError as error:
        cure = "remove it, or set `marks` in node.toml"
        raise Invalid(f"cannot use {config.marks}: {error.strerror}; {cure}") from None
    for folder in config.data, config.marks:
        if not os.access(folder, os.R_OK | os.W_OK | os.X_OK):
            raise Invalid(f"this user cannot write to {folder}")
    listed = config.view().nodes.get(config.name)
    if not _groups(config) and (listed is None or listed.replicas):
        _check_room(config)
    _sync_given_files(config)
    with suppress(OSError):  # the disk is failing, and says so elsewhere
        judge_old_view(config)


def _check_room(config: NodeConfig) -> None:
    """With no replica to report a full disk, the node would be given some, and never start them."""
    try:
        with tempfile.TemporaryFile(dir=config.data, buffering=0) as trial:
            trial.write(bytes(1))
            os.fsync(trial)
    except OSError as error:
        raise Invalid(f"cannot write to {config.data}: {error.strerror}") from None


def _choose_address(config: NodeConfig) -> bool:
    """Returns False if it is told to stop while it waits for a name server."""
    while True:
        try:
            config.listen_on(choose_host(config))
            break
        except Unavailable as error:
            log.warning("%s; it will try again, unless you set `listen` in node.toml", error)
            if signal.sigtimedwait(STOP_SIGNALS, LOOK_UP_AGAIN_S):
                return False
    for offset in FRONT_PORT, HTTP_PORT, WORKER_PORT, STORE_PORT, REPLICA_PORT:
        check_free(*config.listen(offset))
    return True


def _sync_given_files(config: NodeConfig) -> None:
    """Whoever copied the folder here may have left it unsynced. Replicas judge any file that fails."""
    tops = {config.folder.resolve(), config.data.resolve()}
    paths = {path for top in tops for path in (top, *top.parents, *top.rglob("*"))}
    for path in paths:
        with suppress(OSError):
            if path.is_file() or path.is_dir():
                sync_path(path)
