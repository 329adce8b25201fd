"""Adds to a continuous backup, as its only writer.

A writer shows that it is alive by changing the status, and another takes over only once that has stood still.
That is a courtesy. What keeps the backup whole is that each segment can be created only once.
"""

import math
import secrets
import threading
import time
from contextlib import suppress

import msgspec
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.backup.continuous.files import Files
from tallyhouse.backup.continuous.segments import (
    LABEL,
    STATUS,
    Label,
    Link,
    Part,
    Point,
    Segment,
    Segments,
    Status,
    read_status,
    segment_name,
)
from tallyhouse.errors import Conflict, Invalid, TallyhouseError, Unavailable

BEAT_S = 2.0
TAKEOVER_S = 5.0  # for which the status must stand still
LOOK_S = 0.25
SEGMENT_BYTES = 16 * limits.MIB  # passed by at most one part
PROGRESS_SEGMENTS = 64  # at most, between two records of progress, which is what a restart must read,
PROGRESS_BYTES = 16 * limits.MIB  # or as many as hold this much


class Writer:
    def __init__(self, files: Files, cluster: str) -> None:
        self.files, self._id = files, secrets.token_hex(8)
        segments = _labelled(files, cluster)
        self.label, last = segments.label, self._wait_for_turn()
        self._count = segments.count(last.segments)
        self.progress = segments.progress(self._count)
        link = segments.read(self._count).link if self._count else None
        self.epochs, self._written = (link.epochs, link.written) if link else ({}, 0.0)
        point = self.progress.point
        self._reached = max(point.reached, last.reached or 0.0) if point else None
        self.status = Status(self._id, 0, self._count, self._reached, self.progress.lost_seals)
        self._parts: list[Part] = []
        self._ready: list[tuple[bytes, Status]] = []  # segments, each with the status once it is stored
        self._bytes = self._until_progress = 0  # in this segment, and until progress is recorded
        self._is_past_point = self._count > 0  # or so it may be
        self._turn = threading.Lock()
        self._put_status(self.status)

    def add(self, part: Part) -> int:
        """Returns its size. Nothing is stored before `flush`."""
        size = len(encode(part))
        self.progress.take(part)
        self._parts.append(part)
        self._bytes, self._is_past_point = self._bytes + size, True
        if self._bytes > SEGMENT_BYTES:
            self._end_segment()
        return size

    def end_pass(self, point: Point | None) -> None:
        """If nothing has changed, the last point still stands, and no segment is needed."""
        if self._parts or (point and self._is_past_point):
            self._end_segment(point)
        elif point:
            self._reached = point.reached
            self._ready.append((b"", self._next_status()))

    def flush(self) -> None:
        """After an outage, call it again."""
        while self._ready:
            packed, status = self._ready[0]
            self._check_turn()
            if packed:
                name = segment_name(status.segments)
                if not self.files.create(name, packed) and self.files.read(name) != packed:
                    raise self._overtaken()
            self.status = status
            del self._ready[0]

    def beat(self) -> None:
        """From any thread."""
        with self._turn:
            if self._id:
                self._check_turn()
                self._put_status(self.status)

    def close(self) -> None:
        """So that the next writer need not wait."""
        if self._turn.acquire(timeout=BEAT_S):
            with suppress(TallyhouseError):
                self._check_turn()
                self._id = ""
                self._put_status(self.status)
            self._turn.release()

    def _end_segment(self, point: Point | None = None) -> None:
        self._until_progress -= max(self._bytes, PROGRESS_BYTES // PROGRESS_SEGMENTS)
        if self._until_progress <= 0:
            self._parts.append(self.progress)
            self._until_progress = PROGRESS_BYTES
        self._count += 1
        self._written = max(self._written, math.ceil(time.time() * 1000) / 1000)
        link = Link(self.label.id, self._count, self._written, self._reached, self.epochs.copy())
        packed = Segment(link, [*self._parts, *filter(None, [point])]).packed()
        if point:
            self.progress.take(point)
            self._reached, self._is_past_point = point.reached, False
        self._ready.append((packed, self._next_status()))
        self._parts, self._bytes = [], 0

    def _next_status(self) -> Status:
        return Status(self._id, 0, self._count, self._reached, self.progress.lost_seals)

    def _put_status(self, status: Status) -> None:
        beaten = msgspec.structs.replace(status, writer=self._id, beat=time.monotonic_ns())
        self.files.overwrite(STATUS, msgspec.json.encode(beaten))

    def _wait_for_turn(self) -> Status:
        first, end = read_status(self.files) or Status(), time.monotonic() + TAKEOVER_S
        while first.writer and time.monotonic() < end:
            time.sleep(LOOK_S)
            if (latest := read_status(self.files) or first) != first:
                if latest.writer:
                    raise Conflict(f"another `backup --follow` is writing to {self.files.url}; stop it first")
                return latest
        return first

    def _check_turn(self) -> None:
        status = read_status(self.files)
        if status is None and self.files.size(LABEL) is None:  # as under a bare mount point
            raise Unavailable(f"{self.files.url} no longer has the backup's files")
        if status and status.writer != self._id:
            raise self._overtaken()

    def _overtaken(self) -> Conflict:
        return Conflict(f"another `backup --follow` has taken over {self.files.url}")


def _labelled(files: Files, cluster: str) -> Segments:
    label = msgspec.json.encode(Label(cluster, secrets.token_hex(8)))
    if files.size(LABEL) is None and files.create(LABEL, label) and files.create(LABEL, label):
        raise Invalid(f"{files.url} lets a file be created twice, so two writers could damage a backup there")
    segments = Segments(files)
    if segments.label.cluster != cluster:
        raise Conflict(
            f"{files.url} is a backup of cluster {segments.label.cluster}, and this is {cluster}; "
            "choose another place"
        )
    return segments
