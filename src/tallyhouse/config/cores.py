"""How many cores this process can really use. A container sees all of its host's, whatever its quota."""

import math
import os
from collections.abc import Iterator
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")
MEMBERSHIP = Path("/proc/self/cgroup")


def usable_cores() -> float:
    """The least of its affinity and the CPU quotas of its control group and of those above it."""
    return min([len(os.sched_getaffinity(0)), *map(_quota, control_groups("cpu"))])


def control_groups(controller: str) -> Iterator[Path]:
    """A container may see its own group as the root, so some of these folders need not exist."""
    for line in read_setting(MEMBERSHIP).splitlines():
        _, controllers, path = line.split(":", 2)
        group = Path(path.lstrip("/"))
        for mount in _mounts(controllers, controller):
            yield from (mount / each for each in (group, *group.parents))


def _mounts(controllers: str, wanted: str) -> list[Path]:
    """Version 2 names no controllers. Version 1 may list them in another order than its folder does."""
    if not controllers:
        return [CGROUPS]
    if wanted not in controllers.split(","):
        return []
    return [folder for folder in CGROUPS.glob("*") if wanted in folder.name.split(",")]


def _quota(group: Path) -> float:
    """In cores. Version 2 of control groups writes no limit as "max", and version 1 as -1."""
    names = "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"
    match " ".join(read_setting(group / name) for name in names).split():
        case [quota, period] if quota.isdigit():
            return int(quota) / int(period)
    return math.inf


def read_setting(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""
