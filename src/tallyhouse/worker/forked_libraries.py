"""Makes the standard library's queues and pools work in an isolated process, or fail with advice.

A fork has copies of these objects, but none of the threads and processes that serve them. What it handed to
them would be lost, or never answered.
"""

import asyncio
import atexit
import logging.handlers
import multiprocessing.forkserver
import multiprocessing.pool
import multiprocessing.process
import multiprocessing.resource_tracker
import multiprocessing.util
import queue
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, NoReturn

from tallyhouse.errors import Invalid
from tallyhouse.worker import thread_queues
from tallyhouse.worker.inherited import instances
from tallyhouse.worker.shared_files import ADVICE

_LEAST_WAIT_S = 0.05  # in which an idle pool ends
_multiprocessing: Any = multiprocessing  # whose private parts these are


def forget_the_workers_helpers(readers: thread_queues.Readers) -> None:
    """In the forker, once."""
    atexit._clear()
    _multiprocessing.util._finalizer_registry.clear()
    _multiprocessing.process._children.clear()
    _multiprocessing.resource_tracker._resource_tracker._pid = None  # it is shared, but is no child of ours
    server = _multiprocessing.forkserver._forkserver
    server._forkserver_pid = server._forkserver_address = server._forkserver_alive_fd = None
    for pool in instances(ThreadPoolExecutor):
        unused = {"_work_queue": queue.SimpleQueue(), "_idle_semaphore": threading.Semaphore(0)}
        vars(pool).update(unused, _threads=set())
    for executor in instances(ProcessPoolExecutor):
        vars(executor)["submit"] = partial(_refuse, "a pool of processes")
    for workers in instances(multiprocessing.pool.Pool):
        if isinstance(workers, multiprocessing.pool.ThreadPool):
            _start_on_first_use(workers)
        else:
            vars(workers)["_check_running"] = partial(_refuse, "a pool of processes")
    thread_queues.require_readers(readers, partial(_refuse, "a queue for threads"))
    for items in instances(asyncio.Queue):
        if vars(items)["_getters"]:
            vars(items)["put_nowait"] = partial(_refuse, "a queue for asyncio tasks")
    for handler in instances(logging.handlers.BufferingHandler):
        handler.buffer.clear()  # the worker has those to write
    _log_without_listeners()


def start_process() -> None:
    """In each process, as `multiprocessing` does in its own."""
    _multiprocessing.util._run_after_forkers()


def wait_for_threads(wait_s: float) -> bool:
    """At a process's end, as the interpreter would: for pools' work, and threads that are no daemons."""

    def wait() -> None:
        for end_pools in reversed(vars(threading)["_threading_atexits"]):
            end_pools()
        while running := _lasting_threads():
            running[0].join()

    if _lasting_threads():
        waiter = threading.Thread(target=wait, daemon=True)
        with suppress(RuntimeError):  # the container allows no more threads
            waiter.start()
            waiter.join(max(wait_s, _LEAST_WAIT_S))
    return not _lasting_threads()


def flush_logs() -> None:
    """Those that are kept in memory. Another handler's `flush` may wait for a thread of the worker's."""
    for reference in reversed(vars(logging)["_handlerList"]):
        handler = reference()
        if isinstance(handler, logging.handlers.BufferingHandler) and getattr(handler, "flushOnClose", True):
            with suppress(Exception):
                handler.flush()


def _lasting_threads() -> list[threading.Thread]:
    others = set(threading.enumerate()) - {threading.main_thread()}
    return [thread for thread in others if thread.is_alive() and not thread.daemon]


def _start_on_first_use(pool: Any) -> None:
    """Each process makes the threads of a `ThreadPool` anew."""
    lock = threading.Lock()

    def check_running() -> None:
        with lock:
            if vars(pool).get("_check_running") is check_running:
                multiprocessing.pool.ThreadPool.__init__(
                    pool, pool._processes, pool._initializer, pool._initargs
                )
                del pool._check_running

    if pool._state == _multiprocessing.pool.RUN:
        pool._check_running = check_running


def _log_without_listeners() -> None:
    listeners = instances(logging.handlers.QueueListener)
    for handler in instances(logging.handlers.QueueHandler):
        for listener in listeners:
            if listener.queue is handler.queue and isinstance(handler.queue, queue.Queue | queue.SimpleQueue):
                vars(handler)["enqueue"] = listener.handle


def _refuse(what: str, *_: object, **__: object) -> NoReturn:
    raise Invalid(f"an isolated handler cannot use {what} that the worker made; {ADVICE}")
