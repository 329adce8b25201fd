"""A handler apart from its tests, so that 50 isolated processes need not each import pytest."""

import sys
import threading

HUGE = "x" * 10_000_000


def misbehave(task):
    match task.input:
        case "lock":
            raise RuntimeError(threading.Lock())
        case "huge":
            raise ValueError(HUGE)
        case "exit":
            sys.exit(3)
        case "unencodable":
            return object()
    return 1
