"""What a shard's replicas tell each other about their disks and their memory."""

from tallyhouse.formats.older import Since
from tallyhouse.limits import MIB
from tallyhouse.wire.mesh import Notice

RESERVE_BYTES = 256 * MIB  # kept for sealing the rounds that are open
UNWRITABLE = "history cannot be written"  # how that alarm begins


class DiskRoom(Notice):
    free_bytes: int
    may_have_strays: bool = False  # see replica/history/stray_keys.py


@Since(10)
class MemoryRoom(Notice):
    budget_bytes: int
