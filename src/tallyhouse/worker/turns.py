"""Keeps threads' turns at the GIL short enough for a hub's thread to send its heartbeats in time.

That thread gives up the GIL at each system call, and may then wait for a turn of every thread that computes.
Turns are Python's switch interval, which holds for the whole process. Only threads that compute at the same
time are slowed by short ones.
"""

import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from math import inf

ALL_TURNS_S = 0.01  # for one turn of each thread
LEAST_TURN_S = 0.0006  # each thread that waits for the GIL wakes once a turn, which can use up a core

_lock = threading.Lock()
_hubs: set[int] = set()  # their threads
_programs_s = _ours_s = 0.0  # the interval that the program chose, and the one last set here


@contextmanager
def kept_short() -> Iterator[None]:
    """For the calling thread. The program's own interval comes back when no thread needs short turns."""
    _hubs.add(threading.get_ident())
    try:
        yield
    finally:
        _hubs.remove(threading.get_ident())
        fit()


def fit() -> None:
    """To the threads that there are now."""
    global _programs_s, _ours_s
    with _lock:
        if sys.getswitchinterval() != _ours_s:
            _programs_s = sys.getswitchinterval()
        most_s = max(LEAST_TURN_S, ALL_TURNS_S / threading.active_count()) if _hubs else inf
        sys.setswitchinterval(min(_programs_s, most_s) + 1e-7)  # it is rounded down to microseconds
        _ours_s = sys.getswitchinterval()
