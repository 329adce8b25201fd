"""Who changed what. Each group keeps its own log in its replicated state, written with the change itself."""

from collections import Counter

from msgspec import Struct
from msgspec.structs import replace

MOST_EVENTS = 2048  # in one group's log


class Author(Struct, frozen=True, array_like=True):
    """A front puts this on each call that changes something, in place of any that the call came with."""

    token: str  # its id
    time: float  # Unix time, by that front's clock


class AuditEvent(Struct, frozen=True, gc=False):
    """One token did one thing `count` times, from `first` until `time`. Both are Unix times."""

    time: float
    token: str
    action: str
    subject: str  # a job's name, a token's id or a node's name
    team: str = ""  # of the job or token
    job: int = 0  # its id
    count: int = 1
    first: float = 0.0


class AuditLog:
    """Repeats share an event, and the team with most events loses its oldest, so none crowds out another."""

    def __init__(self, events: list[AuditEvent]) -> None:
        self._events = {(each.token, each.action, each.subject, each.job): each for each in events}
        self._counts = Counter(each.team for each in events)

    @property
    def events(self) -> list[AuditEvent]:
        """The oldest first."""
        return list(self._events.values())

    def record(self, author: Author | None, action: str, subject: str, team: str = "", job: int = 0) -> None:
        """What the cluster does by itself has no author."""
        if author is None:
            return
        key = author.token, action, subject, job
        if earlier := self._events.pop(key, None):
            self._events[key] = replace(earlier, time=author.time, count=earlier.count + 1)
            return
        self._events[key] = AuditEvent(author.time, author.token, action, subject, team, job, 1, author.time)
        self._counts[team] += 1
        if len(self._events) > MOST_EVENTS:
            self._drop_one()

    def _drop_one(self) -> None:
        most = max(self._counts.values())
        oldest = next(key for key, each in self._events.items() if self._counts[each.team] == most)
        self._counts -= Counter([self._events.pop(oldest).team])
