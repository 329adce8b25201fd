"""Tells a leader that its own work cost the lead from one that the machine held up."""

import contextlib
import json
import os
import time
from datetime import datetime

from tests.promises.starvation import SAMPLE_S, Starvation

REPLICA = "replica-1"
ELECTION_S = 0.1  # from the end of a stall until a new leader says so


def elections(cluster):
    """When each was won, by the monotonic clock."""
    lines = (line for name in cluster.names for line in cluster.log(name).read_text().splitlines())
    won = (json.loads(line) for line in lines if "leading in term" in line and f'"{REPLICA}"' in line)
    offset = time.monotonic() - time.time()
    return sorted(datetime.fromisoformat(each["time"]).timestamp() + offset for each in won)


@contextlib.contextmanager
def keeping_its_leader(cluster, folder):
    """The shard has no election, unless the first comes while the machine withholds a core or the disk.

    Followers are right to replace a leader that has not run for 130 ms.
    """
    before, stalls = len(elections(cluster)), []
    with contextlib.closing(Starvation(folder, lambda _, *stall: stalls.append(stall))) as machine:
        machine.pids = [cluster.pids(name)[REPLICA] for name in cluster.names]
        machine.cores = [f"cpu{core}" for core in os.sched_getaffinity(0)]
        time.sleep(2 * SAMPLE_S)  # for its first sample
        yield
        won = elections(cluster)[before:]
        time.sleep(2 * SAMPLE_S)
    is_held_up = won and any(began - SAMPLE_S < won[0] < ended + ELECTION_S for _, began, ended in stalls)
    assert not won or is_held_up, f"elections at {won}, and stalls at {stalls}"
