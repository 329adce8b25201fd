"""Only one process at a time may serve a node's folder."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic, sleep

from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import Conflict

LOCK_S = 2.0  # time for the children of a killed supervisor to follow it


@contextmanager
def locked(config: NodeConfig) -> Iterator[None]:
    """Children inherit the lock, so it is free only when the last of them has gone."""
    folder = os.open(config.folder, os.O_RDONLY)
    deadline = monotonic() + LOCK_S
    try:
        while True:
            try:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if monotonic() > deadline:
                    raise Conflict(f"another process is already serving {config.folder}") from None
                sleep(0.01)
        yield
    finally:
        os.close(folder)
