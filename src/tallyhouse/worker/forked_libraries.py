"""Makes the standard library's queues and pools work in an isolated process, or fail with advice.

A fork has copies of these objects, but none of the threads and processes that serve them. What it handed to
them would be lost, or never answered.
"""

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
from functools import partial
from typing import Any, NoReturn

from tallyhouse.errors import Invalid
from tallyhouse.worker import thread_queues
from tallyhouse.worker.inherited import instances
from tallyhouse.worker.shared_files import ADVICE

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
    _log_without_listeners()


def start_process() -> None:
    """In each process, as `multiprocessing` does in its own."""
    _multiprocessing.util._run_after_forkers()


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
