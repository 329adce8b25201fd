"""What a shard's replicas tell each other about their disks."""

from tallyhouse.limits import MIB
from tallyhouse.wire.mesh import Notice

RESERVE_BYTES = 256 * MIB  # kept for sealing the rounds that are open


class DiskRoom(Notice):
    free_bytes: int
