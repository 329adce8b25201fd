"""Finds the rounds that are older than some time, by a binary search of their seals."""

from tallyhouse import limits
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.state import Job

PAGE_SEALS = 1024  # at most, in a run of cancelled rounds


async def last_started_before(archive: Archive, job: Job, time: float) -> int:
    """The last sealed round that did, or else the last trimmed. `time` is as in a seal's `started`."""
    low, high = job.trimmed, job.sealed
    while low < high:
        middle = (low + high + 1) // 2
        seal = await _first_that_ran(archive, job, middle, high)
        if seal and seal.started < time:
            low = seal.round
        else:
            high = middle - 1
    return low


async def _first_that_ran(archive: Archive, job: Job, first: int, last: int) -> SealRecord | None:
    """Rounds start in order, but a cancelled one may have settled long before its turn."""
    end, count = records.seal_key(job.id, last + 1), 1
    while found := await archive.scan(records.seal_key(job.id, first), end, count, limits.MIB):
        for _, body in found:
            if not (seal := records.seal_decoder.decode(body)).cancelled:
                return seal
            first = seal.round + 1
        count = min(2 * count, PAGE_SEALS)
    return None
