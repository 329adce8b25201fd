"""The usual settings that no variable shows, since the interpreter or native code keeps them."""

import csv
import decimal
import locale
import multiprocessing
import os
import socket
import sys
import tempfile
from functools import partial
from typing import Any

import numpy as np

from tallyhouse.worker.isolation import warning_filters
from tallyhouse.worker.isolation.reach import PLAIN, Reach


def of_interpreter() -> list[tuple[Any, ...]]:
    """Each as a function and its arguments."""
    return [
        (_set_authkey, bytes(multiprocessing.current_process().authkey)),  # for a manager's proxies
        (_set_start_method, multiprocessing.get_start_method(allow_none=True)),
        (_set_environment, dict(os.environ)),
        (sys.setrecursionlimit, sys.getrecursionlimit()),
        (sys.set_int_max_str_digits, sys.get_int_max_str_digits()),
        (socket.setdefaulttimeout, socket.getdefaulttimeout()),
        (warning_filters.write, warning_filters.read()),
        (csv.field_size_limit, csv.field_size_limit()),
        (partial(np.seterr, **np.geterr()),),
        (partial(np.set_printoptions, **np.get_printoptions()),),
        (setattr, tempfile, "tempdir", tempfile.tempdir),
        (decimal.setcontext, decimal.getcontext()),
        (_set_default_context, decimal.DefaultContext),
        (locale.setlocale, locale.LC_ALL, locale.setlocale(locale.LC_ALL)),
    ]


def of_libraries(reach: Reach) -> list[tuple[Any, ...]]:
    found: list[tuple[Any, ...]] = []
    if "torch" in reach.packages and (torch := sys.modules.get("torch")):
        found += [
            (torch.set_num_threads, torch.get_num_threads()),
            (torch.set_default_dtype, torch.get_default_dtype()),
            (torch.set_grad_enabled, torch.is_grad_enabled()),
            (torch.set_float32_matmul_precision, torch.get_float32_matmul_precision()),
        ]
        cudnn = torch.backends.cudnn
        found += [
            (_set_cudnn, torch, name, getattr(cudnn, name))
            for name in ("enabled", "benchmark", "deterministic")
        ]
        if (device := torch.empty(0).device).type != "cpu":
            found.append((torch.set_default_device, device))
        if mode := torch.get_deterministic_debug_mode():
            found.append((torch.set_deterministic_debug_mode, mode))
    if "jax" in reach.packages and (jax := sys.modules.get("jax")):
        found.append(
            (
                _configure_jax,
                jax,
                {name: each for name, each in jax.config.values.items() if type(each) in PLAIN},
            )
        )
    return found


def _set_cudnn(torch: Any, name: str, value: bool) -> None:
    setattr(torch.backends.cudnn, name, value)


def _configure_jax(jax: Any, options: dict[str, object]) -> None:
    fresh = jax.config.values
    for name, value in options.items():
        if fresh.get(name, value) != value:
            jax.config.update(name, value)


def _set_default_context(context: decimal.Context) -> None:
    for name in "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps":
        setattr(decimal.DefaultContext, name, getattr(context, name))


def _set_environment(variables: dict[str, str]) -> None:
    os.environ.update(variables)


def _set_authkey(key: bytes) -> None:
    multiprocessing.current_process().authkey = key


def _set_start_method(method: str | None) -> None:
    multiprocessing.set_start_method(method, force=True)
