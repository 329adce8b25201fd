"""A worker's start-up hooks. Each runs once, and again in each isolated process only if it asks to."""

import inspect
from collections.abc import Callable

from tallyhouse.errors import Invalid
from tallyhouse.worker import inherited

Hook = Callable[[], object]


async def call_hook(hook: Hook) -> None:
    if inspect.isawaitable(started := hook()):
        await started


class StartHooks:
    def __init__(self) -> None:
        self._hooks: list[tuple[Hook, bool | None]] = []

    @property
    def per_process(self) -> list[Hook]:
        return [hook for hook, per_process in self._hooks if per_process]

    def add(self, hook: Hook, per_process: bool | None) -> None:
        self._hooks.append((hook, per_process))

    async def run(self, isolating: bool) -> None:
        for hook, per_process in self._hooks:
            await (_call_and_check if isolating and per_process is None else call_hook)(hook)


async def _call_and_check(hook: Hook) -> None:
    """Only its author knows whether the handlers need what it left open, and whether it can run twice."""
    before = inherited.unshareable()
    await call_hook(hook)
    if left_open := {name for which, name in inherited.unshareable().items() if which not in before}:
        raise Invalid(
            f"the on_start hook {getattr(hook, '__name__', type(hook).__name__)} left open "
            f"{' and '.join(sorted(left_open))}, which isolated handlers cannot share. If they use it, "
            "open it in a hook of its own with @worker.on_start(per_process=True), which each process runs "
            "again. If they do not, say per_process=False"
        )
