"""How much memory a shard's replica can count on, and the budget that it takes from that."""

import os
import resource
from functools import cache

from tallyhouse import limits
from tallyhouse.config.cores import control_groups, read_setting

COPIES = 4  # of its budget, that a replica may need: it also has inputs, snapshots and its log


def shard_budget(nodes_on_host: int, replicas: int) -> int:
    """For each of a node's replicas. Its other processes count as one more."""
    share_bytes = _host_bytes() // nodes_on_host // (replicas + 1)
    own_limits = (resource.getrlimit(each)[0] for each in (resource.RLIMIT_DATA, resource.RLIMIT_AS))
    usable_bytes = min([share_bytes, *(each for each in own_limits if each != resource.RLIM_INFINITY)])
    least, most = limits.SHARD_BYTES
    return min(max(usable_bytes // COPIES, least), most)


@cache
def _host_bytes() -> int:
    """The least of the machine's memory and the limits of its control group and of those above it."""
    names = "memory.max", "memory.limit_in_bytes"
    found = [read_setting(group / name).strip() for group in control_groups("memory") for name in names]
    return min(
        [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *map(int, filter(str.isdigit, found))]
    )
