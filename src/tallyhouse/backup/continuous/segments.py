"""What a continuous backup's files hold. Times are Unix times, by the clock of the machine that writes it."""

import io
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

import msgspec
import zstandard
from msgspec import Struct

from tallyhouse.backup import file
from tallyhouse.backup.continuous.files import Files
from tallyhouse.errors import Invalid
from tallyhouse.rounds.replicated import records
from tallyhouse.storage import spans
from tallyhouse.wire.backup import ChangePage, HistoryPage
from tallyhouse.wire.history import Spans
from tallyhouse.wire.objects import id_in

LABEL, STATUS, SEGMENTS = "backup.json", "status.json", "segments"
READ_AHEAD = 8  # segments


class Label(Struct):
    cluster: str
    id: str  # random


class Status(Struct):
    writer: str = ""  # random, or empty once it has stopped
    beat: int = 0
    segments: int = 0
    reached: float | None = None  # the backup has all that the cluster had confirmed by then
    lost_seals: int = 0


class Link(Struct, tag=True):
    """The first part of a segment."""

    backup: str
    number: int  # from 1
    written: float  # nothing in it is later. It never goes back.
    reached: float | None  # without this segment
    epochs: dict[int, int]  # by shard


class Checked(Struct, tag=True):
    """Ends a shard's part of a pass."""

    shard: int
    sealed: dict[int, int]  # by job: every seal up to this one has been copied, or is known to be lost
    deleted: list[int]


class Point(Struct, tag=True):
    """The last part of a segment, if the backup can be restored to there."""

    head: file.Head
    reached: float


class Progress(Struct, tag=True):
    """All that a writer needs of the parts before it. One is written now and then."""

    copied: dict[int, int] = {}  # by shard: the last record of its history
    seals: dict[int, dict[int, Spans]] = {}  # by shard and job: the rounds that are copied or known as lost
    lost_seals: int = 0
    tokens: file.Tokens | None = None
    point: Point | None = None

    def take(self, part: "Part") -> None:
        match part:
            case HistoryPage():
                self._take_history(part)
            case Checked():
                seals = self.seals.setdefault(part.shard, {})
                for job, sealed in part.sealed.items():
                    seals[job] = spans.union(seals.get(job, ()), [(1, sealed + 1)])
                for job in part.deleted:
                    seals.pop(job, None)
            case file.Loss():
                self.lost_seals += part.count
            case file.Tokens():
                self.tokens = part
            case Point():
                self.point = part

    def _take_history(self, page: HistoryPage) -> None:
        if not page.only_replacements:
            self.copied[page.shard] = page.last
        seals, found = self.seals.setdefault(page.shard, {}), dict[int, list[tuple[int, int]]]()
        for record in page.records:
            if records.is_seal(record.key) and (number := records.round_of(record)):
                found.setdefault(records.job_of(record.key) or 0, []).append((number, number + 1))
        seals |= {job: spans.union(seals.get(job, ()), more) for job, more in found.items()}


Part = HistoryPage | ChangePage | Checked | file.Loss | file.Tokens | Progress | Point


class Segment(Struct):
    link: Link
    parts: list[Part]

    @property
    def point(self) -> Point | None:
        return self.parts[-1] if self.parts and isinstance(self.parts[-1], Point) else None

    def packed(self) -> bytes:
        file.write_to(out := io.BytesIO(), [self.link, *self.parts])
        return zstandard.compress(out.getbuffer(), 1)


def segment_name(number: int) -> str:
    return f"{SEGMENTS}/{number:012}"


def object_name(reference: bytes) -> str:
    return f"objects/{id_in(reference).hex()}"


def read_status(files: Files) -> Status | None:
    """It is not synced, so a crash may have damaged it."""
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode(files.read(STATUS) or b"", type=Status)
    return None


class Segments:
    """Reads a backup's. Raises Invalid for one that is missing or damaged."""

    def __init__(self, files: Files) -> None:
        self.files = files
        if (data := files.read(LABEL)) is None:
            raise Invalid(f"{files.url} is not a continuous backup, as it has no {LABEL}")
        try:
            self.label = msgspec.json.decode(data, type=Label)
        except msgspec.DecodeError:
            raise Invalid(f"the {LABEL} of {files.url} is damaged") from None

    def count(self, known: int) -> int:
        """There have been at least `known`."""
        names = self.files.names(SEGMENTS, after=segment_name(known).rpartition("/")[2])
        return max([known, *(int(name) for name in names if name.isdecimal())])

    def read(self, number: int) -> Segment:
        name = f"segment {number} of {self.files.url}"
        if (packed := self.files.read(segment_name(number))) is None:
            raise Invalid(f"{name} is missing")
        try:
            data = zstandard.ZstdDecompressor().decompressobj().decompress(packed)
        except zstandard.ZstdError:
            data = b""
        if not data.startswith(file.MAGIC):
            raise Invalid(f"{name} is cut short or damaged")
        link, *parts = file.read_from(name, io.BytesIO(data), len(data), Link | Part)
        if not isinstance(link, Link) or (link.backup, link.number) != (self.label.id, number):
            raise Invalid(f"{name} belongs to another backup, or to another place in this one")
        return Segment(link, parts)

    def up_to(self, last: int) -> Iterator[Segment]:
        with ThreadPoolExecutor(READ_AHEAD) as pool:
            coming: deque[Future[Segment]] = deque()
            for number in range(1, last + 1):
                coming.append(pool.submit(self.read, number))
                if len(coming) == READ_AHEAD:
                    yield coming.popleft().result()
            yield from (each.result() for each in coming)

    def backwards(self, last: int) -> Iterator[Part]:
        return (part for number in range(last, 0, -1) for part in reversed(self.read(number).parts))

    def progress(self, last: int) -> Progress:
        """As of the end of that segment."""
        progress, later = Progress(), list[Part]()
        for part in self.backwards(last):
            if isinstance(part, Progress):
                progress = part
                break
            later.append(part)
        for part in reversed(later):
            progress.take(part)
        return progress
