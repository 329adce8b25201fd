"""A fleet process's event loop: epoll, wheels of timers, and a queue for costly chores."""

import select
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from time import monotonic, sleep
from typing import Any, Generic, TypeVar

from tallyhouse.drill._desk import prefetch

TURN_S = 0.003  # waking for each frame would cost more than reading it
CHORES_S = 0.002  # of each turn, so that a crowd of dials and handshakes delays nobody else much
STALL_S = 0.1  # a longer turn may have made this process's workers look silent
BATCHES = 16  # of reads in one turn, so that timers run in between
BATCH = 16  # workers whose objects are fetched together

T = TypeVar("T")
Action = Callable[[Any, float], None]
Reach = tuple[type, ...]  # the kinds of object through which an action follows references


class Wheel(Generic[T]):
    """Timers that all run one function, and so cost no object of their own."""

    __slots__ = ("_action", "_reach", "_slots", "_tick")

    def __init__(self, action: Callable[[T, float], None], reach: Reach = ()) -> None:
        self._action, self._reach = action, reach
        self._slots: defaultdict[int, list[T]] = defaultdict(list)
        self._tick = int(monotonic() * 1000)  # the next to fire

    def at(self, moment: float, item: T) -> None:
        """It is due at the nearest millisecond."""
        tick = int(moment * 1000 + 0.5)
        self._slots[tick if tick > self._tick else self._tick].append(item)

    def fire(self, lag_ms: Counter[int]) -> None:
        action, now = self._action, monotonic()
        for tick in range(self._tick, int(now * 1000) + 1):
            self._tick = tick + 1
            if due := self._slots.pop(tick, None):
                for at in range(0, len(due), BATCH):
                    prefetch(batch := due[at : at + BATCH], self._reach, now)
                    for item in batch:
                        action(item, now)
                    now = monotonic()
                lag_ms[int(now * 1000) + 1 - tick] += len(due)


class Loop:
    """Times are on the monotonic clock. Actions are handed one argument and the time."""

    def __init__(self, reach: Reach, *wheels: Wheel[Any]) -> None:
        self.epoll = select.epoll()
        self.watchers: dict[int, Any] = {}  # by descriptor; each has `on_events(events, now)`
        self.chores: deque[tuple[Action, Any]] = deque()  # at most a few for each worker
        self.lag_ms: Counter[int] = Counter()
        self.stalls: list[tuple[float, float]] = []
        self._reach = reach
        self._ready: list[tuple[int, int]] = []  # what is left of the last poll
        self._timers: Wheel[tuple[Action, Any]] = Wheel(lambda timer, now: timer[0](timer[1], monotonic()))
        self._wheels = [self._timers, *wheels]
        self._turned = self._next_turn = self._polled = self._ready_since = monotonic()

    def at(self, moment: float, action: Action, argument: Any = None) -> None:
        self._timers.at(moment, (action, argument))

    def turn(self) -> None:
        if not self._ready:
            self._poll()
        for _ in range(min(BATCHES, -(-len(self._ready) // BATCH))):
            self._serve()
        for wheel in self._wheels:
            wheel.fire(self.lag_ms)
        now = monotonic()
        stop = now + max(CHORES_S, (now - self._turned) / 2)  # or long turns would starve them
        while self.chores and now < stop:
            action, argument = self.chores.popleft()
            action(argument, now)
            now = monotonic()
        if now - self._turned > STALL_S:
            self._note_stall(now)
        self._turned = now

    def _poll(self) -> None:
        if not self.chores and (rest_s := self._next_turn - monotonic()) > 0:
            sleep(rest_s)
        self._ready_since, self._polled = self._polled, monotonic()
        self._next_turn = int(self._polled * 1000) / 1000 + TURN_S
        self._ready = self.epoll.poll(0, len(self.watchers) + 1)

    def _serve(self) -> None:
        """A frame that waits in its socket is lag too. It came after the poll before last, at the soonest."""
        batch, now = self._ready[:BATCH], monotonic()
        del self._ready[:BATCH]
        self.lag_ms[int((now - self._ready_since) * 1000)] += len(batch)
        watchers = [self.watchers.get(fd) for fd, _ in batch]
        prefetch(watchers, self._reach, now)
        for watcher, (_, events) in zip(watchers, batch, strict=True):
            if watcher:
                watcher.on_events(events, now)

    def _note_stall(self, now: float) -> None:
        recent = self.stalls and self._turned - self.stalls[-1][1] < 1
        self.stalls.append((self.stalls.pop()[0] if recent else self._turned, now))
