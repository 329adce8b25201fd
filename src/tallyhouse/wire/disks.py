"""What a shard's replicas tell each other about their disks."""

from tallyhouse.wire.mesh import Notice


class DiskRoom(Notice):
    free_bytes: int
