"""On a node's PYTHONPATH, this holds up its synced writes while its folder has a file named `stall`."""

import os
import sys
import time

from tallyhouse.storage.store import Store


def _held(sync, flag):
    def call(*args):
        while os.path.exists(flag):
            with open(f"{flag}ed", "w"):
                time.sleep(0.01)
        return sync(*args)

    return call


if "serve" in sys.orig_argv:
    _flag = os.path.join(sys.orig_argv[-1], "stall")
    os.fsync, os.pwritev = _held(os.fsync, _flag), _held(os.pwritev, _flag)
    _begin = Store.begin  # the native thread cannot be held, so its writes go the other way
    Store.begin = lambda *args: not os.path.exists(_flag) and _begin(*args)
