"""Finds what a shard has recorded about one round's time."""

from msgspec.msgpack import decode

from tallyhouse import limits
from tallyhouse.model.explaining.timeline import Stall, Times, sealed_by
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records, times
from tallyhouse.rounds.replicated.state import Job

READ_RECORDS = 64
MOST_STALLS = 1024  # past which only the longest are given


async def read_times(archive: Archive, job: Job, seal: SealRecord, unlogged: list[Stall]) -> Times:
    """`unlogged` must be from before the call, or a stall could pass to history unseen."""
    start, end = records.wait_key(job.id, seal.round), records.wait_key(job.id, job.opened) + b"\0"
    found = await archive.scan(start, end, 1, limits.MIB)
    queued_at = times.queued_at(decode(found[0][1], type=list[times.Mark]), seal.round) if found else None
    began, stalls = min(seal.started, queued_at or seal.started), set(unlogged)
    first = max(0, seal.round - limits.OPEN_ROUNDS) if job.spec.every else seal.round  # it may open overdue
    start, end = records.stall_key(job.id, first), records.stall_key(job.id, job.submitted) + b"\xff" * 9
    while found := await archive.scan(start, end, READ_RECORDS, limits.MIB):
        some = [stall for _, body in found for stall in decode(body, type=list[Stall])]
        stalls.update(each for each in some if each.end > began)
        sealed = sealed_by(seal, list(stalls))
        if min(some).start > sealed:
            break
        if len(stalls) > MOST_STALLS:
            stalls = _longest(stalls, [began, seal.started, sealed])
        start = found[-1][0] + b"\0"
    return Times(seal.round > job.untimed, queued_at, sorted(stalls))


def _longest(stalls: set[Stall], moments: list[float]) -> set[Stall]:
    """With any that are near those moments."""
    near = {each for each in stalls if any(each.start - 1 < moment < each.end + 1 for moment in moments)}
    return near.union(sorted(stalls, key=lambda each: each.start - each.end)[: MOST_STALLS // 2])
