"""Turns unreliable workers into answers that arrive on time.

The names load on first use, so that a node's processes import neither the client nor the worker.
"""

from importlib import import_module
from typing import TYPE_CHECKING

import_module("tallyhouse.streams").fill_closed_descriptors()
import_module("tallyhouse.rerun")  # which notes how the program began

_HOMES = (
    "errors",
    "rerun",
    "blobs",
    "values",
    "aggregates",
    "model.stopping",
    "model.question",
    "client.sync",
    "worker",
)

if TYPE_CHECKING:
    from tallyhouse import aio
    from tallyhouse.aggregates import Collect, Histogram, Stats, Sum, TensorMean, TopK, VectorMean, Vote
    from tallyhouse.blobs import Blob
    from tallyhouse.client.sync import Client, Job, Round, Seal, connect
    from tallyhouse.errors import (
        Cancelled,
        Conflict,
        Damaged,
        Expired,
        Forbidden,
        Invalid,
        JobClosed,
        NotFound,
        Overloaded,
        ProtocolError,
        ShortRound,
        TallyhouseError,
        TooLarge,
        Unauthorized,
        Unavailable,
    )
    from tallyhouse.model.question import key_of
    from tallyhouse.model.stopping import Lead, StdErr
    from tallyhouse.rerun import is_isolated
    from tallyhouse.values import Scored, Weighted
    from tallyhouse.worker import Abstain, Outcome, Retry, Task, Worker
else:

    def __getattr__(name: str) -> object:
        if name == "aio":
            return import_module("tallyhouse.aio")
        for home in _HOMES if name in __all__ else ():
            if found := getattr(import_module(f"tallyhouse.{home}"), name, None):
                globals()[name] = found
                return found
        raise AttributeError(f"module 'tallyhouse' has no attribute {name!r}")

    def __dir__() -> list[str]:
        return __all__


__all__ = [
    "Abstain",
    "Blob",
    "Cancelled",
    "Client",
    "Collect",
    "Conflict",
    "Damaged",
    "Expired",
    "Forbidden",
    "Histogram",
    "Invalid",
    "Job",
    "JobClosed",
    "Lead",
    "NotFound",
    "Outcome",
    "Overloaded",
    "ProtocolError",
    "Retry",
    "Round",
    "Scored",
    "Seal",
    "ShortRound",
    "Stats",
    "StdErr",
    "Sum",
    "TallyhouseError",
    "Task",
    "TensorMean",
    "TooLarge",
    "TopK",
    "Unauthorized",
    "Unavailable",
    "VectorMean",
    "Vote",
    "Weighted",
    "Worker",
    "aio",
    "connect",
    "is_isolated",
    "key_of",
]
