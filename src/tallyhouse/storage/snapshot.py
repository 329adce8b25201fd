"""The one snapshot file: a record of its position, then a record of its data."""

import msgspec

from tallyhouse.consensus.disk import Snapshot
from tallyhouse.consensus.messages import Position
from tallyhouse.storage.folder import Buffer, Folder
from tallyhouse.storage.record import HEADER_BYTES, DamageError, Format

NAME = "snapshot"
DRAFT = "snapshot.draft"
PIECE_BYTES = 2 << 20  # synced one by one, so that a sync of the log never waits behind much
MAX_POSITION_BYTES = 1 << 16


def save(folder: Folder, format: Format, at: Position, state: Buffer) -> None:
    position, data = msgspec.msgpack.encode(at), memoryview(state)
    head = format.header(0, position)[0] + position + format.header(1, data)[0]
    folder.remove(DRAFT)
    try:
        folder.write(DRAFT, 0, [head])
        for offset in range(0, len(data), PIECE_BYTES):
            folder.write(DRAFT, len(head) + offset, [data[offset : offset + PIECE_BYTES]])
    except OSError:
        folder.remove(DRAFT)  # leave the space to the log
        raise
    folder.rename(DRAFT, NAME)
    folder.sync()


def load(folder: Folder, format: Format) -> Snapshot:
    if position := format.parse(folder.read(NAME, 0, MAX_POSITION_BYTES)):
        header = folder.read(NAME, position.size, HEADER_BYTES)
        data = folder.read(NAME, position.size + HEADER_BYTES)
        if format.check(header, data):
            return Snapshot(msgspec.msgpack.decode(position.body, type=Position), data)
    raise DamageError("the snapshot fails its checksum")
