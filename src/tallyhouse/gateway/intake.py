"""Reads workers' frames into columns. A read is nearly always one small frame, and those are read in bulk."""

from dataclasses import dataclass, field

import numpy as np
from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.errors import ProtocolError
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import HEADER, decode
from tallyhouse.wire.worker import BEAT, DRAIN, FRAME_ROWS, NUMBERS, ROW, ROW_BYTES, VALUES

ROWS_BYTES = FRAME_ROWS * ROW_BYTES

_HEADER = np.dtype([("size", "<u4"), ("kind", "<u2"), ("count", "<u2")])
_values = Decoder(tuple[bytes, list[bytes]])


@dataclass(slots=True)
class Frames:
    """Whole frames that were read one by one."""

    slots: list[int] = field(default_factory=list)
    done: list[int] = field(default_factory=list)  # each header's count
    rows: list[bytes] = field(default_factory=list)

    def add(self, slot: int, count: int, rows: bytes) -> None:
        self.slots.append(slot)
        self.done.append(count)
        self.rows.append(rows)

    def columns(self) -> tuple[Column, Column, Column, bytes]:
        counts = np.array([len(rows) // ROW_BYTES for rows in self.rows], int)
        return np.array(self.slots, int), np.array(self.done, "u2"), counts, b"".join(self.rows)


class Intake:
    """What has arrived since the last step."""

    def __init__(self) -> None:
        self.heard: list[int] = []  # slots that sent anything but one small frame
        self.draining: list[int] = []
        self.blobs: list[bytes] = []  # for the last rows
        self._bulk: list[tuple[Column, Column, Column, bytes]] = []
        self._plain, self._values = Frames(), Frames()

    def __bool__(self) -> bool:
        return bool(self._bulk or self.heard)

    def bulk(self, slots: Column, reads: list[bytes], ready: Column) -> list[int]:
        """Take the reads that are one BEAT or NUMBERS frame, where `ready`. Returns the others' places."""
        sizes = np.fromiter(map(len, reads), int, len(reads))
        fits = ready & (sizes % ROW_BYTES == _HEADER.itemsize) & (sizes <= ROWS_BYTES + _HEADER.itemsize)
        if not fits.all():
            reads = list(reads)
            for place in (~fits).nonzero()[0].tolist():
                reads[place] = bytes(_HEADER.itemsize)
            sizes[~fits] = _HEADER.itemsize
        words, lengths = np.frombuffer(b"".join(reads), "<u8"), sizes >> 3
        starts = lengths.cumsum() - lengths
        headers = words[starts].view(_HEADER)
        kind, size = headers["kind"], headers["size"]
        fits &= (size == sizes - _HEADER.itemsize) & ((kind == NUMBERS) | ((kind == BEAT) & (size == 0)))
        keep = fits.repeat(lengths)
        keep[starts] = False
        self._bulk.append(
            (slots[fits], headers["count"][fits], size[fits] // ROW_BYTES, words[keep].tobytes())
        )
        others: list[int] = (~fits).nonzero()[0].tolist()
        return others

    def whole_values(self, reads: list[tuple[int, bytes]], places: list[int], ready: list[bool]) -> list[int]:
        """Of these reads, take those that are one good VALUES frame. Returns the others' places."""
        others = []
        for place in places:
            slot, data = reads[place]
            if ready[place] and HEADER.size < len(data) < limits.VALUE_BYTES:
                size, kind, count = HEADER.unpack_from(data)
                if kind == VALUES and size == len(data) - HEADER.size:
                    try:
                        self._add_values(slot, count, data[HEADER.size :])
                        continue
                    except ProtocolError:
                        pass  # `frame` raises it again, to a caller that knows whom to tell
            others.append(place)
        return others

    def frame(self, slot: int, kind: int, count: int, payload: bytes) -> None:
        if kind == NUMBERS and not len(payload) % ROW_BYTES and len(payload) <= ROWS_BYTES:
            self._plain.add(slot, count, payload)
        elif kind == VALUES:
            self._add_values(slot, count, payload)
        elif kind in (BEAT, DRAIN):
            self._plain.add(slot, count, b"")
            self.draining += [slot] if kind == DRAIN else []
        else:
            raise ProtocolError(
                f"a frame of type {kind} and {len(payload):,} bytes is not one that a worker sends"
            )

    def columns(self) -> tuple[Column, Column, Column, Column]:
        """The slot and the count of each frame, then all rows, and the slot of each."""
        parts = [*self._bulk, *(frames.columns() for frames in (self._plain, self._values) if frames.slots)]
        slots, done, counts = (np.concatenate([part[k] for part in parts]) for k in range(3))
        return slots, done, np.frombuffer(b"".join([part[3] for part in parts]), ROW), slots.repeat(counts)

    def _add_values(self, slot: int, count: int, payload: bytes) -> None:
        rows, blobs = decode(_values, payload)
        if len(rows) != len(blobs) * ROW_BYTES or len(blobs) > FRAME_ROWS:
            raise ProtocolError(f"a VALUES frame needs one blob for each row, and at most {FRAME_ROWS} rows")
        if len(payload) > limits.VALUE_BYTES:
            blobs = [blob[: limits.VALUE_BYTES + 1] for blob in blobs]  # enough for the shard to refuse it
        self._values.add(slot, count, rows)
        self.blobs += blobs
