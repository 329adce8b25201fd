"""Who changed what. Each group keeps its own log in its replicated state, written with the change itself."""

from collections import Counter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

MOST_EVENTS = 2048  # in one group's log, besides its totals
SEVERAL = "(several)"  # the subject of a total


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
    """Repeats share an event. Past its bound, events lose their subjects and join their deed's total.

    The team with most events gives way, with the oldest of its commonest deed, so a flood hides only itself.
    """

    def __init__(self, events: list[AuditEvent]) -> None:
        self.keeps_totals = True  # before shard format 8 and catalog format 7, that team's oldest is dropped
        self._totals = {_deed(each): each for each in events if _is_total(each)}
        named = [each for each in events if not _is_total(each)]
        self._events = {(each.token, each.action, each.subject, each.job): each for each in named}
        self._counts = Counter(each.team for each in named)
        self._deeds = Counter(map(_deed, named))

    @property
    def events(self) -> list[AuditEvent]:
        """The totals, and then the oldest first."""
        return [*self._totals.values(), *self._events.values()]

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
        self._deeds[_deed(self._events[key])] += 1
        if len(self._events) > MOST_EVENTS:
            self._make_room()

    def _make_room(self) -> None:
        most = max(self._counts.values())
        deeds = {deed: count for deed, count in self._deeds.items() if self._counts[deed.team] == most}
        least = max(deeds.values()) if self.keeps_totals else 1
        oldest = next(key for key, each in self._events.items() if deeds.get(_deed(each), 0) >= least)
        event = self._events.pop(oldest)
        self._counts -= Counter([event.team])
        self._deeds -= Counter([_deed(event)])
        if self.keeps_totals:
            self._add_to_total(event)

    def _add_to_total(self, event: AuditEvent) -> None:
        deed = _deed(event)
        total = self._totals.get(deed) or replace(event, action=deed.action, subject=SEVERAL, job=0, count=0)
        first, last = min(total.first, event.first), max(total.time, event.time)
        self._totals[deed] = replace(total, count=total.count + event.count, first=first, time=last)


class _Deed(NamedTuple):
    """A token has only a few, whatever it does, so the limit on tokens bounds the totals."""

    team: str
    token: str
    action: str  # without the settings that a change names


def _deed(event: AuditEvent) -> _Deed:
    return _Deed(event.team, event.token, "changed" if event.action.startswith("changed") else event.action)


def _is_total(event: AuditEvent) -> bool:
    return event.subject == SEVERAL and not event.job
