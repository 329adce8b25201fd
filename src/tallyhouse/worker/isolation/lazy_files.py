"""Finds files that set-up has made ready to empty, and left for a handler to open.

The guard on set-up never sees such a file opened, and yet each process would empty it of the others' lines.
"""

import logging
import os
import sys
from collections.abc import Iterator
from typing import Any

from tallyhouse.worker.heap import instances


def find() -> list[str]:
    """Their paths. A device or a pipe has nothing to lose."""
    paths = map(os.path.abspath, [*_of_logging(), *_of_click()])
    return [path for path in paths if os.path.isfile(path) or not os.path.exists(path)]


def _of_logging() -> Iterator[str]:
    for handler in instances(logging.FileHandler):
        state = vars(handler)
        if "w" in state.get("mode", "") and not (state.get("stream") or state.get("_closed")):
            yield handler.baseFilename


def _of_click() -> Iterator[str]:
    names = vars(sys.modules["click.utils"]) if "click.utils" in sys.modules else {}
    kind = names.get("_LazyFile") or names.get("LazyFile")  # by its release
    files: list[Any] = instances(kind) if kind else []
    for state in map(vars, files):  # any attribute that it lacks would open it
        if "w" in state.get("mode", "") and state.get("_f") is None:
            yield state["name"]
