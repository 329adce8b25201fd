"""All that a fresh interpreter needs to run a handler as the worker's program would."""

import asyncio
import sys
from collections.abc import Mapping
from contextlib import suppress
from pickle import PickleBuffer
from types import ModuleType

import cloudpickle

from tallyhouse.errors import Invalid
from tallyhouse.worker.calls import Handler
from tallyhouse.worker.hooks import Hook, StartHooks
from tallyhouse.worker.isolation import imports, pickling, setup_calls
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.changes import Change, Comparison, Holders
from tallyhouse.worker.isolation.pickling import Pickled
from tallyhouse.worker.isolation.reach import Reach, libraries_named, own_modules, package_of
from tallyhouse.worker.isolation.rehearsal import rehearse
from tallyhouse.worker.isolation.renewal import Unsendable
from tallyhouse.worker.isolation.settings import of_libraries
from tallyhouse.worker.isolation.variables import Capture, Restore, Unsent

COPIES_BYTES = 2 << 30  # the most that the copies of the program's data may take, over all processes
_SMALL_BYTES = 1 << 20

_OWN_CURE = (
    "Make it in the handler, or in a hook with @worker.on_start(per_process=True), so that each process has "
    'its own. Open a log with "a", or use `logging`. If it is a class or a '
    "function, define it in a module that can be imported"
)
_SHARED_CURE = (
    "Return what the handler would put there, or share it through a multiprocessing.Manager(). If each "
    "process can have its own, make it in a hook with @worker.on_start(per_process=True)"
)


class Parcel:
    """It is made in the worker, passes through the launcher unopened, and is opened in each process."""

    async def pack(self, handler: Handler, start_hooks: StartHooks, processes: int) -> list[str]:
        """Returns what the program has done that may be set-up, and cannot be copied."""
        hooks = start_hooks.saying(True)
        own = own_modules([handler, *hooks])
        reach = Reach([handler, *hooks], own)
        for name, number in reach.numbers.items():
            if number in start_hooks.left_open:
                raise Invalid(
                    f"it uses `{name}`, which is {number}, a pipe or device that a hook left open. "
                    "Give that hook per_process=True if the handler uses it, and per_process=False if not"
                )
        script = sys.modules["__main__"]
        spare = _small_variables(script) if reach.looks_up_names else {}
        roots = [handler, *hooks, *spare.values()]
        reach = Reach(roots, own) if spare else reach
        once = [*start_hooks.saying(None), *start_hooks.saying(False)]
        libraries = libraries_named(Reach([*roots, *once], own) if once else reach, own)
        if libraries.isdisjoint(reach.packages) and own.keys().isdisjoint(reach.modules):
            libraries.clear()  # it would import none of them
        self._compared: list[str] = []
        while True:  # a change may lead to another library, as one that has patched this one
            rehearsed = {*reach.packages}
            comparison = await self._compare(imports.Imports(reach, own, libraries))
            changes, uncopied = _sendable(comparison, {**reach.places, **comparison.paths})
            roots += [change.new for change in changes]
            reach = Reach(roots, own) if changes else reach
            if reach.packages & libraries <= rehearsed | set(map(package_of, self._compared)):
                break
        copied = {package_of(change.holder.module) for change in changes}
        doubts = setup_calls.check(handler, start_hooks, reach, own, copied, uncopied)
        self._imports = imports.Imports(reach, own, libraries)
        rebound = imports.rebound_variables(self._imports.sources)
        contents = handler, hooks, spare, list(reach.subclasses.values()), changes, of_libraries(reach)
        cloudpickle.register_pickle_by_value(script)  # under `multiprocessing`, it has another name
        try:
            self._functions = pickling.dump(contents, {**comparison.paths, **reach.places})
            self._variables = Capture(reach, own, rebound, comparison.paths).variables()
        except Unsendable as error:
            raise _refusal(error) from None
        finally:
            cloudpickle.unregister_pickle_by_value(script)
        _check_size(sum(map(_share_arrays, [self._functions, *self._variables.values()])), processes)
        self._names = {name: list(vars(own[name])) for name in self._imports.sources}
        self._places = list(reach.places.values())
        return doubts

    async def _compare(self, fresh: imports.Imports) -> Comparison:
        (self._compared, one), (again, other) = await asyncio.gather(*(rehearse(fresh) for _ in range(2)))
        if again != self._compared:
            raise Invalid(
                f"only one of two fresh interpreters could import {sorted({*again} ^ {*self._compared})}"
            )
        return Comparison(self._compared, one, other)

    def open(self) -> tuple[Handler, list[Hook]]:
        self._imports.run()
        libraries = Holders(self._compared)
        try:
            self._restore = restore = Restore(self._variables, self._places, libraries)
            for name, keys in self._names.items():
                restore.keep_only(sys.modules[name], keys)
            restore.all()
            handler, hooks, spare, self._subclasses, changes, settings = pickling.load(
                self._functions, restore.find
            )
        except Unsendable as error:
            raise _refusal(error) from None
        libraries.apply(changes)
        for setter, *args in settings:
            setter(*args)
        vars(sys.modules["__main__"]).update(spare)
        return handler, hooks


def _sendable(comparison: Comparison, places: Mapping[int, object]) -> tuple[list[Change], dict[str, str]]:
    """And why others are not, by library. Of such a one, only plain data goes, from its other modules."""
    failed: dict[str, str] = {}
    for change in comparison.changes:
        try:
            if change.holder.module not in failed:
                pickling.dump(change.new, places)
        except Unsendable as error:
            failed[change.holder.module] = f"`{change.variable}`, which holds {error.what}"
    uncopied = {package_of(module): why for module, why in failed.items()}

    def is_sent(change: Change) -> bool:
        module, steps = change.holder
        is_apart = module not in failed or not (steps or change.key.startswith("_"))
        return package_of(module) not in uncopied or (is_apart and is_data(change.new))

    return list(filter(is_sent, comparison.changes)), uncopied


def _small_variables(script: ModuleType) -> dict[str, object]:
    """Those that can be sent, for a handler that uses `globals()` or `eval`."""
    found = {}
    for name, value in vars(script).copy().items():
        with suppress(Unsendable):
            if not name.startswith("__") and len(pickling.dump(value, {}).data) <= _SMALL_BYTES:
                found[name] = value
    return found


def _refusal(error: Unsendable) -> Invalid:
    what = f"`{error.variable}`, which holds {error.what}" if error.variable else error.what
    cure = _SHARED_CURE if error.is_shared else _OWN_CURE
    return Invalid(f"it uses {what}, and another process cannot share that. {cure}")


def _share_arrays(state: Pickled | Unsent) -> int:
    """Marks its arrays to be sent apart from the rest. Returns the size of that rest."""
    if isinstance(state, Unsent):
        return max(
            sum(map(_share_arrays, state.parts.values())), _share_arrays(state.whole) if state.whole else 0
        )
    state.buffers[:] = map(PickleBuffer, state.buffers)
    return len(state.data)


def _check_size(size_bytes: int, processes: int) -> None:
    if size_bytes * processes > COPIES_BYTES:
        raise Invalid(
            f"it uses {size_bytes >> 20:,} MiB of the program's data, of which each of {processes} processes "
            "would get a copy. Lower `slots`, keep the data in NumPy arrays, which are shared, or load or "
            "map it in a hook with @worker.on_start(per_process=True)"
        )
