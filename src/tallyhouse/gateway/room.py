"""Promise 8: shares out the memory in which a gateway holds results that await outcomes.

A gateway cannot refuse a result, since a refusal must be logged. It has three remedies, the mildest first:

1. It names to the shard each job with more late values than its next round could take, or than its share.
   The leader refuses those of them that would otherwise wait, and those past the share without their bytes.
   It also names each job with more fresh values than one round can take, and that job starts no round until
   they have been logged.
2. Past CROWDED_BYTES it disconnects workers that send large values for a job that holds over its share.
3. Past FULL_BYTES it does so for any job.

A worker that is disconnected keeps its results, and has a grace. Their room here is freed.
"""

from collections import Counter
from collections.abc import Sequence

from tallyhouse import limits
from tallyhouse.gateway.results import ResultQueue

LATE_BYTES = limits.ROUND_BYTES // 2  # that one round can take
FRESH_BYTES = limits.ROUND_BYTES  # likewise
SHARED_BYTES = 256 * limits.MIB  # once jobs hold more, each has an equal part of this as its share
CROWDED_BYTES = 512 * limits.MIB
FULL_BYTES = 640 * limits.MIB


class Room:
    def __init__(self) -> None:
        self.held_bytes = 0  # reads add to it, and `review` corrects it
        self._over_share: list[int] = []

    @property
    def is_full(self) -> bool:
        return self.held_bytes > FULL_BYTES

    @property
    def unwelcome(self) -> list[int]:
        """The jobs for which no more large values are taken."""
        return self._over_share if self.held_bytes > CROWDED_BYTES else []

    def review(self, queues: Sequence[ResultQueue], other_bytes: int) -> None:
        for queue in queues if self.held_bytes > SHARED_BYTES else ():
            queue.forget_leavers()
        self.held_bytes = other_bytes + sum(queue.blob_bytes for queue in queues)
        held, late = Counter[int](), [Counter[int]() for _ in queues]
        if self.held_bytes > LATE_BYTES:
            for queue, its_late in zip(queues, late, strict=True):
                queue.weigh(held, its_late)
        share = _share(list(held.values()))
        self._over_share = [job for job, size in held.items() if size > share]
        late_share = min(LATE_BYTES, _share([size for jobs in late for size in jobs.values()]))
        for queue, its_late in zip(queues, late, strict=True):
            queue.limit_late([job for job, size in its_late.items() if size > late_share], late_share)
        fresh = held - sum(late, Counter[int]())
        backed_up = [job for job, size in fresh.items() if size > FRESH_BYTES]
        for queue in queues:
            queue.backed_up = backed_up


def _share(sizes: list[int]) -> int:
    return SHARED_BYTES // len(sizes) if sum(sizes) > SHARED_BYTES else SHARED_BYTES
