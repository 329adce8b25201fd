"""All that a fresh interpreter needs to run a handler as the worker's program would."""

import sys
from contextlib import suppress
from pickle import PickleBuffer
from types import ModuleType

import cloudpickle

from tallyhouse.errors import Invalid
from tallyhouse.worker.calls import Handler
from tallyhouse.worker.hooks import Hook, StartHooks
from tallyhouse.worker.isolation import native, outline, pickling
from tallyhouse.worker.isolation.changes import Change, Comparison, Holders, Owner
from tallyhouse.worker.isolation.imports import Imports
from tallyhouse.worker.isolation.reach import Reach, is_library, is_the_scripts, own_modules, package_of
from tallyhouse.worker.isolation.renewal import Unsendable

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

    def __init__(self, handler: Handler, start_hooks: StartHooks, processes: int) -> None:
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
        cloudpickle.register_pickle_by_value(script)  # under `multiprocessing`, it has another name
        try:
            comparison, changes = self._compare(roots, reach, own)
            contents = handler, hooks, spare, list(reach.subclasses.values()), changes, native.settings(reach)
            self._contents = pickling.dump(contents, comparison.paths)
        except Unsendable as error:
            raise _refusal(error) from None
        finally:
            cloudpickle.unregister_pickle_by_value(script)
        self._contents.buffers[:] = map(PickleBuffer, self._contents.buffers)  # sent apart from the rest
        _check_size(len(self._contents.data), processes)
        native.check(handler, start_hooks, reach, own)

    def _compare(
        self, roots: list[object], reach: Reach, own: dict[str, ModuleType]
    ) -> tuple[Comparison, list[Change]]:
        """A change may lead to further modules, as a plugin does that has registered itself."""
        named = reach.packages
        while True:
            self._imports = Imports(reach, own)
            self._modules, fresh = self._imports.rehearse()
            comparison = Comparison(self._modules, fresh, own, reach.names)
            self._uncopied: list[tuple[Change, str]] = []
            changes = [
                Change((name,), key, None, (value,))
                for name in reach.modules.keys() - self._modules
                for key, value in vars(reach.modules[name]).copy().items()
                if is_the_scripts(value) and key in reach.names
            ]
            for owner in {**comparison.changes, **comparison.held}:
                changes += self._copied(
                    comparison, owner, owner[1] in reach.names if owner[1] else package_of(owner[0]) in named
                )
            roots = [*roots, *(change.new for change in changes)]
            known = {*self._modules, *reach.modules, *reach.packages}
            reach = Reach(roots, own)
            if not any(
                is_library(name) and pickling.is_imported(name)
                for name in {*reach.modules, *reach.packages} - known
            ):
                return comparison, changes

    def _copied(self, comparison: Comparison, owner: Owner, is_used: bool) -> list[Change]:
        """All of its changes or none, since they may depend on each other."""
        changes, (module, variable) = comparison.changes[owner], owner
        import os

        if os.environ.get("DBG"):
            for c in changes:
                print(
                    "CH",
                    owner,
                    str(c.holder[1:])[:90],
                    c.key,
                    str(type(c.new is ... or c.new[0])),
                    file=sys.stderr,
                )
        change = None
        try:
            comparison.check(owner)
            for change in changes:
                pickling.dump(change.new, comparison.paths)
        except Unsendable as error:
            error.variable = f"{module}.{variable}".rstrip(".")
            if os.environ.get("DBG"):
                print(
                    "UNCOPIED", is_used, owner, change and (change.holder, change.key), error, file=sys.stderr
                )
            if variable and is_used:
                raise
            return []
        return changes

    def open(self) -> tuple[Handler, list[Hook]]:
        self._imports.run()
        self._holders = holders = Holders(outline.Reader(self._modules, self._imports.own))
        handler, hooks, spare, self._subclasses, changes, settings = pickling.load(
            self._contents, holders.find
        )
        wanted = [
            (holders.find(change.holder), change)
            for change in changes
            if holders.is_as_expected(change) or change.was is None or change.holder[0] in self._imports.own
        ]
        for holder, change in wanted:
            outline.put(holder, change.key, change.new)
        for setter, *args in settings:
            setter(*args)
        vars(sys.modules["__main__"]).update(spare)
        return handler, hooks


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


def _check_size(size_bytes: int, processes: int) -> None:
    if size_bytes * processes > COPIES_BYTES:
        raise Invalid(
            f"it uses {size_bytes >> 20:,} MiB of the program's data, of which each of {processes} processes "
            "would get a copy. Lower `slots`, keep the data in NumPy arrays, which are shared, or load or "
            "map it in a hook with @worker.on_start(per_process=True)"
        )
