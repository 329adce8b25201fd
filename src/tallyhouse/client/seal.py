"""A sealed round as its reader sees it."""

from collections.abc import Iterator
from functools import cached_property
from typing import Any

from msgspec import Struct
from msgspec.msgpack import decode, encode

from tallyhouse.blobs import fetched_from
from tallyhouse.errors import Invalid, ShortRound
from tallyhouse.model.explaining.explain import Explanation, causes, explain
from tallyhouse.model.export import summary
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import ClosedBy, SealRecord, SourceRound, Status, TagSeats, Withheld
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.wire.objects import has_references


class Source(Struct, frozen=True):
    """The round that a following job's round is about. Its `digest` is in hex, as that round's own is."""

    round: int
    status: Status
    digest: str
    withheld: Withheld | None  # why no worker was asked about it

    @classmethod
    def of(cls, source: SourceRound) -> "Source":
        return cls(source.round, source.status, source.digest.hex(), source.withheld)


class BaseSeal:
    """All that can be read without asking the cluster again. `record` has every field."""

    def __init__(self, record: SealRecord, spec: JobSpec, blobs: Blobs | None = None) -> None:
        self.record = record
        self.cluster: str = record.cluster
        self.job: str = record.job
        self.round: int = record.round
        self.key: str | int | None = record.key  # from `map`, as it was given
        self.status: Status = record.status
        self.closed_by: ClosedBy = record.closed_by
        self.fresh: int = record.fresh
        self.late: int = record.late
        self.quorum: int = record.quorum
        self.floor: int = record.floor
        self.version: str | None = record.version
        self.waiting: int = record.waiting
        self.unknown: int = record.unknown
        self.sealed_at: float | None = record.sealed_at
        self.skipped: int = record.skipped
        self.panel: dict[str, TagSeats] | None = record.panel
        self.short_tags: list[str] = record.short_tags
        self.cancelled: bool = record.cancelled
        self.source: Source | None = Source.of(record.source) if record.source else None
        self.digest: str = record.digest.hex()
        self.reused: bool | None = None  # from `map`: whether its round was there before the call
        self._spec, self._blobs = spec, blobs

    @property
    def value(self) -> Any:
        """The combined result. Raises ShortRound if too few workers answered to trust it."""
        if self.status == "short":
            floor = "a tag's floor" if self.short_tags else f"its floor of {self.floor}"
            raise ShortRound(
                f"round {self.round} of {self.job!r} is short: {self.fresh} fresh results, under {floor}. "
                f"{' '.join(causes(self.record, self._spec)[:1])} "
                "See seal.explain(), or take seal.unchecked_value"
            )
        return self.unchecked_value

    @cached_property
    def unchecked_value(self) -> Any:
        """The combined result whatever the status, or None for an empty round."""
        result = self.record.result
        if result is None or not has_references(result):
            return None if result is None else self._spec.aggregate.read(result, self.record.names)
        with fetched_from(self._blobs):
            return self._spec.aggregate.read(result, self.record.names)

    @property
    def _has_blobs(self) -> bool:
        return has_references(self.record.result or b"")

    def load(self) -> Any:
        """The value, with every stored part fetched and checked. Async code awaits it."""
        if self._blobs is None and self._has_blobs:
            raise Invalid(
                "this copy of a seal has no way to its cluster; load the value before you pass it on"
            )
        return self._blobs.run(self._load) if self._blobs else self._load(None)

    def _load(self, blobs: Blobs | None) -> Any:
        value = self.value
        return (
            None
            if self.record.result is None
            else self._spec.aggregate.load(value, blobs.each_loaded if blobs and self._has_blobs else iter)
        )

    def explain(self) -> Explanation:
        """What became of every seat. Print it, or read its fields."""
        return explain(self.record, self._spec)

    def to_dict(self) -> dict[str, Any]:
        """Builtins that JSON can hold, as HTTP gives them. A short round's `value` is None."""
        return summary(self.record, self._spec.aggregate)

    def __iter__(self) -> Iterator[tuple[str, Any]]:
        return iter(self.to_dict().items())

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy has no client, so it lacks the members that ask the cluster."""
        return _unpickled, (encode((self.record, self._spec)),), {"key": self.key, "reused": self.reused}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BaseSeal) and self.record == other.record

    def __hash__(self) -> int:
        return hash(self.digest)

    def __repr__(self) -> str:
        key = "" if self.key is None else f" key={self.key!r}"
        return (
            f"<Seal {self.job!r} round {self.round}{key} {self.status} fresh={self.fresh} late={self.late}>"
        )


def _unpickled(data: bytes) -> BaseSeal:
    return BaseSeal(*decode(data, type=tuple[SealRecord, JobSpec]))
