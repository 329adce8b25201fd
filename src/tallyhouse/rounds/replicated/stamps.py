"""Makes the late copy of a call harmless, without a clock that its caller shares.

A job counts its changes. A call carries `seen`, a count that its caller had heard before making it. Whatever
overwrites something, as a replace or a cancel does a key and an update a setting, **stamps** that with a new
count. A call is **stale** if it would change something that has a stamp above its `seen`. A caller that still
waits then reads the count and calls again (see wire/caller.py). A late copy has no such caller.

A call that was sent more than once stamps what it names even if it changes nothing, so that no other copy
can do what the answered one did not. Old stamps are dropped, and raise a floor that stands for all of them.

An HTTP request is dated by its sender, whose ETag holds the count and the job's highest round, `seen_round`.
Nobody makes its call afresh. It is also stale after a change of any setting, or if it would overwrite or drop
an input that came after that round, since a key's first input leaves no stamp.
"""

from collections.abc import Iterable
from itertools import islice

from msgspec import Struct

from tallyhouse.errors import Stale
from tallyhouse.model.question import short_hash
from tallyhouse.wire.calls import ChangeJob, follows

MOST_STAMPS = 16_384  # of one job
SWEEP_S = 30.0  # a stamp lasts from one to two of these
EVERY_INPUT = b"*"  # a label that any submit would overwrite, besides its own
ANY_SETTING = b"s"
_EVERY_HASH = short_hash(EVERY_INPUT)


class Stamps(Struct, array_like=True):
    count: int = 0
    floor: int = 0
    swept: int = 0  # the count at the last sweep
    latest: dict[bytes, tuple[int, bytes]] = {}  # a count and a request, by a label's hash; the oldest first

    def is_stale(self, seen: int | None, labels: Iterable[bytes], request: bytes = b"") -> bool:
        """A batch is not stale by its own stamps. A count from the future was lost in a forced recovery."""
        if seen is None:
            return False
        if not self.floor <= seen <= self.count:
            return True
        if seen == self.count:
            return False
        return any(count > seen and not follows(request, by) for count, by in map(self._of, labels))

    def check(self, seen: int | None, labels: Iterable[bytes], request: bytes = b"") -> None:
        if self.is_stale(seen, labels, request):
            raise Stale("the job has changed since the call was made")

    def is_passed(self, label: bytes, request: bytes) -> bool:
        """Whether a later submit of the same batch has had its turn."""
        return follows(self._of(label)[1], request)

    def stamp(self, label: bytes, request: bytes = b"") -> None:
        self.count += 1
        self.latest.pop(hashed := short_hash(label), None)
        self.latest[hashed] = self.count, request
        if len(self.latest) > MOST_STAMPS:
            self._drop(MOST_STAMPS // 4)

    def stamp_answered(self, label: bytes, request: bytes, seen: int) -> None:
        """A stale call clears no way for the rest of its batch."""
        is_stamped = (request and self._of(label)[1] == request) or self.is_passed(label, request)
        if not is_stamped:
            self.stamp(label, b"" if self.is_stale(seen, [label], request) else request)

    def sweep(self) -> None:
        if self.latest:
            self._drop(sum(count <= self.swept for count, _ in self.latest.values()))
            self.swept = self.count

    def _of(self, label: bytes) -> tuple[int, bytes]:
        hashed = _EVERY_HASH if label is EVERY_INPUT else short_hash(label)
        return self.latest.get(hashed, (0, b""))

    def _drop(self, oldest: int) -> None:
        for hashed in list(islice(self.latest, oldest)):
            self.floor, _ = self.latest.pop(hashed)


def labels_of(call: ChangeJob) -> list[bytes]:
    """Of the things that it sets."""
    return [b"f" + name.encode() for name in call.settings]
