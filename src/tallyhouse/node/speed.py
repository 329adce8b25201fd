"""Times a fixed chore, which shows how fast this node is whatever work it has been given.

The time runs from when the chore was due. So it grows with a slow processor, with a queue for the cores, and
with a CPU quota. The watcher does it, since no work of its own gets in the way.
"""

import random
import threading
from collections import deque
from statistics import fmean
from time import monotonic, sleep

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import next_beat
from tallyhouse.wire.mesh import ChoreTime

CHORE_STEPS = 20_000  # about a millisecond
GAP_S = 0.2  # on average. It varies, or it could keep step with a quota's period.
REPORT_S = 1.0
KEPT = 30  # chores that a report covers,
IGNORED = 6  # less the slowest, so that one freeze or burst does not make a node slow


async def keep_timing(mesh: Mesh) -> None:
    """The chores have a thread, since the loop's own timers are too coarse."""
    times_s: deque[float] = deque(maxlen=KEPT)
    threading.Thread(target=_time_chores, args=(times_s,), daemon=True).start()
    while True:
        await next_beat(REPORT_S)
        if len(times_s) == KEPT:
            report = ChoreTime(fmean(sorted(times_s.copy())[:-IGNORED]))
            for link in mesh.links.values():
                link.send(report)


def _time_chores(times_s: deque[float]) -> None:
    while True:
        times_s.append(_time_chore(random.uniform(0, 2 * GAP_S)))


def _time_chore(wait_s: float) -> float:
    due = monotonic() + wait_s
    sleep(wait_s)
    table = {}
    for step in range(CHORE_STEPS):
        table[step & 0xFF] = step
    return monotonic() - due
