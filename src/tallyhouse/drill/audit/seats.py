"""Promise 4: each seal's account of the seats that gave no result, held against what really happened.

A seal gives counts and not seats, so each rule compares a count with a bound. The bounds are columns,
indexed by round number like a Schedule's. A round sealed at some moment in a short window, and a bound
uses only what was so all through that window.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.joins import Keys, Mask, seat_keys
from tallyhouse.drill.audit.ledger import Ledger
from tallyhouse.drill.audit.truth import LONGEST_GRACE_S, STALE_S, grace_s, touches
from tallyhouse.drill.audit.vacancies import Spares
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SealRecord

Counts = NDArray[np.intp]

ATTEMPTS = 3  # the most workers that one seat is offered to, by default
OFFER_S = 0.3  # for a task that a gateway has given out to reach its worker
SETTLE_S = 10.0  # after a node fault, while leaders may still be changing places
# Promise 6 lets a detector wrongly suspect a worker now and then. More than this share of the seats that the
# living hold is no longer a slip, and so a round in which they hold under 50 has no slip at all.
SLIP_SHARE = 0.02


class SeatBounds:
    """What the tasks of one job show about its rounds' unfilled seats."""

    def __init__(self, ledger: Ledger) -> None:
        self._schedule = schedule = ledger.schedule
        truth, deadline_s = ledger.truth, ledger.job.kind.deadline_s
        unfilled = ledger.seat_in != ledger.tasks["origin"]
        tasks, origin = ledger.tasks[unfilled], ledger.origin[unfilled]
        worker, keys = tasks["worker"], seat_keys(tasks)
        earliest, latest = schedule.earliest[origin] - truth.slack_s, schedule.latest[origin] + truth.slack_s

        failing = (ledger.failed | ledger.refused_as_failure)[unfilled] & (tasks["finished"] <= latest)
        ended = failing | (tasks["outcome"] == Code.SECOND_SEAT)
        # A task that came after every failure of its seat is another attempt, and is owed like the first.
        in_hand = (tasks["arrived"] < earliest) & (tasks["arrived"] > _last(keys, tasks["finished"], ended))
        held = in_hand & ~ended & truth.due[deadline_s].cover(worker, earliest, latest)
        self.held = self._seats(keys[held])  # by a worker that was due
        self.offered = self._seats(keys)
        self.failing = self._seats(keys[failing])
        self.spent = self._seats(keys[_crowded(keys, worker, ATTEMPTS)])

        def deserted_for(gone_s: float) -> Counts:
            gone = truth.gone.cover(worker, earliest - gone_s, latest)
            return self._seats(keys[~np.isin(keys, keys[~gone])])

        self.deserted = deserted_for(STALE_S)
        self.deserted_past_grace = deserted_for(STALE_S + grace_s(deadline_s))

        # A task sent to a worker that could not read it leaves no row, and any unsteady worker may be one.
        window = schedule.start, schedule.latest + truth.slack_s, STALE_S + grace_s(deadline_s)
        self.unsteady = len(truth.ids) - truth.gone.count(*window) - truth.steady.count(*window)
        self.outage = truth.in_outage(schedule.earliest - STALE_S - LONGEST_GRACE_S, schedule.latest)
        self.trouble = touches(truth.troubles.of_any_kind(), schedule.earliest - SETTLE_S, schedule.latest)

    def _seats(self, keys: Keys) -> Counts:
        origins = (np.unique(keys) >> np.uint64(32)).astype(np.uint32)
        return np.bincount(self._schedule.place(origins), minlength=len(self._schedule.start))

    def faults(self, seal: SealRecord) -> Iterator[tuple[str, str]]:
        """Each rule that the seal breaks, with what was so."""
        at, unfilled = seal.round, seal.fanout - seal.fresh
        held, offered, unsteady = self.held[at], self.offered[at], self.unsteady[at]
        running, slip = seal.owed - seal.waiting - seal.unknown, int(SLIP_SHARE * held)
        if seal.owed < held - slip:
            yield "live workers' seats were left out of the base", f"the living held {held}"
        elif seal.silent > offered - held + unsteady + slip:
            yield "seats that no worker had were called silent", f"{offered} unfilled seats had a task"
        if running > offered + unsteady and seal.elapsed > OFFER_S:
            yield "seats that no worker had were called running", f"{offered} unfilled seats had a task"
        if running > unfilled - self.deserted[at] and not self.outage[at]:
            yield "seats were owed by workers gone for over 2 s", f"{self.deserted[at]} seats had no other"
        elif running + seal.unknown > unfilled - self.deserted_past_grace[at] and not self.trouble[at]:
            truth = f"{self.deserted_past_grace[at]} had long had no worker"
            yield "seats were unknown for longer than the grace", truth
        if seal.failed > self.failing[at]:
            yield "a seal counts failures that did not happen", f"only {self.failing[at]} seats failed"
        if seal.closed_by == "exhausted" and seal.silent > self.spent[at] + unsteady:
            yield "a round gave up on seats that had attempts left", f"{self.spent[at]} had used them all"


def _last(keys: Keys, times: NDArray[np.float32], chosen: Mask) -> NDArray[np.float32]:
    """For each row, the last time among the chosen rows that have its key."""
    distinct, group = np.unique(keys, return_inverse=True)
    last = np.full(len(distinct), -np.inf, np.float32)
    np.fmax.at(last, group[chosen], times[chosen])
    return last[group]


def _crowded(keys: Keys, workers: NDArray[np.uint32], least: int) -> Mask:
    """The rows of the seats that went to at least so many workers. The keys are sorted."""
    often = np.isin(keys, keys[least - 1 :][keys[least - 1 :] == keys[: 1 - least]])
    pairs = np.unique(np.stack([keys[often], workers[often]]), axis=1)
    seats, workers_each = np.unique(pairs[0], return_counts=True)
    return np.isin(keys, seats[workers_each >= least])


def check_seats(ledger: Ledger, seals: list[SealRecord], found: Findings) -> None:
    schedule, bounds, spares = ledger.schedule, SeatBounds(ledger), Spares(ledger)
    keys = seat_keys(ledger.tasks)
    for key in np.unique(keys[_crowded(keys, ledger.tasks["worker"], ATTEMPTS + 1)]).tolist():
        origin, seat = divmod(key, 1 << 32)
        example = f"job {ledger.job.number} round {origin} seat {seat}"
        found.broke(4, "a seat went to more workers than it has attempts", example)
    for seal in seals[: len(schedule.start) - 2]:
        at = seal.round
        where = (
            f"job {ledger.job.number} round {at}, {seal.status} at {schedule.earliest[at]:.2f} s with "
            f"{seal.owed} owed ({seal.waiting} waiting, {seal.unknown} unknown), {seal.silent} silent, "
            f"{seal.failed} failed and {seal.unoffered} unoffered"
        )
        if schedule.timed[at]:
            found.tally(seats_steady=bounds.held[at], seats_suspected=max(0, bounds.held[at] - seal.owed))
        for rule, truth in bounds.faults(seal):
            found.broke(4, rule, f"{where}: {truth}")
        spares.check(seal, where, bool(bounds.trouble[at]), found)
