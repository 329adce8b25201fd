"""The log on disk: numbered records, one for each write, appended to segment files.

A record has the replica's term, vote and identity, and the entries that follow `prev_index`. Records are
never rewritten. One whose `prev_index` is lower replaces the entries after it when the log is replayed.

- Records are numbered without gaps, so a missing segment shows. Each segment is named for its first.
- One write is in flight at a time, so only the very last record can be torn. Any other bad one is damage.
- The mark (see mark.py) is set only after the record is synced.
"""

import math
from bisect import bisect_left, bisect_right
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import msgspec

from tallyhouse.consensus.disk import Roll, Write
from tallyhouse.consensus.messages import Entry
from tallyhouse.formats.file_names import SEGMENT, own
from tallyhouse.storage._append import Appender
from tallyhouse.storage.folder import BULK_BYTES, Folder
from tallyhouse.storage.mark import Mark
from tallyhouse.storage.record import (
    HEADER_BYTES,
    DamageError,
    Format,
    Record,
    Stamp,
    claimed_number,
    is_damage,
)

SEGMENT_BYTES = 8 << 20

_decode = msgspec.msgpack.Decoder(Write).decode


class Place(NamedTuple):
    """Where the entries after `prev_index` are."""

    prev_index: int
    segment: str
    offset: int
    size: int


class Draft(NamedTuple):
    write: Write
    segment: str
    offset: int
    header: bytes
    body: bytes
    stamp: Stamp


@dataclass
class Segment:
    name: str
    prev_index: int  # of its first record
    size: int = 0  # of its synced records
    spoiled: bool = False  # the scrub found damage, so it takes no more records


@dataclass
class Replay:
    """The log as its records build it up."""

    base: int = 0
    base_term: int = 0
    entries: list[Entry] = field(default_factory=list)
    last_write: Write | None = None
    stamps: list[Stamp] = field(default_factory=list)  # of the last two writes, if one identity made both

    def has(self, index: int, term: int) -> bool:
        if index == self.base:
            return term == self.base_term
        return 0 < index - self.base <= len(self.entries) and self.entries[index - self.base - 1].term == term

    def add(self, write: Write, stamp: Stamp) -> None:
        if not self.has(write.prev_index, write.prev_term):  # it follows a snapshot, or a removed segment
            self.base, self.base_term = write.prev_index, write.prev_term
        self.entries[write.prev_index - self.base :] = write.entries
        if self.last_write and self.last_write.state.identity != write.state.identity:
            self.stamps = []  # a mark left on a former host says nothing of what this identity did next
        self.last_write, self.stamps = write, [*self.stamps[-1:], stamp]


class LogFiles:
    def __init__(self, folder: Folder, format: Format, mark: Mark, segment_bytes: int) -> None:
        self.damaged: list[str] = []
        self.misnamed: list[str] = []  # sound files, but of other records than their names say
        self._folder = folder
        self._format = format
        self._mark = mark
        self._segment_bytes = segment_bytes
        self._encoder = msgspec.msgpack.Encoder()
        self._segments: list[Segment] = []
        self._places: list[Place] = []
        self._spent: deque[str] = deque()  # segments that were cut and are still on disk, oldest first
        self._number = 0
        self._torn: Draft | None = None  # the record that is being written, or that failed

    def open(self) -> Replay:
        """Replay the last unbroken run of segments. Whatever comes before a break is listed as damaged."""
        listed = own(self._folder.names(), SEGMENT)
        self.misnamed = list(filter(self._is_misnamed, listed))
        names = [name for name in listed if name not in self.misnamed]
        replay = Replay()
        for at, name in enumerate(names):
            records = self._scan(name, is_last=name == names[-1])
            if records is None or (
                records and self._segments and records[0].stamp.number != self._number + 1
            ):
                replay = Replay()
                self.forget()
                self.damaged = names[: at + (records is None)]
            if records == []:
                self._folder.remove(name)
            for position, record in enumerate(records or []):
                write = _decode(record.body)
                replay.add(write, record.stamp)
                self._note(write, name if position == 0 else None, record.stamp, record.size)
        if self._segments:  # drop a torn tail
            self._folder.truncate(self._segments[-1].name, self._segments[-1].size)
        return replay

    def forget(self) -> None:
        """Give up every segment as damaged."""
        self.damaged += [segment.name for segment in self._segments]
        self._segments, self._places = [], []

    def append(self, write: Write) -> None:
        """Sync the write and then set the mark. After a failure, the next write takes its place."""
        if self._torn:
            self._undo(self._torn.segment, self._torn.offset)
        draft = self._draft(write, self._fits(write))
        self._folder.write(draft.segment, draft.offset, [draft.header, draft.body])
        if not draft.offset:
            self._folder.sync()
        self._mark.set(draft.stamp)
        self.finish()

    def begin(self, write: Write, appender: Appender) -> bool:
        """Start an `append` without waiting, unless it needs more than one write to one file."""
        if self._torn or not self._fits(write):
            return False
        _, segment, offset, header, body, stamp = self._draft(write, fits=True)
        path, mark = self._folder.path_of(segment), self._mark.file_for(stamp)
        appender.begin(path, offset, header, body, len(body) >= BULK_BYTES, *mark)
        return True

    def finish(self) -> None:
        """The record is synced and marked."""
        assert self._torn
        write, segment, offset, header, body, stamp = self._torn
        self._torn, self._mark.last = None, stamp
        self._note(write, None if offset else segment, stamp, len(header) + len(body))
        self._cut(write.cut)

    def read(self, first: int, last: int) -> list[Entry]:
        """Of committed entries. Safe to call from any thread, since a write can replace none of them.

        It reads each segment once, as after any read it waits for the interpreter.
        """
        entries: list[Entry] = []
        known = self._places[:]
        start = bisect_left(known, (first,)) - 1
        wanted = known[max(start, 0) : bisect_left(known, (last,))]
        for segment, (*places,) in groupby(wanted, attrgetter("segment")):
            offset = places[0].offset
            data = self._folder.read(segment, offset, places[-1].offset + places[-1].size - offset)
            for place in places:
                if not (record := self._format.parse(data, place.offset - offset)):
                    raise DamageError(f"{segment} fails its checksum")
                entries[place.prev_index - known[start].prev_index :] = _decode(record.body).entries
        skip = first - 1 - known[start].prev_index if entries else 0
        entries = entries[skip : skip + last + 1 - first]
        if start < 0 or len(entries) != last + 1 - first:
            raise DamageError(f"the log no longer holds entry {first}")
        return entries

    def segments_after(self, index: int) -> list[Segment]:
        """Those that a restart from a snapshot at `index` would need. Safe to call from any thread."""
        segments = self._segments[:]
        starts = [at for at, segment in enumerate(segments) if segment.prev_index <= index]
        return segments[max(starts, default=0) :]

    def remove_through(self, index: int) -> None:
        """Remove the files that a snapshot at `index` covers. Safe to call from any thread."""
        needed = self.segments_after(index)
        for name in own(self._folder.names(), SEGMENT):
            if needed and name < needed[0].name:
                self._folder.remove(name)
        self._folder.sync()

    def remove_spent(self, share: float) -> None:
        """For the snapshots' thread. Removing a segment takes longer than a write, so no write does it."""
        for _ in range(math.ceil(share * len(self._spent))):
            self._folder.remove(self._spent[0])
            self._spent.popleft()

    def _fits(self, write: Write) -> bool:
        """Whether it goes in the last segment."""
        if not self._segments or isinstance(write, Roll):
            return False
        return self._segments[-1].size < self._segment_bytes and not self._segments[-1].spoiled

    def _draft(self, write: Write, fits: bool) -> Draft:
        body = self._encoder.encode(write)
        header, stamp = self._format.header(self._number + 1, body)
        last = self._segments[-1] if fits else Segment(_name_of(stamp.number), write.prev_index)
        self._torn = Draft(write, last.name, last.size, header, body, stamp)
        return self._torn

    def _undo(self, name: str, offset: int) -> None:
        if not offset:
            self._folder.remove(name)
        elif not self._segments[-1].spoiled:
            self._folder.truncate(name, offset)

    def _is_misnamed(self, name: str) -> bool:
        with suppress(OSError):  # which `_scan` judges
            header = self._folder.read(name, 0, HEADER_BYTES).ljust(HEADER_BYTES)
            if _name_of(claimed_number(header)) != name:
                return self._format.parse(self._folder.read(name)) is not None
        return False

    def _scan(self, name: str, is_last: bool) -> list[Record] | None:
        """A segment's records, or None if it is damaged.

        Only one write is ever in flight. So a bad record at the very end may be a torn write,
        but one with any record after it is damage. A write whose sync failed may still be whole in the
        system's cache, where no later sync would store it, so the last segment is read from the disk itself.
        """
        try:
            if is_last:
                self._folder.uncache(name)
            data = self._folder.read(name)
        except OSError as error:
            if not is_damage(error):
                raise
            return None
        records, offset = [], 0
        while record := self._format.parse(data, offset):
            records.append(record)
            offset += record.size
        if offset < len(data) and (not is_last or self._format.has_record_after(data, offset)):
            return None
        return records

    def _note(self, write: Write, new_segment: str | None, stamp: Stamp, size: int) -> None:
        if new_segment:
            self._segments.append(Segment(new_segment, write.prev_index))
        segment = self._segments[-1]
        while self._places and self._places[-1].prev_index >= write.prev_index:
            self._places.pop()
        self._places.append(Place(write.prev_index, segment.name, segment.size, size))
        self._number = stamp.number
        segment.size += size

    def _cut(self, cut: int) -> None:
        while cut and len(self._segments) > 1 and self._segments[1].prev_index <= cut:
            self._spent.append(self._segments.pop(0).name)
            del self._places[: bisect_right(self._places, self._spent[-1], key=attrgetter("segment"))]


def _name_of(first: int) -> str:
    return f"log-{first:016d}"
