"""A worker's start-up hooks. Each runs once, and again in each isolated process only if it asks to."""

import inspect
import os
from collections.abc import Callable
from contextlib import suppress

from tallyhouse.worker.process import DESCRIPTORS, open_descriptors

Hook = Callable[[], object]


async def call_hook(hook: Hook) -> None:
    if inspect.isawaitable(started := hook()):
        await started


def _is_pipe_or_device(number: int) -> bool:
    with suppress(OSError):  # another thread has closed it
        return os.readlink(f"{DESCRIPTORS}/{number}").startswith(("pipe:", "/dev/", "anon_inode:[eventfd"))
    return False


class StartHooks:
    def __init__(self) -> None:
        self._hooks: list[tuple[Hook, bool | None]] = []
        self.left_open: set[int] = set()  # pipes and devices, by hooks that do not say who uses them

    def saying(self, per_process: bool | None) -> list[Hook]:
        return [hook for hook, said in self._hooks if said == per_process]

    def add(self, hook: Hook, per_process: bool | None) -> None:
        self._hooks.append((hook, per_process))

    async def run(self, isolating: bool) -> None:
        """All of them in order, but for those that are left to `run_per_process`."""
        is_out_of_order = False
        for hook, per_process in self._hooks:
            if isolating and per_process:
                is_out_of_order = True
                continue
            before = open_descriptors() if isolating else set()
            try:
                await call_hook(hook)
            except Exception as error:
                if is_out_of_order:
                    error.add_note(
                        "With isolated handlers, hooks with per_process=True run after all others."
                    )
                raise
            if isolating and per_process is None:
                self.left_open.update(filter(_is_pipe_or_device, open_descriptors() - before))

    async def run_per_process(self) -> None:
        """Once the isolated handlers are packed, so that they get no copy of what these make."""
        for hook in self.saying(True):
            await call_hook(hook)
