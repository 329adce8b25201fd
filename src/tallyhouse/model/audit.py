"""Who changed what. Each group keeps its own log in its replicated state, written with the change itself."""

import itertools
from collections import Counter, defaultdict
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

MOST_EVENTS = 2048  # in one group's log, besides its totals
SEVERAL = "(several)"  # the subject of a total

_Key = tuple[str, str, str, int]  # an event's token, action, subject and job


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
        self._events: dict[_Key, AuditEvent] = {}
        self._counts = Counter[str]()  # by team
        self._deeds: dict[_Deed, dict[_Key, int]] = defaultdict(dict)  # their events' ranks, the oldest first
        self._ranks = itertools.count()
        for event in itertools.filterfalse(_is_total, events):
            self._add(event)

    @property
    def events(self) -> list[AuditEvent]:
        """The totals, and then the oldest first."""
        return [*self._totals.values(), *self._events.values()]

    def record(self, author: Author | None, action: str, subject: str, team: str = "", job: int = 0) -> None:
        """What the cluster does by itself has no author."""
        if author is None:
            return
        key = author.token, action, subject, job
        if key in self._events:
            earlier = self._remove(key)
            self._add(replace(earlier, time=author.time, count=earlier.count + 1))
            return
        self._add(AuditEvent(author.time, author.token, action, subject, team, job, 1, author.time))
        if len(self._events) > MOST_EVENTS:
            self._make_room()

    def _add(self, event: AuditEvent) -> None:
        key = event.token, event.action, event.subject, event.job
        self._events[key] = event
        self._counts[event.team] += 1
        self._deeds[_deed(event)][key] = next(self._ranks)

    def _remove(self, key: _Key) -> AuditEvent:
        event = self._events.pop(key)
        self._counts -= Counter([event.team])
        del self._deeds[deed := _deed(event)][key]
        if not self._deeds[deed]:
            del self._deeds[deed]
        return event

    def _make_room(self) -> None:
        most = max(self._counts.values())
        deeds = [ranks for deed, ranks in self._deeds.items() if self._counts[deed.team] == most]
        least = max(map(len, deeds)) if self.keeps_totals else 1
        firsts = (next(iter(ranks.items())) for ranks in deeds if len(ranks) >= least)
        event = self._remove(min(firsts, key=itemgetter(1))[0])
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
