"""Promise 3: no input waits for a slot that is held only by a task past its deadline.

`Roster.busy_until` is cheap to keep, but it still has the deadlines of tasks that have ended. So for the few
workers that stay full and end nothing, it is worked out again from the rounds that are open, leaving out
the seats that they have answered. Shards are also told how long they have been held: see `Supply.held`.
"""

import math
from collections.abc import Iterable
from itertools import chain
from operator import attrgetter

import numpy as np

from tallyhouse.gateway.presence.leases import Leases, connections_of
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _dealing, _holds
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.wire.columns import Column, among, true_at
from tallyhouse.wire.mesh import HELD_S, RESULT

LOOK_S = 0.25
SEARCH_ROUND_S = 0.0001  # between two searches of the open rounds, for each of them, which bounds the work
LATEST_ROUNDS = 2000
AMPLE_SLOTS = 64
FEW_ANSWERS = 4096  # that are kept without a look at whether their rounds have sealed


class StuckWorkers:
    def __init__(self, roster: Roster, leases: Leases) -> None:
        self._roster, self._leases = roster, leases
        self._done = np.zeros_like(roster.done)  # as of the last look,
        self._lease = np.zeros_like(leases.of_connection)  # and under which lease
        self._moved_at = np.zeros(len(roster.done))  # the look after which each was last not held
        self._looked = self._search_at = -np.inf
        self._answers: list[bytes] = []  # RESULT rows
        self._sift_at = FEW_ANSWERS

    def note_answers(self, rows: list[Column]) -> None:
        """A hold outlasts its result, since only the leader knows whether that counts.

        They are not worth sifting while no worker is anywhere near full. One that fills up all the same is
        taken to owe those seats until their rounds seal.
        """
        roster = self._roster
        if rows and _dealing.fewest_slots(roster.table, true_at(roster.live[: roster.top])) < AMPLE_SLOTS:
            self._answers += [each.tobytes() for each in rows]

    def review(self, rounds: Iterable[Assignment], now: float) -> None:
        """`rounds` are all that are not known to have sealed."""
        if now < self._looked + LOOK_S:
            return
        roster, top = self._roster, slice(self._roster.top)
        is_still = (roster.done[top] == self._done[top]) & (self._leases.live[top] == self._lease[top])
        is_held = is_still & ~roster.free(top) & (roster.busy_until[top] > now)
        self._moved_at[top][~is_held] = max(self._looked, now - HELD_S)
        held, roster.held_for[top] = true_at(is_held), 0
        if len(held):
            roster.held_for[held] = np.maximum(0, np.frexp((now - self._moved_at[held]) / HELD_S)[1])
        self._looked, self._done[top], self._lease[top] = now, roster.done[top], self._leases.live[top]
        is_due = sum(map(len, self._answers)) > self._sift_at * RESULT.itemsize
        if (is_due or len(held)) and now >= self._search_at:
            timed = [round_ for round_ in rounds if now < round_.due < math.inf]
            self._search_at = now + SEARCH_ROUND_S * len(timed)
            answers = self._sift_answers(timed) if is_due else np.frombuffer(b"".join(self._answers), RESULT)
            self._shorten(is_held, timed, answers, now)

    def _sift_answers(self, timed: list[Assignment]) -> Column:
        """An idle worker's `busy_until` starts afresh, so only busy ones' answers to open rounds matter."""
        rows = np.frombuffer(b"".join(self._answers), RESULT)
        rows = rows.take(true_at(self._roster.busy_slots(rows["connection"]) > 0))
        keys = chain(map(attrgetter("key"), timed), chain.from_iterable(map(attrgetter("alike"), timed)))
        rows = rows.take(true_at(np.isin(rows["key"], np.fromiter(keys, "u8"))))
        self._answers, self._sift_at = [rows.tobytes()], max(FEW_ANSWERS, 2 * len(rows))
        return rows

    def _shorten(self, is_held: Column, timed: list[Assignment], answers: Column, now: float) -> None:
        """Workers that have very many rounds are taken to owe a seat in all but the latest of them."""
        roster, stuck, least = self._roster, true_at(is_held), now
        if len(stuck) and len(timed) > LATEST_ROUNDS:
            theirs = set(self._leases.of_connection[stuck].tolist())
            timed = [timed[at] for at in _holds.find_any([each.rows for each in timed], theirs)]
        if not len(stuck) or not timed:
            roster.busy_until[stuck] = now
            return
        if len(timed) > LATEST_ROUNDS:
            timed.sort(key=attrgetter("due"))
            timed, least = timed[-LATEST_ROUNDS:], timed[-LATEST_ROUNDS - 1].due
        by_key = {key: each for each in timed for key in each.keys}
        keys = np.sort(np.fromiter(by_key, "u8"))
        rounds = list(map(by_key.__getitem__, keys.tolist()))
        dues, held = np.array([each.due for each in rounds]), [each.holds.leases for each in rounds]
        leases, places = np.concatenate(held), np.repeat(np.arange(len(held)), list(map(len, held)))
        rows = true_at(self._leases.is_open(leases) & is_held[connections_of(leases)])
        connections, places = connections_of(leases[rows]), places[rows]
        seats = np.concatenate([each.holds.seats for each in rounds])[rows]
        answers = answers.take(true_at(is_held[answers["connection"]]))
        is_theirs = roster.worker[answers["connection"]] == answers["worker"]
        answers = answers.take(true_at(is_theirs & among(answers["key"], keys)))
        answered = np.searchsorted(keys, answers["key"]) * roster.top + answers["connection"]
        is_owed = ~np.isin(
            (places * roster.top + connections) << 32 | seats, answered << 32 | answers["seat"]
        )
        latest = np.full(roster.top, least)
        np.maximum.at(latest, connections[is_owed], dues[places[is_owed]])
        roster.busy_until[stuck] = np.minimum(roster.busy_until[stuck], latest[stuck])
