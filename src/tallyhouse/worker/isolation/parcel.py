"""All that a fresh interpreter needs to run a handler as the worker's program would."""

import csv
import decimal
import locale
import multiprocessing
import socket
import sys
import tempfile
import warnings
from contextlib import suppress
from functools import partial
from importlib import import_module
from importlib.machinery import ModuleSpec
from pickle import PickleBuffer
from types import ModuleType
from typing import Any, cast

import cloudpickle
import numpy as np

from tallyhouse.errors import Invalid
from tallyhouse.worker.calls import Handler
from tallyhouse.worker.hooks import Hook, StartHooks
from tallyhouse.worker.isolation import imports, pickling, setup_calls
from tallyhouse.worker.isolation.pickling import Pickled, Unsendable
from tallyhouse.worker.isolation.reach import Reach, own_modules
from tallyhouse.worker.isolation.variables import Capture, Restore, Unsent

COPIES_BYTES = 2 << 30  # the most that the copies of the program's data may take, over all processes
_SMALL_BYTES = 1 << 20

_OWN_CURE = (
    "Make it in the handler, or in a hook with @worker.on_start(per_process=True), so that each process has "
    'its own. For one log, open it there with "a", or use `logging`. If it is a class or a '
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
        if more := [*spare.values(), *setup_calls.modules_that_set_up(reach, own)]:
            reach = Reach([handler, *hooks, *more], own)
        self._modules = [name for name in sys.modules.copy() if name in reach.modules]
        self._sources = imports.sources_of({name: own[name] for name in self._modules if name in own})
        subclasses = list(reach.subclasses.values())
        cloudpickle.register_pickle_by_value(script)  # under `multiprocessing`, it has another name
        try:
            self._functions = pickling.dump((handler, list(hooks), spare, subclasses), reach.places)
            self._variables = Capture(reach, own, imports.rebound_variables(self._sources)).variables()
        except Unsendable as error:
            raise _refusal(error) from None
        finally:
            cloudpickle.unregister_pickle_by_value(script)
        _check_size(sum(map(_share_arrays, [self._functions, *self._variables.values()])), processes)
        setup_calls.check(handler, start_hooks, reach, own)
        self._own = set(own)
        self._names = {name: list(vars(own[name])) for name in self._sources}
        self._places = list(reach.places.values())
        self._script: dict[str, object] = {
            name: vars(script)[name] for name in ("__file__", "__package__") if name in vars(script)
        }
        if script.__spec__:  # by which `multiprocessing` finds it
            self._script["__spec__"] = ModuleSpec(script.__spec__.name, None)
        self._settings = _settings()

    def open(self) -> tuple[Handler, list[Hook]]:
        sys.modules["__main__"] = sys.modules["__mp_main__"] = script = ModuleType("__main__")
        vars(script).update(self._script)
        self._kept = script  # so that the exit clears its variables in order, which closes its files
        for change, *args in self._settings:
            change(*args)
        sys.meta_path.insert(0, imports.Finder(self._sources))
        guard = imports.Guard(self._own)
        if self._own:
            sys.addaudithook(guard.hear)
        try:
            with guard.appending_nothing():
                for name in self._modules:
                    import_module(name)
            self._restore = restore = Restore(self._variables, self._places)
            for name, keys in self._names.items():
                restore.keep_only(sys.modules[name], keys)
            restore.all()
            handler, hooks, spare, _subclasses = pickling.load(self._functions, restore.find)
        except Unsendable as error:
            raise _refusal(error) from None
        if guard.refusal:
            raise guard.refusal
        vars(script).update(spare)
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


def _share_arrays(state: Pickled | Unsent) -> int:
    """Marks its arrays to be sent apart from the rest. Returns the size of that rest."""
    if isinstance(state, Unsent):
        return sum(map(_share_arrays, state.parts.values()))
    state.buffers[:] = map(PickleBuffer, state.buffers)
    return len(state.data)


def _check_size(size_bytes: int, processes: int) -> None:
    if size_bytes * processes > COPIES_BYTES:
        raise Invalid(
            f"it uses {size_bytes >> 20:,} MiB of the program's data, of which each of {processes} processes "
            "would get a copy. Lower `slots`, keep the data in NumPy arrays, which are shared, or load or "
            "map it in a hook with @worker.on_start(per_process=True)"
        )


def _settings() -> list[tuple[Any, ...]]:
    """The interpreter's own, each as a function and its arguments."""
    return [
        (_set_argv, sys.argv),
        (_set_authkey, bytes(multiprocessing.current_process().authkey)),  # for a manager's proxies
        (_set_start_method, multiprocessing.get_start_method(allow_none=True)),
        (sys.setrecursionlimit, sys.getrecursionlimit()),
        (sys.set_int_max_str_digits, sys.get_int_max_str_digits()),
        (socket.setdefaulttimeout, socket.getdefaulttimeout()),
        (_set_warnings, [each for each in warnings.filters if each[2].__module__ == "builtins"]),
        (csv.field_size_limit, csv.field_size_limit()),
        (partial(np.seterr, **np.geterr()),),
        (_set_print_options, cloudpickle.dumps(np.get_printoptions())),
        (_set_temporary_folder, tempfile.tempdir),
        (decimal.setcontext, decimal.getcontext()),
        (locale.setlocale, locale.LC_ALL, locale.setlocale(locale.LC_ALL)),
    ]


def _set_argv(argv: list[str]) -> None:
    sys.argv = argv


def _set_warnings(filters: list[Any]) -> None:
    warnings.resetwarnings()
    cast(list[Any], warnings.filters).extend(filters)


def _set_print_options(pickled: bytes) -> None:
    np.set_printoptions(**cloudpickle.loads(pickled))


def _set_temporary_folder(path: str | None) -> None:
    tempfile.tempdir = path


def _set_authkey(key: bytes) -> None:
    multiprocessing.current_process().authkey = key


def _set_start_method(method: str | None) -> None:
    multiprocessing.set_start_method(method, force=True)
