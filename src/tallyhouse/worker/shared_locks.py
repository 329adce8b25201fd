"""The locks and queues of `multiprocessing` that a worker shares with its isolated processes.

Such a process may be killed at any moment. A lock that it held would then stay held, and half a message would
stay in a queue. So it keeps a record in memory that the forker shares. The forker finishes the messages of
the dead, and gives back their locks. It kills only once the items that a process has put are sent.
"""

import ctypes
import mmap
import multiprocessing.queues
import multiprocessing.sharedctypes
import multiprocessing.synchronize
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from math import inf
from multiprocessing.reduction import ForkingPickler
from operator import add, methodcaller
from queue import Full
from time import monotonic, sleep
from types import SimpleNamespace
from typing import Any

from tallyhouse.worker.errands import Errands
from tallyhouse.worker.inherited import instances, queue_ends
from tallyhouse.worker.process import libc, log, make_room_for_files
from tallyhouse.worker.spools import Spool

_TRY_S = 0.05  # a wait for a lock is made in steps, between which the process may be killed
_POLL_S = 0.005
_DOOMED, _STEPS, _PLAIN_WRITES, _FIRST_LOCK = range(4)


class Shared:
    """What the forker inherited."""

    def __init__(self) -> None:
        kinds = multiprocessing.synchronize
        self.queues: list[Any] = instances(multiprocessing.queues.Queue)
        self.ends: list[Any] = queue_ends()
        self.spools: set[Spool] = set()  # of every process
        self.conditions: list[Any] = instances(kinds.Condition)
        self.values: list[Any] = instances(multiprocessing.sharedctypes.SynchronizedBase)
        owners = [*self.queues, *self.conditions, *instances(kinds.Event)]
        parts = [part for owner in owners for part in vars(owner).values()]
        counters = {part for part in parts if isinstance(part, kinds.Semaphore)}  # which nobody holds
        self.locks: list[Any] = [lock for lock in instances(kinds.SemLock) if lock not in counters]


class Holdings:
    """One process's record. A step is something that it must not be killed in the middle of."""

    def __init__(self, shared: Shared | None = None) -> None:
        self._shared = shared
        self._locks = shared.locks if shared else []
        # One who sleeps on a condition owes word of waking, for which its `notify` waits.
        self._owed = [*self._locks, *(each._woken_count for each in (shared.conditions if shared else []))]
        self._owed += [queue._sem for queue in (shared.queues if shared else [])]  # places of unsent items
        self._record = memoryview(mmap.mmap(-1, 8 * (_FIRST_LOCK + len(self._owed)))).cast("q")
        self._spools: dict[Any, Spool] = {}  # by the end of a queue

    def open_spools(self) -> None:
        """In the forker, just before the fork."""
        if self._shared and self._shared.ends:
            make_room_for_files(len(self._shared.spools) + len(self._shared.ends))
            for end in self._shared.ends:
                self._spools[end] = Spool(end.fileno())
                self._shared.spools.add(self._spools[end])

    def may_be_killed(self) -> bool:
        """In the forker. From the first call on, the process begins no new step."""
        self._record[_DOOMED] = 1
        return not self._record[_STEPS]

    def tore_a_message(self) -> bool:
        """In the forker, once the process is dead."""
        return bool(self._record[_PLAIN_WRITES])

    def give_back(self) -> list[int]:
        """In the forker, once the process is dead. If it returns pipes, call it again when one has room."""
        if full := [spool.pipe for spool in self._spools.values() if not spool.finish()]:
            return full
        for spool in self._spools.values():
            assert self._shared
            self._shared.spools.remove(spool)
            spool.close()
        for at, lock in enumerate(self._owed, _FIRST_LOCK):
            raw = lock._semlock
            for _ in range(min(self._record[at], raw.maxvalue)):  # a recursive lock is taken only once
                if raw._get_value() < raw.maxvalue:
                    libc.sem_post(ctypes.c_void_p(raw.handle))  # `release` is for its owner alone
        return []

    def keep(self) -> None:
        """In the process: have its locks and queues keep this record from now on."""
        assert self._shared
        self._changing, self._thread = threading.Condition(), _Thread()
        self._blocks, self._by_hooks = [0] * len(self._record), [0] * len(self._record)
        os.register_at_fork(after_in_child=self._leave_to_parent)
        for at, lock in enumerate(self._locks, _FIRST_LOCK):
            lock._semlock = _Recorded(lock._semlock, self, at)
            lock._make_methods()
        for at, condition in enumerate(self._shared.conditions, _FIRST_LOCK + len(self._locks)):
            condition._make_methods()
            for counter, change in (condition._sleeping_count, 1), (condition._woken_count, -1):
                counter.release = partial(self.release, counter.release, at, change)
        for value in self._shared.values:  # a `Value` or an `Array` has its lock's methods from before
            value.acquire, value.release = value.get_lock().acquire, value.get_lock().release
        for spool in self._shared.spools.difference(self._spools.values()):
            spool.close()
        for end in self._spools:
            end._send_bytes = partial(self._send, end)
        for at, queue in enumerate(self._shared.queues, len(self._record) - len(self._shared.queues)):
            queue._sem._semlock = _Recorded(queue._sem._semlock, self, at)
            queue._sem._make_methods()
            queue._thread = feeder = Errands("tallyhouse-queue")  # its own would keep no record of a backlog
            queue._buffer = SimpleNamespace(append=partial(self._put, queue, at, feeder), clear=lambda: None)
        for kind in multiprocessing.queues.Queue, multiprocessing.queues.JoinableQueue:
            kind.put = self._in_steps(kind.put)  # type: ignore[method-assign]

    def end_task(self) -> None:
        """A semaphore that a whole task took and did not give back was a signal, and is spent.

        One that a hook took, or that a thread is still within a `with` block of, is held.
        """
        with self._changing:
            for at, lock in enumerate(self._locks, _FIRST_LOCK):
                if isinstance(lock, multiprocessing.synchronize.Semaphore):
                    self._by_hooks[at] = max(0, min(self._by_hooks[at], self._record[at] - self._blocks[at]))
                    self._record[at] = self._by_hooks[at] + self._blocks[at]

    def end_hooks(self) -> None:
        with self._changing:
            self._by_hooks = [held - blocks for held, blocks in zip(self._record, self._blocks, strict=True)]

    def count_blocks(self, at: int, change: int) -> None:
        with self._changing:
            self._blocks[at] += change

    def wait_for_queues(self) -> None:
        with self._changing:
            self._changing.wait_for(lambda: not self._record[_STEPS])

    @contextmanager
    def step(self) -> Iterator[None]:
        self._begin_step()
        self._thread.steps += 1
        try:
            yield
        finally:
            self._thread.steps -= 1
            self.count(_STEPS, -1)

    def acquire(self, acquire: Callable[..., bool], at: int, wait_s: float | None) -> bool:
        """No bytecode runs between the taking and its record, so no other thread can crash there."""
        with self.step(), self._changing:
            before = self._record[at]
            counts = map(add, [before], map(acquire, [wait_s is not None], [wait_s]))
            next(map(self._record.__setitem__, [at], counts))
            return self._record[at] > before

    def release(self, release: Callable[[], None], at: int, change: int) -> None:
        """Likewise. The record goes first, since a release that wakes a process may lose the CPU to it."""
        with self.step(), self._changing:
            before = self._record[at]
            record = partial(self._record.__setitem__, at, before + change)
            try:
                list(map(methodcaller("__call__"), [record, release]))
            except (AssertionError, ValueError):  # it was not held
                self._record[at] = before
                raise

    def count(self, at: int, change: int) -> None:
        with self._changing:
            self._record[at] += change
            self._changing.notify_all()

    def _begin_step(self) -> None:
        self.count(_STEPS, 1)  # first, so that either the forker sees this or this sees the forker's mark
        if self._record[_DOOMED] and not self._thread.steps:
            self.count(_STEPS, -1)
            threading.Event().wait()

    def _in_steps(self, put: Callable[..., None]) -> Any:
        """A `put` takes a place in its queue well before it hands over the item, so all of it is one step."""

        def put_in_steps(queue: Any, obj: object, block: bool = True, timeout: float | None = None) -> None:
            give_up_at = _deadline(block, timeout)
            while True:
                try:
                    with self.step():
                        return put(queue, obj, True, _try_s(give_up_at))
                except Full:
                    if monotonic() >= give_up_at:
                        raise

        return put_in_steps

    def _put(self, queue: Any, at: int, feeder: Errands, item: object) -> None:
        try:
            message = ForkingPickler.dumps(item)
        except BaseException:
            queue._sem.release()
            raise
        self.count(_STEPS, 1)
        feeder.submit(self._feed, queue, at, message)
        with self.step():  # a doomed process goes no further
            pass

    def _feed(self, queue: Any, at: int, message: memoryview) -> None:
        self._thread.steps = 1  # the one that `_put` began
        held = 1

        def hand_over_place() -> None:
            nonlocal held
            held = 0
            self.count(at, -1)

        try:
            with queue._wlock:
                queue._writer._check_closed()
                self._send(queue._writer, message, hand_over_place)
        except Exception:
            log.exception("an item that a handler put on a multiprocessing queue could not be sent")
            self.release(queue._sem._semlock._raw.release, at, -held)
        finally:
            self.count(_STEPS, -1)

    def _send(self, end: Any, message: bytes | memoryview, on_start: Callable[[], object] = tuple) -> None:
        """What no spool can hold is written plainly. The forker could not finish that, so it is a step."""
        if (spool := self._spools.get(end)) and spool.send(message, on_start):
            return
        with self.step():
            self.count(_PLAIN_WRITES, 1)
            try:
                on_start()
                type(end)._send_bytes(end, message)
            finally:
                self.count(_PLAIN_WRITES, -1)

    def _leave_to_parent(self) -> None:
        """What a handler forks is not the forker's to clear up after."""
        self._record = memoryview(bytearray(self._record.nbytes)).cast("q")
        self._changing = threading.Condition()
        while self._spools:
            del self._spools.popitem()[0]._send_bytes


class _Thread(threading.local):
    steps = 0  # that it is in. Even a doomed process finishes those.


def _deadline(block: bool, timeout: float | None) -> float:
    return monotonic() + (0 if not block else inf if timeout is None else timeout)


def _try_s(give_up_at: float) -> float:
    return min(_TRY_S, max(0, give_up_at - monotonic()))


class _Recorded:
    """In place of the native part of a lock or a semaphore."""

    def __init__(self, raw: Any, holdings: Holdings, at: int) -> None:
        self._raw, self._holdings, self._at = raw, holdings, at

    def __getattr__(self, name: str) -> Any:
        return getattr(self._raw, name)

    def acquire(self, block: bool = True, timeout: float | None = None) -> bool:
        """Beside other threads it polls. A wait could win the lock, and then need the GIL to record that."""
        began, give_up_at = monotonic(), _deadline(block, timeout)
        while True:
            is_alone = threading.active_count() == 1
            if self._holdings.acquire(self._raw.acquire, self._at, _try_s(give_up_at) if is_alone else None):
                return True
            if monotonic() >= give_up_at:
                return False
            if not is_alone:
                sleep(min(_POLL_S, _try_s(give_up_at), (monotonic() - began) / 8))

    def release(self) -> None:
        self._holdings.release(self._raw.release, self._at, -1)

    def __enter__(self) -> bool:
        self.acquire()
        self._holdings.count_blocks(self._at, 1)
        return True

    def __exit__(self, *_: object) -> None:
        self._holdings.count_blocks(self._at, -1)
        self.release()
