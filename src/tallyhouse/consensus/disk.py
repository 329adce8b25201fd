"""What a member asks of its disk, and what it is given at the start.

One Write runs at a time. Reads run in order on a thread of their own, so that no commit waits behind one.
Save, Load, Rebuild and Scrub run in order on another.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from tallyhouse.consensus.messages import Entry, Message, Position


class HardState(msgspec.Struct, frozen=True, array_like=True):
    identity: int = 0
    term: int = 0
    vote: int = 0  # the identity voted for in this term
    lost: bool = True  # the disk was visibly old, empty or damaged, and has not caught up


class Write(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Sync the state, and make `entries` all that follows `prev_index`."""

    state: HardState
    prev_index: int
    prev_term: int
    entries: list[Entry]
    commit: int
    cut: int  # entries up to here are no longer needed


class Roll(Write, frozen=True):
    """A write that starts a new file. It is stored like any other."""


@dataclass(frozen=True)
class Read:
    """Fetch the entries from `first` to `last`, for a follower that is behind."""

    first: int
    last: int


@dataclass(frozen=True)
class Save:
    """Store what `produce` returns as the snapshot."""

    position: Position
    produce: Callable[[], bytes | memoryview]
    purge: bool = False  # then remove each file of the log that it covers
    gives_back: bool = False  # the snapshot, as the result. Otherwise the disk's thread frees it.


@dataclass(frozen=True)
class Load:
    """Fetch the snapshot, for a follower that is behind the log."""


@dataclass(frozen=True)
class Rebuild:
    """Call `digest` with the snapshot's data, or with None if its index is 0."""

    snapshot_index: int
    digest: Callable[[bytes | None], int | None]


@dataclass(frozen=True)
class Scrub:
    """Verify the next piece of what a restart would need: the snapshot, and the log that follows it.

    Also remove some of the files that writes have cut, and look for the mark.
    """

    snapshot_index: int


class MarkGoneError(OSError):
    """A scrub's result. Only a write may set the mark again, or it could undo that of a later one."""


@dataclass(frozen=True)
class Snapshot:
    position: Position
    data: bytes


Job = Write | Read | Save | Load | Rebuild | Scrub
Result = list[Entry] | Snapshot | int | OSError | None


@dataclass
class Stored:
    """What a disk holds. The entries follow the snapshot."""

    state: HardState = field(default_factory=HardState)
    snapshot: Snapshot | None = None
    entries: list[Entry] = field(default_factory=list)
    commit: int = 0
    proven: bool = False  # the mark shows that nothing acknowledged is missing
    damage: str = ""


class Output(msgspec.Struct):
    sends: list[tuple[str, Message]] = []
    jobs: list[Job] = []
    is_routine: bool = False  # the step only moved entries toward the disk, so its owner has nothing to do
