"""Lists a shard's jobs a page at a time, since all their definitions may not fit in one frame."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.msgpack import encode

from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import Listed

PAGE_BYTES = 512 << 10  # passed by at most one job

T = TypeVar("T")


def page_of(jobs: Iterable[Job], after: int, describe: Callable[[Job], T]) -> Listed[T]:
    items, room_bytes = [], PAGE_BYTES
    for job in sorted((job for job in jobs if job.id > after and job.state != "deleted"), key=lambda j: j.id):
        items.append(describe(job))
        room_bytes -= len(encode(items[-1]))  # and not kept, as the link may speak an older protocol
        if room_bytes <= 0:
            return Listed(items, job.id)
    return Listed(items, None)
