"""Results whose values are too bulky to be sent at once. They go as the shard's leader grants room.

Every job's results share a gateway's link to the leader, and the leader's log. A job with a burst of large
values, or a flood of late ones, would put hundreds of megabytes ahead of the others' results. So a report
carries only a little without a grant, and the rest waits here, where jobs take turns and late work goes last.
"""

from collections import deque
from collections.abc import Callable, Container, Iterator, Mapping

import numpy as np

from tallyhouse.gateway.batches import Batch, split_results, take_results
from tallyhouse.values import BLOB
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import job_of

CHUNK_BYTES = 64 << 10  # a job's turn; passed by at most one value


def blob_bytes(batch: Batch) -> int:
    return sum(map(len, batch[1]))


class Backlog:
    def __init__(self) -> None:
        self._jobs: dict[int, dict[int, deque[Batch]]] = {}  # chunks, by job in order of turn, then by round
        self._bytes: dict[int, int] = {}  # by round

    @property
    def bytes(self) -> int:
        return sum(self._bytes.values())

    @property
    def bytes_by_round(self) -> Mapping[int, int]:
        return self._bytes

    def fresh_and_late_bytes(self, open_rounds: Container[int]) -> tuple[int, int]:
        if not self._bytes:
            return 0, 0
        fresh = sum(size for key, size in self._bytes.items() if key in open_rounds)
        return fresh, self.bytes - fresh

    def hold_back(self, batch: Batch, room_bytes: int) -> Batch:
        """Returns what may go now: plain numbers, and the values of as many jobs as fit, least first."""
        if blob_bytes(batch) <= room_bytes:
            return batch
        sizes = sizes_of(batch)
        _, job_of_row = np.unique(batch[0]["key"] >> 32, return_inverse=True)
        job_bytes = np.bincount(job_of_row, sizes)
        least_first = np.argsort(job_bytes, kind="stable")
        bulky_jobs = least_first[np.cumsum(job_bytes[least_first]) > room_bytes]
        held, rest = split_results(batch, np.isin(job_of_row, bulky_jobs) & (sizes > 0))
        self._add(held)
        return rest

    def take(self, room_bytes: int, open_rounds: Container[int], fresh: bool) -> Iterator[Batch]:
        """Chunks of fresh work or of late work, a job at a time, until they fill the room."""
        jobs = deque(self._jobs if room_bytes > 0 else ())
        while jobs and room_bytes > 0:
            job = jobs.popleft()
            key = next((key for key in self._jobs[job] if (key in open_rounds) == fresh), None)
            if key is not None:
                chunk = self._pop(key)
                room_bytes -= blob_bytes(chunk)
                jobs.extend([job] if job in self._jobs else [])
                yield chunk

    def take_excess(self, job: int, kept_bytes: int, open_rounds: Container[int]) -> Iterator[Batch]:
        """Chunks of the job's late work, the oldest rounds' first, until it has no more than that."""
        late = sorted(key for key in self._jobs.get(job, ()) if key not in open_rounds)
        excess = sum(map(self._bytes.__getitem__, late)) - kept_bytes
        for key in late:
            while excess > 0 and key in self._bytes:
                excess -= blob_bytes(chunk := self._pop(key))
                yield chunk

    def keep_only(self, kept: Callable[[Batch], Batch]) -> None:
        """What that leaves of each chunk."""
        for job, rounds in list(self._jobs.items()):
            for key, chunks in list(rounds.items()):
                rounds[key] = deque(chunk for chunk in map(kept, chunks) if len(chunk[0]))
                self._bytes[key] = sum(map(blob_bytes, rounds[key]))
                if not rounds[key]:
                    del rounds[key], self._bytes[key]
            if not rounds:
                del self._jobs[job]

    def take_all(self) -> list[Batch]:
        jobs, self._jobs, self._bytes = self._jobs, {}, {}
        return [chunk for rounds in jobs.values() for chunks in rounds.values() for chunk in chunks]

    def _add(self, batch: Batch) -> None:
        keys, sizes = batch[0]["key"], sizes_of(batch)
        for key in np.unique(keys).tolist():
            rows = true_at(keys == key)
            bytes_before = np.cumsum(sizes[rows]) - sizes[rows]
            chunks = np.split(rows, true_at(np.diff(bytes_before // CHUNK_BYTES) != 0) + 1)
            queue = self._jobs.setdefault(job_of(key), {}).setdefault(key, deque())
            queue.extend(take_results(batch, chunk) for chunk in chunks)
            self._bytes[key] = self._bytes.get(key, 0) + int(sizes[rows].sum())

    def _pop(self, key: int) -> Batch:
        """The round's next chunk. Its job goes to the end of the line."""
        rounds = self._jobs.pop(job_of(key))
        chunk = rounds[key].popleft()
        self._bytes[key] -= blob_bytes(chunk)
        if not rounds[key]:
            del rounds[key], self._bytes[key]
        if rounds:
            self._jobs[job_of(key)] = rounds
        return chunk


def without_values(batch: Batch) -> Batch:
    """Errors keep their text. The leader can only refuse such a row, or ask for it again."""
    rows, blobs = batch
    bare = set(rows["word"][rows["kind"] == BLOB].tolist())
    return rows, [b"" if place in bare else blob for place, blob in enumerate(blobs)]


def sizes_of(batch: Batch) -> Column:
    rows, blobs = batch
    sizes = np.zeros(len(rows), int)
    with_blob = rows["kind"] >= BLOB
    sizes[with_blob] = np.array(list(map(len, blobs)), int)[rows["word"][with_blob]]
    return sizes
