"""A fleet process's event loop: epoll, a wheel of millisecond timers, and a queue for costly chores."""

import select
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from time import monotonic
from typing import Any

CHORES_S = 0.002  # of each turn, so that a crowd of dials and handshakes delays nobody else much
STALL_S = 0.1  # a longer turn may have made this process's workers look silent
EVENTS = 256  # in one turn

Action = Callable[[Any, float], None]


class Loop:
    """Times are on the monotonic clock. Actions are handed one argument and the time."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self.watchers: dict[int, Callable[[int], None]] = {}  # by descriptor; handed the events
        self.chores: deque[tuple[Action, Any]] = deque()  # at most a few for each worker
        self.lag_ms: Counter[int] = Counter()
        self.stalls: list[tuple[float, float]] = []
        self._wheel: defaultdict[int, list[tuple[Action, Any]]] = defaultdict(list)
        self._turned = monotonic()
        self._tick = int(self._turned * 1000)  # the next to fire

    def at(self, moment: float, action: Action, argument: Any = None) -> None:
        """Run it at the nearest millisecond, which neither hastens nor delays work on average."""
        tick = int(moment * 1000 + 0.5)
        self._wheel[tick if tick > self._tick else self._tick].append((action, argument))

    def turn(self) -> None:
        for fd, events in self.epoll.poll(0 if self.chores else 0.001, EVENTS):
            if watcher := self.watchers.get(fd):
                watcher(events)
        now = monotonic()
        last = int(now * 1000)
        while self._tick <= last:
            due = self._wheel.pop(self._tick, ())
            self._tick += 1
            for action, argument in due:
                action(argument, monotonic())
            now = monotonic()
            self.lag_ms[int(now * 1000) + 2 - self._tick] += len(due)
        stop = now + CHORES_S
        while self.chores and now < stop:
            action, argument = self.chores.popleft()
            action(argument, now)
            now = monotonic()
        if now - self._turned > STALL_S:
            self._note_stall(now)
        self._turned = now

    def _note_stall(self, now: float) -> None:
        recent = self.stalls and self._turned - self.stalls[-1][1] < 1
        self.stalls.append((self.stalls.pop()[0] if recent else self._turned, now))
