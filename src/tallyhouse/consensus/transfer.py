"""A snapshot on its way to a follower, a few chunks at a time so that beats never queue far behind it.

Nothing is sent again until the follower shows that it was lost, so a slow link carries each byte once. A new
transfer of the same snapshot, even in another term, goes on from where the last one stopped.
"""

from xxhash import xxh3_64_intdigest

from tallyhouse.consensus.disk import Snapshot
from tallyhouse.consensus.messages import Chunk, ChunkReceived
from tallyhouse.consensus.tuning import Tuning


class Outgoing:
    def __init__(self, term: int, transfer: int, snapshot: Snapshot, tuning: Tuning, now: float) -> None:
        self.snapshot = snapshot
        self._term = term
        self._transfer = transfer
        self._tuning = tuning
        self._checksum = xxh3_64_intdigest(snapshot.data)
        self._attempt = self._sent = self._window_end = 0  # the window opens at the follower's first word
        self._ask_at = now

    def acknowledge(self, reply: ChunkReceived, now: float) -> None:
        if (reply.transfer, reply.attempt) != (self._transfer, self._attempt):
            return
        window_end = reply.offset + self._tuning.chunks_in_flight * self._tuning.chunk_bytes
        if reply.missed:  # a chunk was lost, or the follower has restarted
            self._attempt, self._sent, self._window_end = self._attempt + 1, reply.offset, window_end
        elif window_end > self._window_end:
            self._sent, self._window_end = max(self._sent, reply.offset), window_end
            self._ask_at = now + self._tuning.resend_s

    def chunks(self, now: float) -> list[Chunk]:
        chunks = []
        while self._sent < min(self._window_end, len(self.snapshot.data)):
            chunks.append(self._next_chunk(self._tuning.chunk_bytes))
        if now >= self._ask_at:
            self._ask_at = now + self._tuning.resend_s
            chunks.append(self._next_chunk(0))
        return chunks

    def _next_chunk(self, most_bytes: int) -> Chunk:
        position, data, offset = self.snapshot.position, self.snapshot.data, self._sent
        piece = data[offset : offset + most_bytes]
        self._sent += len(piece)
        return Chunk(
            self._term, self._transfer, self._attempt, position, len(data), self._checksum, offset, piece
        )


class Incoming:
    def __init__(self, chunk: Chunk, earlier: "Incoming | None") -> None:
        self.key = (chunk.term, chunk.transfer)
        self.position = chunk.position
        self.received = 0
        self._size, self._checksum = chunk.size, chunk.checksum
        self._pieces: list[bytes] = []
        if earlier and (earlier._size, earlier._checksum) == (chunk.size, chunk.checksum):
            self.received, self._pieces = earlier.received, earlier._pieces.copy()

    @property
    def complete(self) -> bool:
        return self.received == self._size

    def add(self, chunk: Chunk) -> ChunkReceived:
        if chunk.offset == self.received and chunk.data:
            self._pieces.append(chunk.data)
            self.received += len(chunk.data)
        missed = chunk.offset > self.received
        return ChunkReceived(chunk.term, chunk.transfer, chunk.attempt, self.received, missed)

    def assemble(self) -> bytes:
        """Any thread may call it, once it is complete."""
        self._pieces = [data := b"".join(self._pieces)]
        return data
