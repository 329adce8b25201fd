"""Reads workers' frames. The work for each frame is a few appends; rows are handled together afterwards."""

from dataclasses import dataclass, field

from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.errors import ProtocolError
from tallyhouse.wire.frames import decode
from tallyhouse.wire.worker import BEAT, DRAIN, FRAME_ROWS, NUMBERS, ROW, VALUES

ROW_BYTES = ROW.itemsize
ROWS_BYTES = FRAME_ROWS * ROW_BYTES

_values = Decoder(tuple[bytes, list[bytes]])


@dataclass(slots=True)
class Intake:
    """What has arrived since the last step."""

    heard: list[int] = field(default_factory=list)  # slots
    counted: list[int] = field(default_factory=list)  # slots that sent a whole frame
    done: list[int] = field(default_factory=list)  # and its header's count
    number_slots: list[int] = field(default_factory=list)
    numbers: list[bytes] = field(default_factory=list)
    value_slots: list[int] = field(default_factory=list)
    values: list[bytes] = field(default_factory=list)
    blobs: list[bytes] = field(default_factory=list)
    draining: list[int] = field(default_factory=list)

    def frame(self, slot: int, kind: int, count: int, payload: bytes) -> None:
        if kind == NUMBERS and not len(payload) % ROW_BYTES and len(payload) <= ROWS_BYTES:
            self.number_slots.append(slot)
            self.numbers.append(payload)
        elif kind == VALUES:
            rows, blobs = decode(_values, payload)
            if len(rows) != len(blobs) * ROW_BYTES or len(blobs) > FRAME_ROWS:
                raise ProtocolError(
                    f"a VALUES frame needs one blob for each row, and at most {FRAME_ROWS} rows"
                )
            if len(payload) > limits.VALUE_BYTES:
                blobs = [
                    blob[: limits.VALUE_BYTES + 1] for blob in blobs
                ]  # enough for the shard to refuse it
            self.value_slots.append(slot)
            self.values.append(rows)
            self.blobs += blobs
        elif kind == DRAIN:
            self.draining.append(slot)
        elif kind != BEAT:
            raise ProtocolError(
                f"a frame of type {kind} and {len(payload):,} bytes is not one that a worker sends"
            )
        self.counted.append(slot)
        self.done.append(count)
