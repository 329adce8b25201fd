"""A fleet process's event loop: epoll, wheels of timers, and a queue for costly chores."""

import select
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from itertools import islice
from math import inf
from time import monotonic, sleep
from typing import Any, Generic, TypeVar

from tallyhouse.drill._desk import prefetch
from tallyhouse.drill.fleet.line import Line
from tallyhouse.drill.fleet.steady import make_steady

TURN_S = 0.003  # waking for each frame would cost more than reading it
CHORES_S = 0.002  # of each turn, so that a crowd of dials and handshakes delays nobody else much
STALL_S = 0.1  # a longer turn may have made this process's workers look silent
DIGESTED = 64  # reads in one turn, so that timers and polls run in between
INBOX_S = 0.1  # unless they are this old: a worker must not take its own backlog for a silent node
BATCH = 16  # workers whose objects are fetched together
STEADY_BATCH = 64  # steady workers whose lag is measured together

T = TypeVar("T")
Action = Callable[[Any, float], None]
Reach = tuple[type, ...]  # the kinds of object through which an action follows references


class Wheel(Generic[T]):
    """Timers that all run one function, and so cost no object of their own."""

    __slots__ = ("_action", "_overdue", "_reach", "_slots", "_tick", "lag_ms")

    def __init__(self, action: Callable[[T, float], None], reach: Reach, lag_ms: Counter[int]) -> None:
        self._action, self._reach, self.lag_ms = action, reach, lag_ms
        self._slots: defaultdict[int, list[T]] = defaultdict(list)
        self._tick = int(monotonic() * 1000)  # the next to fire
        self._overdue: list[int] = []  # when those were due that were put there for being late already

    def at(self, moment: float, item: T) -> None:
        """It is due at the nearest millisecond."""
        tick = int(moment * 1000 + 0.5)
        if tick < self._tick:
            self._overdue.append(tick)
            tick = self._tick
        self._slots[tick].append(item)

    def fire(self) -> None:
        action, now = self._action, monotonic()
        for tick in range(self._tick, int(now * 1000) + 1):
            self._tick = tick + 1
            if due := self._slots.pop(tick, None):
                overdue, self._overdue = self._overdue, []
                for at in range(0, len(due), BATCH):
                    prefetch(batch := due[at : at + BATCH], self._reach, now)
                    for item in batch:
                        action(item, now)
                    now = monotonic()
                fired = int(now * 1000) + 1
                self.lag_ms[fired - tick] += len(due) - len(overdue)
                if overdue:
                    self.lag_ms.update([fired - each for each in overdue])


class Loop:
    """Times are on the monotonic clock. Actions are handed one argument and the time.

    Sockets are read at once, and what came is digested later with the time at which it was read. So a burst
    of frames delays no task's start. Lag is a frame's wait in its socket, or a timer's past its time.
    """

    def __init__(self, wake: Action, reach: Reach) -> None:
        self.epoll = select.epoll()
        self.watchers: dict[int, Any] = {}  # by descriptor; each has `on_events(events, now)`
        self.inbox: deque[tuple[Any, Any, bytes, float]] = deque()  # a watcher, and its `digest` arguments
        self.chores: deque[tuple[Action, Any]] = deque()  # at most a few for each worker
        self.lag_ms: Counter[int] = Counter()
        self.steady = make_steady(self.lag_ms)
        self.stalls: list[tuple[float, float]] = []
        self.waking: Wheel[Any] = Wheel(wake, reach, self.lag_ms)
        self._reach = *reach, dict  # only an outcome needs the tasks that were sent
        self._timers: Wheel[tuple[Action, Any]] = Wheel(
            lambda timer, now: timer[0](timer[1], monotonic()), (), self.lag_ms
        )
        self._turned = self._polled = monotonic()

    def at(self, moment: float, action: Action, argument: Any = None) -> None:
        self._timers.at(moment, (action, argument))

    def turn(self) -> None:
        if (rest_s := self._polled + TURN_S - monotonic()) > 0 and not (self.chores or self.inbox):
            sleep(rest_s)
        self._poll()
        self.digest(DIGESTED)
        self._timers.fire()
        self.waking.fire()
        while self.steady.wake(monotonic(), STEADY_BATCH):
            pass
        now = monotonic()
        stop = now + max(CHORES_S, (now - self._turned) / 2)  # or long turns would starve them
        while self.chores and now < stop:
            action, argument = self.chores.popleft()
            action(argument, now)
            now = monotonic()
        if now - self._turned > STALL_S:
            self._note_stall(now)
        self._turned = now

    def digest(self, most: float = inf) -> None:
        inbox = self.inbox
        while inbox and (most > 0 or inbox[0][3] < self._polled - INBOX_S):
            watchers = [read[0] for read in islice(inbox, BATCH)]
            prefetch(watchers, self._reach, monotonic())
            for _ in watchers:
                watcher, line, data, read_at = inbox.popleft()
                watcher.digest(line, data, read_at)
            most -= BATCH

    def _poll(self) -> None:
        since, self._polled = self._polled, monotonic()
        found, ready = self.epoll.poll(0, len(self.watchers) + 1), []
        for at in range(0, len(found), STEADY_BATCH):
            batch, now = found[at : at + STEADY_BATCH], monotonic()
            others = self.steady.read(batch, monotonic)
            self.lag_ms[int((now - since) * 1000)] += len(batch) - len(others)
            ready += others
        for at in range(0, len(ready), BATCH):
            batch = ready[at : at + BATCH]
            watchers, now = [self.watchers[fd] for fd, _ in batch], monotonic()
            prefetch(watchers, (Line,), now)
            self.lag_ms[int((now - since) * 1000)] += len(batch)
            for watcher, (_, events) in zip(watchers, batch, strict=True):
                watcher.on_events(events, now)

    def _note_stall(self, now: float) -> None:
        recent = self.stalls and self._turned - self.stalls[-1][1] < 1
        self.stalls.append((self.stalls.pop()[0] if recent else self._turned, now))
