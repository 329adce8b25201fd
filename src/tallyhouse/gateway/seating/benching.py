"""Promise 4: a worker is benched only for work like that which it let down.

Strikes are kept apart for each handler and version, and each has a **reach**: the longest deadline
of the rounds in which it counts. A missed deadline reaches as far as that deadline, and a failure reaches
any. A worker is benched for the rounds that STRIKES of its strikes reach, until it gives a good result for
that handler and version. Meanwhile it gets only a probe now and then.

A failure in a job with a task timeout may be that timeout's doing. It goes on a card of its own, which counts
only in jobs with the same one.

Dispatch, the supply and each round's report all read the standings of the last `review`, and so agree.
"""

import heapq
import itertools
import math
from collections.abc import Iterable
from functools import reduce
from typing import NamedTuple

import numpy as np

from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import NO_ANSWER

STRIKES = 4  # seats missed in a row, where others answered, before a worker is benched
REST_TURNS = 10  # a benched worker gets one task in about this many of its turns,
REST_S = 2.0, 45.0  # but no more and no less often than this
REACHES = 8  # that are told apart for one handler and version, since the supply is counted for each
JOBS_TIDY_S = 5.0
STRUCK_S = 10.0  # at most, as a rule, between a round's deadline and its seal

Work = tuple[str, str | None, str, float | None]  # a handler, its version, its jobs' team, and any timeout

_NOBODY: Column = np.zeros(0, np.intp)


class _Trial(NamedTuple):
    """A task for workers that have missed a deadline. It is a strike for any that ends no task by its own."""

    due: float
    serial: int
    given: float
    need: Need
    key: int  # of its round
    connections: Column
    watches: Column  # of each: `_Card.watched_since`,
    done: Column  # and the tasks that it had ended


class _Card:
    """The strikes for one handler and version, as columns indexed by connection number."""

    def __init__(self, size: int) -> None:
        self.watched = np.zeros(size, bool)  # it has a strike, or a failure that may become one
        self.watched_since = np.zeros(size, "i8")  # the serial of the watch, which a good result ends
        self.reaches = np.zeros((size, STRIKES))  # of its furthest strikes, the least first; 0 for none
        self.missed = np.zeros(size)  # the longest deadline that it has missed since it last answered
        self.first_struck = np.zeros(size)
        self.rest_s = np.zeros(size)
        self.rests_until = np.zeros(size)
        self.causes: dict[int, str] = {}  # of the strike that benched each worker
        self.sits_out = np.zeros(size)  # rounds with deadlines up to this, as of the last review
        self.deadlines: list[float] = []  # the values in that column, but for 0
        self._reviewed: set[int] = set()  # the workers that were benched then

    def strike(self, connections: Column, reach: float, cause: str, turn_at: float, now: float) -> None:
        """`turn_at` is when the workers had the turn that earned it, as far as that is known."""
        reaches = self.reaches[connections]
        self.first_struck[connections[reaches[:, -1] == 0]] = turn_at
        was_benched = reaches[:, 0] > 0
        reaches[:, 0] = np.maximum(reaches[:, 0], reach)
        reaches.sort(axis=1)
        self.reaches[connections] = reaches
        self.missed[connections] = np.maximum(self.missed[connections], reach) if cause == NO_ANSWER else 0
        benched = connections[(reaches[:, 0] > 0) & ~was_benched]
        if not len(benched):
            return
        turn_s = (turn_at - self.first_struck[benched]) / (STRIKES - 1)
        self.rest_s[benched] = np.clip(turn_s * REST_TURNS, *REST_S)
        self.rests_until[benched] = now + self.rest_s[benched]
        self.causes.update(dict.fromkeys(benched.tolist(), cause))

    def clear(self, connection: int) -> None:
        for column in self.watched, self.watched_since, self.reaches, self.missed:
            column[connection] = 0
        self.causes.pop(connection, None)

    def review(self, free: Column, now: float) -> Column:
        """Returns the connections whose standing has changed."""
        some = np.array(sorted(self._reviewed | self.causes.keys()), np.intp)
        is_due_a_probe = free[some] & (self.rests_until[some] <= now)
        sits_out = _coarsen(np.where(is_due_a_probe, 0.0, self.reaches[some, 0]))
        changed: Column = some[sits_out != self.sits_out[some]]
        self._reviewed = set(self.causes)
        if len(changed):
            self.sits_out[some] = sits_out
            self.deadlines = np.unique(sits_out[sits_out > 0]).tolist()
        return changed


class Benching:
    """With no strikes it has no cards, and each call returns at once."""

    def __init__(self, size: int) -> None:
        self.watched = np.zeros(size, "i4")  # on how many cards. Only their good results need be told.
        self.reviews = 0  # that have changed a standing
        self._changed_in = np.zeros(size, "i8")  # by connection: the last of those that changed its own
        self._cards: dict[Work, _Card] = {}
        self._watches = 0
        self._trials: list[_Trial] = []  # a heap
        self._struck: dict[int, tuple[float, Column]] = {}  # by round: since when, and for missing it
        self._serials = itertools.count()
        self._jobs: dict[int, dict[Work, float]] = {}  # until when a job's results may be for each work
        self._jobs_tidied = -math.inf

    @property
    def causes(self) -> dict[tuple[str, int], str]:
        """Why each worker is benched, of those that are for any work."""
        return {
            (team, number): cause
            for (_, _, team, _), card in self._cards.items()
            for number, cause in card.causes.items()
        }

    def sitting_out(self, need: Need | None, top: int) -> Column | None:
        """Who is benched for the need's rounds, or with None for any. None if nobody is."""
        if need is None:
            columns = [card.sits_out[:top] > 0 for card in self._cards.values() if card.deadlines]
        else:
            cards = [card for card in self._cards_for(need) if card.deadlines]
            columns = [
                card.sits_out[:top] >= need.deadline for card in cards if need.deadline <= card.deadlines[-1]
            ]
        return reduce(np.logical_or, columns) if columns else None

    def timeouts(self, need: Need) -> list[float]:
        """Those that some workers are benched for failing under."""
        works = (work for work, card in self._cards.items() if card.deadlines)
        return [work[3] for work in works if work[3] and work == _work(need, work[3])]

    def deadlines(self, need: Need) -> list[float]:
        """Those that some workers are benched for missing, the shortest first."""
        card = self._cards.get(_work(need))
        return [deadline for deadline in card.deadlines if deadline < math.inf] if card else []

    def changed_since(self, reviews: int) -> Column:
        return true_at(self._changed_in > reviews) if reviews < self.reviews else _NOBODY

    @property
    def needs_review(self) -> bool:
        return any(card.causes or card.deadlines for card in self._cards.values())

    def review(self, free: Column, now: float) -> None:
        """`free` says who has a free slot, without which a worker that is due a probe still sits out."""
        for card in self._cards.values():
            if (card.causes or card.deadlines) and len(changed := card.review(free, now)):
                self.reviews += 1
                self._changed_in[changed] = self.reviews

    def note_job(self, job: int, need: Need, expires: float) -> None:
        """A result names only its job, and may come long after its round is forgotten."""
        works = self._jobs.setdefault(job, {})
        works[_work(need)] = max(expires, works.get(_work(need), expires))

    def has_card(self, need: Need) -> bool:
        return bool(self._cards_for(need))

    def has_missed(self, need: Need, connections: Column) -> bool:
        """Whether any of these workers has missed a deadline since it last answered."""
        card = self._cards.get(_work(need))
        return bool(card and card.missed.take(connections).any())

    def note_probes(self, need: Need, connections: Column, now: float) -> None:
        """Of these workers, which have each been given a task, those that are benched rest again."""
        for card in self._cards_for(need):
            probed = connections[card.reaches[connections, 0] >= need.deadline]
            card.rests_until[probed] = now + card.rest_s[probed]

    def note_further_tasks(
        self,
        need: Need,
        key: int,
        connections: Column,
        are_busy: Column,
        done: Column,
        due: float,
        now: float,
    ) -> None:
        """Rounds stop missing a few hung workers, so one that has missed and is still busy is watched."""
        card = self._cards.get(_work(need))
        if card is None:
            return
        tried = connections[are_busy & (card.missed[connections] >= need.deadline)]
        if len(tried):
            trial = _Trial(
                due, next(self._serials), now, need, key, tried, card.watched_since[tried], done[tried]
            )
            heapq.heappush(self._trials, trial)

    def end_trials(self, done: Column, live: Column, troubled_at: Column, now: float) -> None:
        """Each column is by connection. A worker that has been out of reach is let off."""
        while self._trials and self._trials[0].due <= now:
            _, _, given, need, key, tried, watches, done_before = heapq.heappop(self._trials)
            if card := self._cards.get(_work(need)):
                is_hung = (card.watched_since[tried] == watches) & (done[tried] == done_before)
                hung = tried[is_hung & live[tried] & (troubled_at[tried] < given)]
                card.strike(self._unstruck(key, hung, now), need.deadline, NO_ANSWER, given, now)

    def note_failure(self, need: Need, connection: int) -> int:
        """It becomes a strike at the seal, if others could answer. Returns what `strike_failures` needs."""
        return int(self._watch(_work(need, need.timeout), [connection]).watched_since.item(connection))

    def strike_failures(self, need: Need, watches: dict[int, int], cause: str, now: float) -> None:
        """By connection, what `note_failure` returned. Those with a good result since are let off."""
        if card := self._cards.get(_work(need, need.timeout)):
            culprits = [number for number, watch in watches.items() if card.watched_since[number] == watch]
            if culprits:
                card.strike(np.array(culprits, int), math.inf, cause, now, now)

    def strike_overdue(self, need: Need, connections: Column, now: float, key: int = 0) -> None:
        """`key` is the round's, if it may have been a trial too."""
        if len(connections := self._unstruck(key, connections, now) if key else connections):
            card = self._watch(_work(need), connections.tolist())
            card.strike(connections, need.deadline, NO_ANSWER, now, now)

    def note_good_results(self, results: Iterable[tuple[int, int]]) -> None:
        """Each is a connection and a job. One that has dealt no seat here may be for any work."""
        for connection, job in results:
            for theirs, card in self._cards.items():
                if job not in self._jobs or any(_may_be_same(work, theirs) for work in self._jobs[job]):
                    self._clear(card, connection)

    def leave(self, connections: Column) -> None:
        for connection in connections[self.watched[connections] != 0].tolist() if self._cards else ():
            for card in self._cards.values():
                self._clear(card, connection)

    def tidy(self, now: float) -> None:
        self._struck = {key: each for key, each in self._struck.items() if each[0] > now - STRUCK_S}
        if now >= self._jobs_tidied + JOBS_TIDY_S:
            self._jobs_tidied = now
            self._jobs = {
                job: current
                for job, works in self._jobs.items()
                if (current := {work: expires for work, expires in works.items() if expires > now})
            }
            # No sooner, as a card is megabytes to clear, and a rare failure would need a new one each time.
            self._cards = {
                work: card for work, card in self._cards.items() if card.deadlines or card.watched.any()
            }

    def _unstruck(self, key: int, connections: Column, now: float) -> Column:
        """One task is one strike, though both its trial and its round's seal may find it unanswered."""
        since, struck = self._struck.get(key, (now, connections[:0]))
        self._struck[key] = since, np.union1d(struck, connections)
        return np.setdiff1d(connections, struck)

    def _cards_for(self, need: Need) -> list[_Card]:
        works = dict.fromkeys((_work(need), _work(need, need.timeout))) if self._cards else ()
        return [self._cards[work] for work in works if work in self._cards]

    def _watch(self, work: Work, connections: list[int]) -> _Card:
        if work not in self._cards:
            self._cards[work] = _Card(len(self.watched))
        card = self._cards[work]
        self._watches += 1
        for connection in connections:
            if not card.watched.item(connection):
                card.watched[connection], card.watched_since[connection] = True, self._watches
                self.watched[connection] = self.watched.item(connection) + 1
        return card

    def _clear(self, card: _Card, connection: int) -> None:
        if card.watched.item(connection):
            self.watched[connection] = self.watched.item(connection) - 1
            card.clear(connection)


def _work(need: Need, timeout: float | None = None) -> Work:
    return need.handler, need.version, need.team, timeout


def _may_be_same(work: Work, other: Work) -> bool:
    """A worker does not say which version it ran for a job that mixes them."""
    return (work[0], work[2]) == (other[0], other[2]) and (
        work[1] == other[1] or ANY_VERSION in (work[1], other[1])
    )


def _coarsen(reaches: Column) -> Column:
    """Round them down to REACHES values besides 0. That benches nobody for more than it has earned."""
    values = np.unique(reaches[reaches > 0])
    if len(values) <= REACHES:
        return reaches
    kept = np.concatenate(([0.0], values[np.linspace(0, len(values) - 1, REACHES).astype(int)]))
    rounded: Column = kept[np.searchsorted(kept, reaches, "right") - 1]
    return rounded
