"""What a replicated application gives to a member, and what it is told in return."""

from collections.abc import Callable, Set
from typing import Literal, Protocol

import msgspec

from tallyhouse.errors import TallyhouseError

Role = Literal["follower", "candidate", "leader"]


class AstrayError(TallyhouseError):
    """The service's state cannot take a committed entry, so it is corrupt: not what the leader had.

    Nodes' logs show this class's name.
    """


class Service(Protocol):
    """The replicated application. It is pure: every call is handed the time."""

    def apply(self, entry: bytes, now: float) -> None:
        """Take the next committed entry.

        After an AstrayError it is given no more, and does not lead, until it has another replica's snapshot.
        """

    def digest(self) -> int | None:
        """The same on all replicas that have applied the same entries, or None if it is not compared."""

    def replay(self, entries: list[bytes], data: bytes | None) -> int | None:
        """The digest that these entries lead to from a snapshot or from nothing, or None if that fails.

        It is called on a background thread, and leaves the service's own state alone.
        """

    def overrule(self, error: AstrayError) -> None:
        """Its digest is wrong. What follows is as if `apply` had raised this."""

    def work(self) -> int:
        """A count that rises with the cost of the entries that led to this state, whatever their size."""

    def snapshot(self) -> Callable[[], bytes | memoryview]:
        """Capture the state quickly.

        The result is called on a background thread, where it may block or raise OSError.
        The log is cut only after it has returned and its bytes are stored.
        """

    def terms_ahead(self, data: bytes) -> Set[int]:
        """The terms in which that snapshot's entries stored more outside the state than its own have."""

    def flush(self) -> Callable[[], None]:
        """The result syncs what the entries so far have stored outside the state, so that they can go.

        It is called on a background thread, where it may block or raise OSError.
        """

    def restore(self, data: bytes, now: float) -> None:
        """Replace the whole state with a snapshot."""

    def disown(self, epoch: int, next_epoch: int) -> None:
        """Drop whatever is stored outside the state, as a forced recovery may have undone it.

        `epoch` is that of the log that made it. `restore` comes next, with a snapshot from `next_epoch`.
        """

    def set_aside(self) -> None:
        """Stop relying on whatever is stored outside a state that is corrupt, which is about to be replaced.

        It is called on a background thread, where it may block or raise OSError.
        """

    def lead(self, term: int, now: float, fed_term: int) -> None:
        """Start leading, with every earlier entry applied. `term` rises across leaders and needs 64 bits.

        `fed_term` is that of the last entry or snapshot that it was given.
        """

    def follow(self, now: float) -> None:
        """Stop leading. This comes before any other leader's entry is applied."""

    def propose(self, now: float) -> bytes | None:
        """Compose an entry. The next `apply` is that entry, unless `follow` comes first.

        Asked on each step while leading with no entry in flight and no transfer under way.
        """

    def wake_at(self) -> float:
        """When `propose` should next be asked, or infinity."""

    def slack_s(self, now: float) -> float:
        """How much longer than usual a silent leader may go unnoticed, if nothing is waiting on it.

        Asked of a leader whose log has been still for a while. Its group then **rests**: beats and every
        timeout are that much longer, and `wake_at` is not heeded, until the next entry or an answer of 0.
        """

    def strain_s(self) -> float:
        """How much longer than usual followers should wait for this leader, because it has too much to do."""


class MemberStatus(msgspec.Struct, frozen=True):
    """One replica's view of its group."""

    role: Role
    leader: str | None
    term: int
    voting: bool
    members: list[str]
    commit: int
    applied: int
    waiting: str  # what it waits for, or the command to run; empty if nothing
    alarm: str  # trouble with its disk or its state; empty if none
    contact_age: float  # seconds since it last knew it was in touch with a majority; infinite if never
    is_jammed: bool = False  # its last write to the log failed
    sync_s: float = 0.0  # that its latest writes to the log took
    round_trip_s: float = 0.0  # to its leader, or from a leader to a majority
