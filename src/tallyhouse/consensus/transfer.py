"""A snapshot on its way to a follower, a few chunks at a time so that beats never queue behind it."""

from tallyhouse.consensus.disk import Snapshot
from tallyhouse.consensus.messages import Chunk, ChunkReceived
from tallyhouse.consensus.tuning import Tuning


class Outgoing:
    def __init__(self, term: int, transfer: int, snapshot: Snapshot, tuning: Tuning, now: float) -> None:
        self.snapshot = snapshot
        self._term = term
        self._transfer = transfer
        self._tuning = tuning
        self._sent = self._received = 0
        self._resend_at = now

    def acknowledge(self, reply: ChunkReceived, now: float) -> None:
        if reply.transfer != self._transfer:
            return
        if reply.offset > self._received:
            self._resend_at = now + self._tuning.resend_s
        self._received = reply.offset  # it falls when the follower has restarted
        self._sent = max(self._sent, reply.offset)

    def chunks(self, now: float) -> list[Chunk]:
        chunks = []
        if now >= self._resend_at:
            self._sent, self._resend_at = self._received, now + self._tuning.resend_s
            chunks.append(self._next_chunk())  # empty at the end, where it only asks for news
        window_end = self._received + self._tuning.chunks_in_flight * self._tuning.chunk_bytes
        while self._sent < min(window_end, len(self.snapshot.data)):
            chunks.append(self._next_chunk())
        return chunks

    def _next_chunk(self) -> Chunk:
        data, offset = self.snapshot.data, self._sent
        piece = data[offset : offset + self._tuning.chunk_bytes]
        self._sent += len(piece)
        return Chunk(self._term, self._transfer, self.snapshot.position, len(data), offset, piece)


class Incoming:
    def __init__(self, chunk: Chunk) -> None:
        self.key = (chunk.term, chunk.transfer)
        self.position = chunk.position
        self.received = 0
        self._size = chunk.size
        self._pieces: list[bytes] = []

    @property
    def complete(self) -> bool:
        return self.received == self._size

    def add(self, chunk: Chunk) -> None:
        if chunk.offset == self.received and chunk.data:
            self._pieces.append(chunk.data)
            self.received += len(chunk.data)

    def assemble(self) -> bytes:
        """Runs on the snapshot's thread."""
        return b"".join(self._pieces)
