"""A fake process: an asyncio loop on the fake clock, which can be paused and killed."""

import asyncio
from collections import deque
from random import Random

TIMER_LAG_S = 0.00005  # a timer never fires early, whatever the rounding between two clocks


class Call:
    __slots__ = ("action", "arguments")

    def __init__(self, action, arguments):
        self.action, self.arguments = action, arguments

    def cancel(self):
        self.action = None


class Future(asyncio.Future):
    """Hashed by order of creation, so that a set of them is walked alike in each run."""

    def __hash__(self):
        return self.serial


class Process(asyncio.AbstractEventLoop):
    """`machine` has a name, and the origin, rate and wall-clock offset of its clocks."""

    def __init__(self, network, machine, random):
        self.network, self.machine, self.random = network, machine, Random(random.random())
        self.clock = network.clock
        self.alive = True
        self.ends = {}  # its open connections, as an ordered set
        self.on_write = None  # may return False to lose that write
        self._origin, self._rate = machine.origin, machine.rate
        self._ready, self._unread = deque(), deque()
        self._tasks = {}
        self._futures = 0
        self._paused_until = 0.0
        self._scheduled = False

    @property
    def paused(self):
        return self.clock.now < self._paused_until

    def run(self, coroutine):
        """Start a task whose failure ends the simulation."""
        task = self.create_task(coroutine)
        task.add_done_callback(lambda _: task.cancelled() or not self.alive or task.result())
        return task

    def feed(self, action, *arguments):
        """Input from the network, which waits in the kernel while the process is paused."""
        if not self.alive:
            return
        if self._unread or self.paused:
            self._unread.append(Call(action, arguments))
        else:
            self._now(Call(action, arguments))

    def pause(self, seconds):
        self._paused_until = max(self._paused_until, self.clock.now + seconds)
        self.clock.at(self._paused_until, self._resume)

    def kill(self, resets=True):
        """Its tasks are unwound here, unheard, so that the garbage collector never runs them."""
        if not self.alive:
            return
        self.alive = False
        self.network.forget(self, resets)
        while self._tasks:
            for task in list(self._tasks):
                task.cancel()
            self._run_ready()

    def time(self):
        return self._origin + self.clock.now * self._rate

    def wall_time(self):
        return self.machine.wall + self.clock.now * self._rate

    def call_soon(self, action, *arguments, context=None):
        call = Call(action, arguments)
        self._ready.append(call)
        if not self._scheduled:
            self._scheduled = True
            self.clock.at(0, self._turn)
        return call

    def call_at(self, when, action, *arguments, context=None):
        call = Call(action, arguments)
        self.clock.at((when - self._origin) / self._rate + TIMER_LAG_S, self._now, call)
        return call

    def call_later(self, delay, action, *arguments, context=None):
        return self.call_at(self.time() + delay, action, *arguments)

    def create_future(self):
        future = Future(loop=self)
        future.serial = self._futures = self._futures + 1
        return future

    def create_task(self, coroutine, *, name=None, context=None):
        task = asyncio.Task(coroutine, loop=self)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor, action, *arguments):
        return self.run_at_once(action, *arguments)

    def run_at_once(self, action, *arguments):
        future = self.create_future()
        future.set_result(action(*arguments))
        return future

    async def create_connection(self, factory, *where, sock=None, **_):
        future = self.create_future()
        self.network.connect(self, *(sock or where), future.done, future.set_result)
        try:
            end = await future
        except asyncio.CancelledError:
            if not future.cancelled() and future.result():
                future.result().close()
            raise
        if end is None:
            raise ConnectionRefusedError
        end.attach(factory())
        return end, end.protocol

    def add_reader(self, listener, action):
        listener.on_knock = action

    def remove_reader(self, listener):
        listener.on_knock = None

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        """Only futures that nobody waits for come here. `run` reports the tasks that matter."""

    def _resume(self):
        """An event loop may see either its timers or its sockets first."""
        if self.alive and not self.paused:
            if self.random.random() < 0.5:
                self._turn()
            self._ready.extendleft(reversed(self._unread))
            self._unread.clear()
            self._turn()

    def _now(self, call):
        if call.action and self.alive:
            self._ready.append(call)
            self._turn()

    def _turn(self):
        self._scheduled = True
        if self.alive and self.clock.now >= self._paused_until:
            self._run_ready()
            self._scheduled = False

    def _run_ready(self):
        ready = self._ready
        asyncio._set_running_loop(self)
        try:
            while ready:
                call = ready.popleft()
                if call.action:
                    call.action(*call.arguments)
        finally:
            asyncio._set_running_loop(None)
