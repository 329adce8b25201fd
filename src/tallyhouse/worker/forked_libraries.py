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
import os
import queue
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from typing import Any, NoReturn

from tallyhouse.errors import Invalid
from tallyhouse.worker.inherited import instances
from tallyhouse.worker.shared_files import ADVICE

READER_START_S = 1.0  # for a thread that was started at the fork to reach its queue

_multiprocessing: Any = multiprocessing  # whose private parts these are


def forget_the_workers_helpers() -> None:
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
    for processes in instances(multiprocessing.pool.Pool):
        vars(processes)["_check_running"] = partial(_refuse, "a pool of processes")
    for waited_on in instances(queue.Queue):
        if vars(waited_on.not_empty)["_waiters"]:
            _require_reader(waited_on)
    _log_without_listeners()


def start_process() -> None:
    """In each process, as `multiprocessing` does in its own."""
    _multiprocessing.util._run_after_forkers()


def _require_reader(waited_on: Any) -> None:
    """The queue takes items only in a process where a thread of its own has come to wait for them."""
    wait, put, served_in = waited_on.not_empty.wait, waited_on._put, set[int]()

    def wait_as_reader(timeout: float | None = None) -> Any:
        if os.getpid() not in served_in and threading.current_thread() is not threading.main_thread():
            served_in.add(os.getpid())
            waited_on.not_empty._waiters.clear()  # threads that the fork left behind
            waited_on.not_full.notify_all()
        return wait(timeout)

    def put_if_served(item: object) -> None:
        if not waited_on.not_full.wait_for(lambda: os.getpid() in served_in, READER_START_S):
            _refuse("a queue for threads")
        put(item)

    waited_on.not_empty.wait, waited_on._put = wait_as_reader, put_if_served


def _log_without_listeners() -> None:
    listeners = instances(logging.handlers.QueueListener)
    for handler in instances(logging.handlers.QueueHandler):
        for listener in listeners:
            if listener.queue is handler.queue and isinstance(handler.queue, queue.Queue | queue.SimpleQueue):
                vars(handler)["enqueue"] = listener.handle


def _refuse(what: str, *_: object, **__: object) -> NoReturn:
    raise Invalid(f"an isolated handler cannot use {what} that the worker made; {ADVICE}")
