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
from tallyhouse.worker.isolation import imports, logs, patches, pickling, renewal, sets, setup_calls, views
from tallyhouse.worker.isolation.caches import is_data
from tallyhouse.worker.isolation.changes import Change, Comparison, Holders
from tallyhouse.worker.isolation.description import Describer
from tallyhouse.worker.isolation.likeness import Likeness
from tallyhouse.worker.isolation.pickling import Pickled
from tallyhouse.worker.isolation.reach import Reach, libraries_named, own_modules, package_of
from tallyhouse.worker.isolation.reading import Reading
from tallyhouse.worker.isolation.rehearsal import rehearse
from tallyhouse.worker.isolation.renewal import Unsendable
from tallyhouse.worker.isolation.settings import of_libraries
from tallyhouse.worker.isolation.variables import Capture, Restore, Unsent

COPIES_BYTES = 2 << 30  # the most that the copies of the program's data may take, over all processes
_SMALL_BYTES = 1 << 20
_UNPICKLERS = {"cloudpickle", "dill", "joblib", "pickle", "torch"}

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
        if spare := _spare_variables(reach, own, processes):
            with suppress(Invalid):  # they are left behind, since it may use none of them
                return await self._pack(handler, start_hooks, processes, own, reach, spare)
        return await self._pack(handler, start_hooks, processes, own, reach, {})

    async def _pack(
        self,
        handler: Handler,
        start_hooks: StartHooks,
        processes: int,
        own: dict[str, ModuleType],
        reach: Reach,
        spare: dict[str, object],
    ) -> list[str]:
        script, hooks = sys.modules["__main__"], start_hooks.saying(True)
        reading = Reading(reach, own)
        patched, unpatched = patches.find(own, reach, reading)
        roots = [handler, *hooks, *spare.values(), *(each[-1] for each in patched)]
        reach = Reach(roots, own) if spare or patched else reach
        for path, why in unpatched.items():
            module, _, name = path.rpartition(".")
            if module in reach.modules and name in reach.names:
                why.variable = why.variable or path
                raise _refusal(why)
        sets.check(reading)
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
        doubts += [f"`{path}`, which holds {each.what}" for path, each in unpatched.items()]
        doubts += logs.out_of_sight(reach, own)
        settings = [*of_libraries(reach), *setup_calls.readable(start_hooks, reading, reach, own), *patched]
        contents = handler, hooks, spare, list(reach.subclasses.values()), changes, settings
        cloudpickle.register_pickle_by_value(script)  # under `multiprocessing`, it has another name
        arrays = [
            each for each in views.shared_among(reach.objects.values()) if _is_sent_apart(each, comparison)
        ]
        memory = {id(each): views.Memory(number) for number, each in enumerate(arrays)}
        try:
            with pickling.noting() as carried:
                self._functions = pickling.dump(contents, {**comparison.paths, **reach.places, **memory})
                self._variables = Capture(reach, own, rebound, comparison.paths, memory).variables()
                self._memory = pickling.dump(arrays)
        except Unsendable as error:
            raise _refusal(error) from None
        finally:
            cloudpickle.unregister_pickle_by_value(script)
        states = self._functions, self._memory, *self._variables.values()
        _check_size(sum(map(_share_arrays, states)), processes)
        describer = Describer(reach, own, {**comparison.paths, **memory}, carried)
        self._description = describer.describe((handler, *hooks))
        for node in self._description.nodes:
            if node.copy:
                _share_arrays(node.copy.pickled)
        self._names = {name: list(vars(own[name])) for name in self._imports.sources}
        self._imports.add_sources({name: own[name] for name in own.keys() & self._description.modules})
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
        finder = self._imports.run()
        with pickling.noting() as restored:
            roots = self._unpack()
        likeness = Likeness(self._description, self._restore.find, restored)
        handler, *hooks = likeness.of_roots(roots)
        finder.around_import = likeness.importing
        return handler, hooks

    def _unpack(self) -> tuple[object, ...]:
        libraries = Holders(self._compared)
        try:
            memory = pickling.load(self._memory, libraries.find)
            self._restore = restore = Restore(self._variables, self._places, libraries, memory)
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
        return handler, *hooks


def _is_sent_apart(array: object, comparison: Comparison) -> bool:
    """Not if it is a library's, or mapped memory, which an import may make again."""
    with suppress(Unsendable):
        return id(array) not in comparison.paths and not renewal.reduce(array)
    return False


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


def _spare_variables(reach: Reach, own: dict[str, ModuleType], processes: int) -> dict[str, object]:
    """Those of the script's that the handler may look up, or that a pickle which it loads may name."""
    unpickles = bool(reach.packages & _UNPICKLERS and reach.names & {"load", "loads", "Unpickler"})

    def is_wanted(value: object) -> bool:
        if reach.looks_up_names or not (unpickles and issubclass(type(value), type)):
            return reach.looks_up_names
        return own.keys() & Reach([value], own).modules <= reach.modules.keys()

    found, most_bytes = {}, max(_SMALL_BYTES, COPIES_BYTES // 16 // processes)
    for name, value in vars(sys.modules["__main__"]).copy().items():
        with suppress(Unsendable):
            if (
                not name.startswith("__")
                and is_wanted(value)
                and len(pickling.dump(value).data) <= most_bytes
            ):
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
