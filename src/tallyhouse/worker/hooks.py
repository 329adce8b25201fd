"""A worker's start-up hooks. They run in the worker, and again in each isolated process."""

import inspect
from collections.abc import Callable

from tallyhouse.rerun import Role, role

Hook = Callable[[], object]


class StartHooks:
    def __init__(self) -> None:
        self._hooks: list[tuple[Hook, bool]] = []

    def add(self, hook: Hook, per_process: bool) -> None:
        self._hooks.append((hook, per_process))

    async def run(self) -> None:
        for hook, per_process in self._hooks:
            guarded = role.set(Role.FREE if per_process else role.get())
            if inspect.isawaitable(started := hook()):
                await started
            role.reset(guarded)
