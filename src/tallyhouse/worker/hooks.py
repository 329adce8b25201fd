"""A worker's start-up hooks, and which of them each isolated process must run for itself."""

import inspect
from collections.abc import Callable

from tallyhouse.worker import inherited
from tallyhouse.worker.process import log

Hook = Callable[[], object]


async def call_hook(hook: Hook) -> None:
    if inspect.isawaitable(started := hook()):
        await started


class StartHooks:
    def __init__(self) -> None:
        self._hooks: list[tuple[Hook, bool | None]] = []
        self.per_process: list[Hook] = []  # known once they have run

    def add(self, hook: Hook, per_process: bool | None) -> None:
        self._hooks.append((hook, per_process))

    async def run(self, isolating: bool) -> None:
        """What a hook loads is shared with isolated processes, but a connection that it opens cannot be."""
        self.per_process = []
        for hook, per_process in self._hooks:
            if per_process is None and isolating:
                per_process = await _run_and_watch(hook)
            else:
                await call_hook(hook)
            if per_process:
                self.per_process.append(hook)


async def _run_and_watch(hook: Hook) -> bool:
    """Whether it left a connection open."""
    before = inherited.connections()
    await call_hook(hook)
    if inherited.connections() <= before:
        return False
    log.warning(
        "the on_start hook %s left a connection open, so each isolated process will run it again to get its "
        "own; choose for yourself with @worker.on_start(per_process=True) or False",
        getattr(hook, "__name__", type(hook).__name__),
    )
    return True
