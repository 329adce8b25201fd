"""Tells a leader that its own work cost the lead from one that the machine held up."""

import contextlib
import json
import os
import time
from datetime import datetime

from tests.promises.starvation import SAMPLE_S, Starvation

ELECTION_S = 0.1  # from the end of a stall until a new leader says so
MAKE_WAY_S = 2.0  # in which stalls add up, until a starved leader hands over
STARVING_STALLS = 3


def elections(cluster):
    """When each was won, in any group, by the monotonic clock."""
    lines = (line for name in cluster.names for line in cluster.log(name).read_text().splitlines())
    won = (json.loads(line) for line in lines if "leading in term" in line)
    offset = time.monotonic() - time.time()
    return sorted(datetime.fromisoformat(each["time"]).timestamp() + offset for each in won)


@contextlib.contextmanager
def watching_elections(cluster, folder):
    """Gives a list that has them afterwards. It fails unless they are a stall's, and a hand-back."""
    before, stalls, won = len(elections(cluster)), [], []
    with contextlib.closing(Starvation(folder, lambda _, *stall: stalls.append(stall))) as machine:
        pids = (each for name in cluster.names for each in cluster.pids(name).items())
        machine.pids = [pid for role, pid in pids if role.startswith("replica")]
        machine.cores = [f"cpu{core}" for core in os.sched_getaffinity(0)]
        time.sleep(2 * SAMPLE_S)  # for its first sample
        yield won
        won += elections(cluster)[before:]
        time.sleep(2 * SAMPLE_S)
    is_held_up = 0 < len(won) <= 2 and follows_stalls(won[0], stalls)
    assert not won or is_held_up, f"elections at {won}, and stalls at {stalls}"


def follows_stalls(at, stalls):
    """One at that moment, or several just before it."""
    is_in_one = any(began - SAMPLE_S < at < ended + ELECTION_S for _, began, ended in stalls)
    return is_in_one or sum(at - MAKE_WAY_S < ended < at for _, _, ended in stalls) >= STARVING_STALLS
