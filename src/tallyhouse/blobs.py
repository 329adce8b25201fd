"""What stands in a value for something that is in the object store."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NamedTuple, Protocol

from tallyhouse.errors import Invalid

EXT_BLOB = 5
REFERENCE_BYTES = 68  # as wire.objects.Reference packs one. It ends with the object's size and hash.
_SIZE, _HASH = slice(28, 36), slice(36, REFERENCE_BYTES)


class Stub(NamedTuple):
    """A blob as it is encoded."""

    reference: bytes
    summary: bytes | None = None  # of the encoded value that the object holds. None if it holds plain bytes.
    parts: bytes = b""  # the references inside that value, end to end, so that nodes keep their objects

    @property
    def size(self) -> int:
        return int.from_bytes(self.reference[_SIZE])

    @property
    def sha256(self) -> bytes:
        return self.reference[_HASH]

    @property
    def content(self) -> "Stub":
        """What is the same for every copy."""
        return Stub(bytes(_SIZE.start) + self.reference[_SIZE.start :], self.summary)

    def payload(self) -> bytes:
        if self.summary is None:
            return self.reference
        return self.reference + bytes([len(self.summary)]) + self.summary + self.parts

    @classmethod
    def parse(cls, payload: bytes | memoryview) -> "Stub":
        reference, rest = bytes(payload[:REFERENCE_BYTES]), bytes(payload[REFERENCE_BYTES:])
        end = 1 + rest[0] if rest else 0
        if len(reference) < REFERENCE_BYTES or len(rest) < end or (len(rest) - end) % REFERENCE_BYTES:
            raise ValueError("a blob has the wrong length")
        return cls(reference, rest[1:end] if rest else None, rest[end:])

    def to_json(self) -> dict[str, Any]:
        return {"id": self.payload().hex(), "size": self.size, "sha256": self.sha256.hex()}

    @classmethod
    def from_json(cls, id: str, size: object = None, sha256: object = None, path: object = None) -> "Stub":
        """The id says it all. The rest is for whoever reads the JSON."""
        return cls.parse(bytes.fromhex(id))


class Source(Protocol):
    """Fetches one job's objects. In async code, each method returns something to await."""

    def read(self, blob: "Blob") -> Any: ...
    def path(self, blob: "Blob") -> Any: ...
    def load(self, blob: "Blob") -> Any: ...


_source: ContextVar[Source | None] = ContextVar("source", default=None)


@contextmanager
def fetched_from(source: Source | None) -> Iterator[None]:
    """For the blobs that are decoded meanwhile."""
    token = _source.set(source)
    try:
        yield
    finally:
        _source.reset(token)


class Blob:
    """Bytes in the cluster's store, from `job.put`, `task.put` or a seal. It can be any part of a value.

    Its methods are awaited in async code. Each checks the hash. Blobs with the same bytes are equal.
    """

    __slots__ = ("_source", "held", "stub")

    def __init__(self, stub: Stub) -> None:
        if not isinstance(stub, Stub):
            raise Invalid("a blob comes from job.put(data), or in a handler from task.put(data)")
        self.stub, self._source = stub, _source.get()
        self.held: Any = None  # keeps its file, at `held.path`

    @property
    def size(self) -> int:
        return self.stub.size

    @property
    def sha256(self) -> str:
        return self.stub.sha256.hex()

    def read(self) -> Any:
        """Its bytes."""
        return self._bound.read(self)

    def path(self) -> Any:
        """The `Path` of a read-only file with its bytes, which stays for as long as this object does."""
        return self._bound.path(self)

    def load(self) -> Any:
        """The part of a value that it stands for, which for a blob from `put` is its bytes."""
        return self._bound.load(self)

    @property
    def _bound(self) -> Source:
        if self._source is None:
            raise Invalid("this copy of a blob has no way to its cluster; pass on its path() or its bytes")
        return self._source

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Blob) and self.stub.content == other.stub.content

    def __hash__(self) -> int:
        return hash(self.stub.sha256)

    def __reduce__(self) -> tuple[Any, ...]:
        return Blob, (self.stub,)

    def __copy__(self) -> "Blob":
        return self

    def __deepcopy__(self, memo: object) -> "Blob":
        return self

    def __repr__(self) -> str:
        return f"<Blob of {self.size:,} bytes, {self.sha256[:12]}>"
