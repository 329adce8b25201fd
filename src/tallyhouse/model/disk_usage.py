"""What `du` reports. History's bytes are those of one replica, with an estimate for its indexes."""

from msgspec import Struct


class NodeDisk(Struct, kw_only=True):
    free_bytes: int
    history_bytes: int  # of the jobs that the caller sees, like `growth`
    growth: int | None  # bytes a day, unless some shard has only just started
    days_left: float | None  # until no round can open, if history grows and nothing is trimmed


class DiskUsage(Struct, kw_only=True):
    jobs: dict[str, int]  # bytes by name, the largest first
    teams: dict[str, int]  # likewise. Jobs with no team are under "".
    growth: dict[str, int]  # bytes a day by job, where that is known
    nodes: dict[str, NodeDisk]  # those that hold shards and answered
    days_left: float | None  # the least of the nodes'
    team_max_bytes: int | None
    is_partial: bool  # some history is still being counted or copied, so sizes may be too low
