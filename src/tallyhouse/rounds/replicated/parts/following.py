"""What a follower and its source each keep of the other."""

import math

from msgspec import Struct

from tallyhouse.model.notes import Meta

LINGER_S = 600.0  # for which fed records stay on disk, since a backup that is under way may rewind a cursor
MARK_S = 60.0  # by which that may be rounded up


class Following(Struct, frozen=True, array_like=True):
    source: int  # the job's id
    cursor: int = 0  # the source's last round that has been fed
    until: int | None = None  # once it is closed: the last that will be
    again: list[int] = []  # its own unsealed rounds that were submitted, and not fed
    cancels: tuple[tuple[int, list[str] | None], ...] = ()  # of unfed rounds: the last one, and any keys
    since: float = 0.0  # when it was created, by the shard's clock

    @property
    def is_done(self) -> bool:
        return self.until is not None and self.cursor >= self.until


class Missed(Struct, frozen=True, array_like=True, gc=False, order=True):
    """Rounds of a source, for any of which a follower may have no round that its key leads to."""

    follower: int
    first: int
    last: int


class Followed(Struct, frozen=True, array_like=True, gc=False):
    """It is replaced whole, since history's thread reads it."""

    followers: tuple[int, ...] = ()  # that are not deleted
    needed_from: float = math.inf  # the oldest round that any of them has yet to be fed
    marks: tuple[tuple[int, float], ...] = ()  # a round lingers until the first that reaches it says
    missed: tuple[Missed, ...] = ()
    needs: tuple[tuple[int, float], ...] = ()  # of each that is owed rounds: its next one, and its `since`

    def needed_since(self, number: int) -> float:
        """A seal that had expired by then stays expired."""
        return min((since for first, since in self.needs if first <= number), default=-math.inf)

    def was_missed(self, number: int) -> bool:
        return any(each.first <= number <= each.last for each in self.missed)

    def lingers_until(self, number: int) -> float:
        if number >= self.needed_from:
            return math.inf
        return next((until for last, until in self.marks if number <= last), -math.inf)


class Handover(Struct, array_like=True, gc=False):
    input: bytes | None  # None if it was on the shelf when its job got a follower
    input_hash: bytes
    meta: Meta | None
