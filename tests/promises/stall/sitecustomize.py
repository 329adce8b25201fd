"""On a node's PYTHONPATH, this holds up its synced writes while its folder has a file named `stall`."""

import os
import sys
import threading
import time
from types import SimpleNamespace

from tallyhouse.storage.store import Store


def _held(sync, flag):
    def call(*args):
        while os.path.exists(flag):
            with open(f"{flag}ed", "w"):
                time.sleep(0.01)
        return sync(*args)

    return call


def _held_natively(begin, flag):
    """The native thread blocks in opening a pipe. It then fails to write there, so Python does the write."""

    def call(store, job, appender):
        def begin_on_pipe(path, *rest):
            os.mkfifo(pipe := f"{flag}-{os.getpid()}-{time.monotonic_ns()}")
            release = _held(lambda: os.close(os.open(pipe, os.O_RDONLY)) or os.unlink(pipe), flag)
            threading.Thread(target=release, daemon=True).start()
            appender.begin(pipe, *rest)

        return begin(store, job, SimpleNamespace(begin=begin_on_pipe) if os.path.exists(flag) else appender)

    return call


if "serve" in sys.orig_argv:
    _flag = os.path.join(sys.orig_argv[-1], "stall")
    os.fsync, os.pwritev = _held(os.fsync, _flag), _held(os.pwritev, _flag)
    Store.begin = _held_natively(Store.begin, _flag)
