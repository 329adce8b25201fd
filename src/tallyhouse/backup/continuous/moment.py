"""Reads a continuous backup as the parts of a backup file that was taken at one of its points."""

import math
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from functools import cached_property

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.backup import file
from tallyhouse.backup.continuous.files import Files
from tallyhouse.backup.continuous.segments import (
    Checked,
    Point,
    Progress,
    Segment,
    Segments,
    Status,
    object_name,
    read_status,
)
from tallyhouse.errors import Invalid
from tallyhouse.rounds.replicated.changes import JobSum, changes_in
from tallyhouse.wire.backup import ChangePage, HistoryPage, InputPage, JobPage

PAGES_BYTES = 64 * limits.MIB  # of small pages that are joined, since a restore has a cost for each
RECORD_BYTES = 200  # of memory, besides its key and body


class Moment:
    """The last point that holds nothing from after `at`."""

    def __init__(self, files: Files, at: float = math.inf) -> None:
        self._segments, self._status = Segments(files), read_status(files) or Status()
        self._count = self._segments.count(self._status.segments)
        self._last = bisect_left(
            range(1, self._count + 1), True, key=lambda number: self._is_past(number, at)
        )
        is_latest = self._last == self._count
        quiet_until = self._status.reached if is_latest else self._quiet_until(at)
        point = None
        while self._last and not (point := self._read(self._last).point):
            self._last -= 1
        if point is None:
            raise Invalid(self._why_none())
        self.reached = max(
            point.reached, min(at, quiet_until or 0.0)
        )  # it has all that was confirmed by then
        self._head = replace(point.head, taken=iso(self.reached))

    def __str__(self) -> str:
        return self._segments.files.url

    @cached_property
    def tokens(self) -> file.Tokens | None:
        """The latest, whatever the chosen time. Each record is whole, so damage before it does not matter."""
        reached = self._status.reached or 0.0
        try:
            for part in self._segments.backwards(self._count):
                match part:
                    case Point():
                        reached = max(reached, part.reached)
                    case (file.Tokens() as tokens) | Progress(tokens=file.Tokens() as tokens):
                        return replace(tokens, unchanged_until=reached)
        except Invalid as error:
            raise Invalid(f"{error}, and may hold a revocation; restore without --keep-credentials") from None
        return None

    def parts(self) -> Iterator[file.Part]:
        yield self._head
        pages, states = _Pages(), dict[int, JobPage]()
        jobs: dict[int, dict[int, JobSum]] = defaultdict(dict)  # by shard and id
        for part in (part for segment in self._up_to(self._last) for part in segment.parts):
            if isinstance(part, HistoryPage):
                yield from pages.add(part)
            elif isinstance(part, ChangePage):
                states[part.shard] = part.shard_state
                _add_changes(jobs[part.shard], part)
            elif isinstance(part, Checked):
                for job in part.deleted:
                    jobs[part.shard].pop(job, None)
            elif isinstance(part, file.Loss):
                yield part
        yield from pages.joined()
        for shard, state in states.items():
            sums = [each for _, each in sorted(jobs[shard].items())]
            inputs = {key: data for each in sums for key, data in each.inputs().items()}
            yield InputPage(shard=shard, inputs=inputs, last=0, until=0, done=True)
            yield replace(state, jobs=[encode(each.job()) for each in sums])

    def pieces(self, shards: Mapping[bytes, int]) -> Iterator[file.ObjectPiece]:
        """Of these objects, each given with its shard. One that is missing is left out."""
        for reference, shard in shards.items():
            for data in self._segments.files.pieces(object_name(reference)):
                yield file.ObjectPiece(shard, reference, data)

    def _up_to(self, last: int) -> Iterator[Segment]:
        advice = "none of the backup can be restored"
        try:
            for segment in self._segments.up_to(last):
                if segment.point:
                    advice = f"what comes before it can be restored, with --at {iso(segment.link.written)}"
                yield segment
        except Invalid as error:
            raise Invalid(f"{error}; {advice}") from None

    def _read(self, number: int) -> Segment:
        """If that one is damaged, the error is for the first that is."""
        try:
            return self._segments.read(number)
        except Invalid:
            deque(self._up_to(number), maxlen=0)
            raise

    def _is_past(self, number: int, at: float) -> bool:
        """Nothing from a damaged segment on can be restored."""
        try:
            return self._segments.read(number).link.written > at
        except Invalid:
            return True

    def _quiet_until(self, at: float) -> float | None:
        """The next segment must show that it is too late, unless the last was written at that very time."""
        if self._last and self._read(self._last).link.written == at:
            return None
        return self._read(self._last + 1).link.reached

    def _why_none(self) -> str:
        first = next((each for each in self._up_to(self._count) if each.point), None)
        if first is None:
            return f"{self} cannot be restored yet, as its first copy is not complete"
        return f"{self} begins at {iso(first.link.written)}, so it cannot be restored to an earlier time"


class _Pages:
    def __init__(self) -> None:
        self._pages: dict[int, HistoryPage] = {}  # by shard
        self._size = 0

    def add(self, page: HistoryPage) -> Iterator[HistoryPage]:
        joined = self._pages.setdefault(page.shard, replace(page, records=[]))
        joined.records += page.records
        self._size += sum(len(each.key) + len(each.body) + RECORD_BYTES for each in page.records)
        if self._size > PAGES_BYTES:
            yield from self.joined()

    def joined(self) -> Iterator[HistoryPage]:
        pages, self._pages, self._size = self._pages, {}, 0
        return iter(pages.values())


def _add_changes(jobs: dict[int, JobSum], page: ChangePage) -> None:
    if page.starts_afresh:
        jobs.clear()
    for change in changes_in(page.changes):
        if change.job not in jobs:
            jobs[change.job] = JobSum(change.job)
        jobs[change.job].add(change)


def iso(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
