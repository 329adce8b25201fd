"""`Worker`: the class that users see."""

import asyncio
import inspect
import os
import socket
import weakref
from collections.abc import Callable, Coroutine, Iterable, Sequence
from contextlib import AsyncExitStack
from contextvars import ContextVar
from functools import partial
from math import inf
from time import monotonic
from typing import Any, TypeVar, overload

from tallyhouse import blocking, limits, rerun
from tallyhouse.config.profile import ProfileSource, load_profile
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.model.job import check_name
from tallyhouse.wire.frames import BUDGET_PROTOCOL, PROTOCOL
from tallyhouse.wire.worker import Hello
from tallyhouse.worker import batches, offshoots, own_loop, redaction
from tallyhouse.worker.calls import Handler, is_async
from tallyhouse.worker.children import Children
from tallyhouse.worker.command import Command, check_command
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.isolation import labels, main, origin
from tallyhouse.worker.isolation.program import Isolated, Lifetime
from tallyhouse.worker.process import is_imported_by_child, log, make_room_for_files, on_sigterm
from tallyhouse.worker.runners import Coroutines, Runner, Threads, current_task
from tallyhouse.worker.session import Session
from tallyhouse.worker.slots import Runners
from tallyhouse.worker.task import LocalHost, Outcome, Task

GRACE_S = 8.0  # under the 10 s after which Docker kills; Kubernetes waits 30 s
EXIT_S = 1.0  # the end of the grace, kept for giving up seats and closing
CLOSE_S = 0.4  # the end of that, for which nothing is waited for
LEAST_WAIT_S = 0.1
FILES_PER_SLOT = 4  # the pipes of a process that is starting, or a handler's own connections

Build = Callable[[Hub], Runner]
H = TypeVar("H", bound=Callable[[Any], Any])
StartHook = TypeVar("StartHook", bound=Callable[[], object])
OutcomeHook = TypeVar("OutcomeHook", bound=Callable[[Outcome], object])

_in_start_hook = ContextVar("in_start_hook", default=False)


class Worker:
    """Runs handlers for a cluster, and does the heartbeats, reconnecting, resending and draining.

    `slots` is how many tasks run at once. `grace` is the most seconds that a drain may take.
    `relay` is where this machine's `tallyhouse relay` listens.
    """

    def __init__(
        self,
        profile: ProfileSource = None,
        *,
        name: str | None = None,
        tags: Iterable[str] = (),
        zone: str | None = None,
        slots: int = 32,
        grace: float = GRACE_S,
        relay: str | os.PathLike[str] | None = None,
    ) -> None:
        if isinstance(tags, str):
            raise Invalid(f"tags must be a list, such as [{tags!r}]")
        if type(slots) is not int or not 1 <= slots <= limits.SLOTS:
            raise Invalid(f"slots must be a whole number from 1 to {limits.SLOTS:,}, not {slots!r}")
        if not isinstance(grace, int | float) or not 0 <= grace < inf:
            raise Invalid(f"grace must be a number of seconds, not {grace!r}")
        loaded = load_profile(profile)
        self.relay = loaded.choose_relay(relay)
        redaction.add_secret(loaded.token)
        redaction.remember_environment()
        self._profile = profile
        self.name = None if name is None else _checked("the worker's name", name)
        self.tags = [_checked("a tag", tag) for tag in tags]
        self.zone = _checked("the zone", zone) if zone else ""
        self.slots = slots
        self.grace = grace
        limits.check_size("the list of tags", len(self.tags), limits.TAGS, "long")
        self._handlers: dict[tuple[str, str | None], Build] = {}
        self._start_hooks = StartHooks()
        self._isolated: dict[int, Handler] = {}  # by place in `labels`
        self._outcome_hooks: list[Callable[[Outcome], object]] = []
        self._hook_tasks: set[asyncio.Future[object]] = set()
        self._loop: asyncio.AbstractEventLoop | None = None  # from the call of `serve` until it returns
        self._serving: Callable[[], Coroutine[Any, Any, None] | None] = lambda: None
        self._hub: Hub | None = None  # while serving
        self._session: Session | None = None  # once the start-up hooks are done
        self._host = LocalHost()
        self._grace_ends = inf
        self._broken: str | None = None  # why it can do no more work

    def handler(
        self,
        name: str,
        version: str | None = None,
        *,
        isolate: bool = False,
        max_tasks: int | None = None,
        max_memory: int | None = None,
        batch: int | None = None,
        batch_wait: float = batches.WAIT_S,
    ) -> Callable[[H], H]:
        """Register an async function, which runs on the event loop, or a plain one, which runs on threads.

        With `isolate`, either kind runs in other processes, where it may hold the GIL, crash or be killed.
        Each runs this program again, up to `run` or `serve`: see `is_isolated`.
        It is renewed after `max_tasks` tasks, or after a task that leaves it over `max_memory` bytes.

        With `batch`, it takes a list of up to so many tasks, gathered for up to `batch_wait` seconds, and
        returns a list of their results.
        """
        _checked('the name in @worker.handler("name")', name)
        lifetime = Lifetime(max_tasks, max_memory)
        if not isolate and lifetime != Lifetime():
            raise Invalid("max_tasks and max_memory renew a handler's process, so they need isolate=True")
        batching = None if batch is None else batches.Batching(batch, batch_wait)
        if batching:
            batching.check(self.slots)
        if batching and isolate:
            raise Invalid(
                "an isolated process takes one task at a time, so give either batch or isolate=True"
            )

        def register(function: H) -> H:
            if batching:
                self._register(name, version, partial(batches.Batches, handler=function, batching=batching))
            elif isolate:
                self._isolate(name, version, function, lifetime)
            elif is_async(function):
                self._register(name, version, partial(Coroutines, handler=function))
            else:
                self._register(name, version, partial(Threads, handler=function))
            return function

        return register

    def _isolate(self, name: str, version: str | None, function: Handler, lifetime: Lifetime) -> None:
        def build(hub: Hub) -> Runner:
            return Children(hub, Isolated(place, lifetime, hub.warn), self.grace, self._break)

        self._register(name, version, build)
        place = labels.add((name, version, self.name, tuple(sorted(self.tags)), self.zone))
        self._isolated[place] = function
        if not rerun.current:
            origin.note_code()

    def command(self, name: str, argv: Sequence[str], version: str | None = None) -> None:
        """Register a program that answers each line of JSON on its stdin with one on its stdout."""
        _checked("a handler's name", name)
        checked = check_command(argv)
        self._register(
            name, version, lambda hub: Children(hub, Command(checked, hub.warn), self.grace, self._break)
        )

    @overload
    def on_start(self, hook: StartHook, *, per_process: bool = False) -> StartHook: ...
    @overload
    def on_start(self, *, per_process: bool = False) -> Callable[[StartHook], StartHook]: ...
    def on_start(self, hook: Callable[[], object] | None = None, *, per_process: bool = False) -> object:
        """Run `hook`, async or plain, before the worker connects, and again in each isolated process.

        There, only one with `per_process=True` may empty or delete a file, or change the cluster.
        """
        if hook is None:
            return partial(self.on_start, per_process=per_process)
        self._start_hooks.add(hook, per_process)
        return hook

    def on_outcome(self, hook: OutcomeHook) -> OutcomeHook:
        """Call `hook`, async or plain, on the event loop with each task's `Outcome`."""
        self._outcome_hooks.append(hook)
        return hook

    def add_secret(self, value: str) -> None:
        """Keep `value` out of the text of errors, as the token and the environment's secrets are."""
        if not isinstance(value, str) or len(value.strip()) < redaction.SHORTEST_CHARS:
            raise Invalid(f"a secret must be text of at least {redaction.SHORTEST_CHARS} characters")
        redaction.add_secret(value)

    def run(self) -> None:
        """Serve until drained. After SIGTERM, no stuck handler keeps the process past the grace."""
        if is_imported_by_child():
            return
        if blocking.running_loop():
            raise Invalid(
                "run() cannot be used where an event loop is running, as in a notebook; use "
                "`await worker.serve()`, or serve in the background with "
                "threading.Thread(target=worker.run, daemon=True).start()"
            )
        if rerun.current:
            main.run(rerun.current, self._start_hooks, self._isolated)
        with on_sigterm(self.drain, self.grace):
            own_loop.run(self.serve(), self.slots, self._left_s)

    def serve(self) -> Coroutine[Any, Any, None]:
        """Serve until drained. Cancelling it sends the results in hand, gives up other seats, and closes."""
        if is_imported_by_child():
            return asyncio.sleep(0)
        if rerun.current:
            return main.serve(rerun.current, self._start_hooks, self._isolated)
        serving = self._serve()
        if self._hub is None:  # noted now, since its task may be kept from ever starting
            self._loop, self._serving = blocking.running_loop(), weakref.ref(serving)
            blocking.guests.add(self)
        return serving

    async def _serve(self) -> None:
        if not self._handlers:
            raise Invalid('the worker has no handler: register one with @worker.handler("name")')
        if self._hub is not None:
            raise Invalid("this worker is already serving")
        if self._isolated:
            origin.check()
        with on_sigterm(self.drain, self.grace), Hub.shared() as hub:
            self._loop, self._hub, self._broken = hub.app.loop, hub, None
            self._grace_ends = monotonic() + self.grace if self._host.draining else inf
            async with AsyncExitStack() as cleanup:
                cleanup.callback(self._forget)
                cleanup.push_async_callback(self._wait_for_hooks, hub)
                await self._work(hub, cleanup)
        if self._broken:
            raise Unavailable(f"the worker has stopped, since {self._broken}; start it again")

    async def _work(self, hub: Hub, cleanup: AsyncExitStack) -> None:
        offshoots.watch(hub.app.loop)
        runners: Runners = {}
        cleanup.push_async_callback(self._close, runners)
        starting = _in_start_hook.set(True)
        try:
            await self._start_hooks.run()
            redaction.remember_environment()
            make_room_for_files(FILES_PER_SLOT * self.slots)
            for key, build in self._handlers.items():
                runners[key] = build(hub)
        finally:
            _in_start_hook.reset(starting)
        report = partial(self._report, hub)
        self._session = Session(hub, self._profile, self.relay, self._hello(), runners, self._host, report)
        if not self._host.draining and not self._broken:
            await _see_through(hub, self._session, self.grace - CLOSE_S)

    def drain(self) -> None:
        """Take no more tasks, finish those in hand, and then let `serve` return. Any thread may call it."""
        if rerun.current:
            rerun.current.stop_beside_server()
            return
        self._host.draining = True
        self._grace_ends = min(self._grace_ends, monotonic() + self.grace)
        hub, session = self._hub, self._session
        if hub and session:
            hub.io.post(session.drain, self.grace - min(EXIT_S, self.grace / 2), self.grace - CLOSE_S)

    def waits_for(self, loop: asyncio.AbstractEventLoop) -> bool:
        """Whether the caller, by blocking that loop, holds up this worker's start or its async handlers."""
        serving = self._serving()
        if loop is not self._loop or not serving or inspect.getcoroutinestate(serving) == inspect.CORO_CLOSED:
            return False
        if self._hub is None or self._session is None:
            return not _in_start_hook.get()
        return bool(self._hub.on_app_loop - {current_task.get()})

    def _register(self, name: str, version: str | None, build: Build) -> None:
        if version is not None:
            _checked("a handler's version", version)
        if self._session is not None:
            raise Invalid("register handlers before the worker starts serving")
        if (name, version) in self._handlers:
            raise Invalid(f"the handler {name!r} is already registered")
        limits.check_size("the list of handlers", len(self._handlers) + 1, limits.TAGS, "long")
        self._handlers[name, version] = build

    def _break(self, why: str) -> None:
        """On the hub's thread. A worker that cannot work gives up its seats, and leaves the live count."""
        self._broken = self._broken or why
        if self._session:
            self._session.drain(0, self.grace - CLOSE_S)

    def _left_s(self) -> float:
        """Of the grace, which begins now if the worker is ending with no drain."""
        self._grace_ends = min(self._grace_ends, monotonic() + self.grace)
        return max(LEAST_WAIT_S, self._grace_ends - CLOSE_S - monotonic())

    async def _close(self, runners: Runners) -> None:
        await asyncio.gather(*(runner.close(self._left_s()) for runner in runners.values()))

    async def _wait_for_hooks(self, hub: Hub) -> None:
        if self._hook_tasks:
            await asyncio.wait(self._hook_tasks, timeout=self._left_s())
        if unfinished := len(self._hook_tasks):
            hub.warn("%d calls of on_outcome hooks had not ended at the end of the grace", unfinished)

    def _hello(self) -> Hello:
        return Hello(
            protocol=PROTOCOL,
            up_to=BUDGET_PROTOCOL,
            token=load_profile(self._profile).token,
            name=self.name or f"{socket.gethostname()}-{os.getpid()}",
            handlers=list(self._handlers),
            tags=self.tags,
            zone=self.zone,
            slots=self.slots,
            keys=True,
            once=True,
            notes=True,
        )

    def _forget(self) -> None:
        self._loop = self._hub = self._session = None
        self._host = LocalHost()
        origin.has_served = True

    def _report(self, hub: Hub, tasks: list[Task]) -> None:
        if self._outcome_hooks:
            hub.app.post(self._tell, tasks)

    def _tell(self, tasks: list[Task]) -> None:
        for outcome in map(Outcome.of, tasks):
            for hook in self._outcome_hooks:
                try:
                    told = hook(outcome)
                except Exception:
                    log.exception("an on_outcome hook failed")
                    continue
                if told is not None and inspect.isawaitable(told):
                    self._hook_tasks.add(pending := asyncio.ensure_future(told))
                    pending.add_done_callback(self._hook_ended)

    def _hook_ended(self, call: asyncio.Future[object]) -> None:
        self._hook_tasks.discard(call)
        if call.cancelled():
            log.warning("a call of an on_outcome hook was cancelled")
        elif error := call.exception():
            log.error("an on_outcome hook failed", exc_info=error)


async def _see_through(hub: Hub, session: Session, most_s: float) -> None:
    done = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(session.run(), hub.io.loop))
    try:
        await asyncio.shield(done)
    except asyncio.CancelledError:
        hub.io.post(session.drain, 0, most_s)
        await done
        raise


def _checked(what: str, text: str) -> str:
    check_name(what, text)
    return text
