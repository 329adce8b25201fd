"""Promise 4: each seal's account of the seats that gave no result, held against what really happened.

A seal gives counts and not seats, so each rule compares a count with a bound. The bounds are columns,
indexed by round number like a Schedule's. A round sealed at some moment in a short window, and a bound
uses only what was so all through that window.

The bounds, some of which are in vacancies.py. truth.py defines gone and due.

- Owed: At least the unfilled seats whose task a due worker has.
- Running: No seat whose workers have all been gone for 2 s, and no seat that never had a task.
- Unknown: No seat whose workers have all been gone for 2 s and the patience, unless a node was lately starved
  or under a fault. Patience is not counted while every process of the drill's own fleet stalls.
- Waiting: At most the matching workers that are not gone and have not answered the round.
- Unoffered: None, while more due, matching workers lack a seat than seats are waiting. Workers that could
  have been benched are left out.
- Silent: No seat that never had a task. In an `exhausted` round, only seats whose three workers each failed
  or were gone or muted.
- Failed: At most the seats whose handlers failed.

No seat may go to more than three workers, besides any that drained, had their task held up, or were away
through the cluster's fault.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.joins import Keys, Mask, seat_keys
from tallyhouse.drill.audit.ledger import Ledger
from tallyhouse.drill.audit.spans import Times
from tallyhouse.drill.audit.truth import LONGEST_GRACE_S, STALE_S, patience_s, touches
from tallyhouse.drill.audit.vacancies import Spares
from tallyhouse.drill.records import TASK_TIMES, Rows
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SealRecord

Counts = NDArray[np.intp]

ATTEMPTS = 3  # the most workers that one seat is offered to, by default
OFFER_S = 0.3  # for a task that a gateway has given out to reach its worker
THAW_S = 0.1  # in which what was held up for a worker arrives
SETTLE_S = 10.0  # after a node fault, while leaders may still be changing places
WITNESSES = 5  # tasks that an example describes


class Broken(NamedTuple):
    rule: str
    truth: str  # what was so
    witnesses: Mask  # the tasks of unfilled seats that may show it


class SeatBounds:
    """What the tasks of one job show about its rounds' unfilled seats."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._schedule = schedule = ledger.schedule
        truth = ledger.truth
        patience = patience_s(ledger.job.kind)
        grace = min(patience, LONGEST_GRACE_S)
        unfilled = ledger.seat_in != ledger.tasks["origin"]
        tasks, origin = ledger.tasks[unfilled], ledger.origin[unfilled]
        worker, keys = tasks["worker"], seat_keys(tasks)
        earliest, latest = schedule.earliest[origin] - truth.slack_s, schedule.latest[origin] + truth.slack_s

        failing = (ledger.failed | ledger.refused_as_failure)[unfilled] & (tasks["finished"] <= latest)
        ended = failing | (tasks["outcome"] == Code.SECOND_SEAT)
        # A task that came after every failure of its seat is another attempt, and is owed like the first.
        in_hand = (tasks["arrived"] < earliest) & (tasks["arrived"] > _last(keys, tasks["finished"], ended))
        held = in_hand & ~ended & truth.due[patience].cover(worker, earliest, latest)
        self.held = self._seats(keys[held])  # by a worker that was due
        self.offered = self._seats(keys)
        self.failing = self._seats(keys[failing])
        let_down = ~truth.well.cover(worker, tasks["arrived"], latest)
        used = ended | let_down & ~truth.draining.cover(worker, latest, latest)  # an attempt
        self.spent = self._seats(keys[used][_crowded(keys[used], worker[used], ATTEMPTS)])

        def deserted_by(gone_by: Times, hung_up_by: Times) -> Mask:
            gone = truth.gone.cover(worker, gone_by - STALE_S, latest)
            gone |= truth.hung_up.cover(worker, hung_up_by - STALE_S, latest)
            return ~np.isin(keys, keys[~gone])

        deserted = deserted_by(earliest, earliest)
        self.deserted = self._seats(keys[deserted])
        ran_out = truth.audible_since(schedule.earliest - truth.slack_s, patience)[origin]
        self.deserted_past_patience = self._seats(keys[deserted_by(ran_out, earliest - grace)])
        self._deserted_but_for_stalls = self._seats(keys[deserted_by(earliest - patience, earliest - grace)])
        self._tasks, self._held, self._failing, self._deserted = tasks, held, failing, deserted

        # A task sent to a worker that could not read it leaves no row, and any unsteady worker may be one.
        window = schedule.start, schedule.latest + truth.slack_s, STALE_S + grace
        present = len(truth.ids) - truth.gone.count(*window)
        self.unsteady, self.ailing = (
            present - truth.steady.count(*window),
            present - truth.well.count(*window),
        )
        self.outage = truth.in_outage(schedule.earliest - STALE_S - LONGEST_GRACE_S, schedule.latest)
        self.trouble, self.patient_trouble = (
            touches(truth.troubles.of_any_kind(), schedule.earliest - since_s, schedule.latest)
            for since_s in (SETTLE_S, SETTLE_S + patience - grace)
        )

    def _seats(self, keys: Keys) -> Counts:
        origins = (np.unique(keys) >> np.uint64(32)).astype(np.uint32)
        return np.bincount(self._schedule.place(origins), minlength=len(self._schedule.start))

    def faults(self, seal: SealRecord) -> Iterator[Broken]:
        """Each rule that the seal breaks."""
        at, unfilled = seal.round, seal.fanout - seal.fresh
        held, offered, unsteady = self.held[at], self.offered[at], self.unsteady[at]
        running, had_a_task = seal.owed - seal.waiting - seal.unknown, f"{offered} unfilled seats had a task"
        if seal.owed < held:
            yield Broken(
                "live workers' seats were left out of the base", f"the living held {held}", self._held
            )
        elif seal.silent > offered - held + unsteady:
            yield Broken("seats that no worker had were called silent", had_a_task, ~self._held)
        if running > offered + unsteady and seal.elapsed > OFFER_S:
            yield Broken("seats that no worker had were called running", had_a_task, self._held)
        if running > unfilled - self.deserted[at] and not self.outage[at]:
            truth = f"{self.deserted[at]} seats had no other"
            yield Broken("seats were owed by workers gone for over 2 s", truth, self._deserted)
        elif self._is_too_patient(seal, self.deserted_past_patience):
            truth = f"{self.deserted_past_patience[at]} had long had no worker"
            yield Broken("seats were unknown for longer than the patience", truth, self._deserted)
        if seal.failed > self.failing[at]:
            truth = f"only {self.failing[at]} seats failed"
            yield Broken("a seal counts failures that did not happen", truth, self._failing)
        if seal.closed_by == "exhausted" and seal.silent > self.spent[at] + self.ailing[at]:
            truth = f"{self.spent[at]} had used them all"
            yield Broken("a round gave up on seats that had attempts left", truth, ~self._failing)

    def is_excused_by_stalls(self, seal: SealRecord) -> bool:
        is_broken = self._is_too_patient(seal, self.deserted_past_patience)
        return self._is_too_patient(seal, self._deserted_but_for_stalls) and not is_broken

    def _is_too_patient(self, seal: SealRecord, deserted: Counts) -> bool:
        most = seal.fanout - seal.fresh - deserted[seal.round]
        return bool(seal.owed - seal.waiting > most and not self.patient_trouble[seal.round])

    def tell(self, number: int, witnesses: Mask) -> str:
        """A seal names no seats, so describe the round's tasks whose workers were most lately away."""
        tasks = self._tasks[witnesses & (self._tasks["origin"] == number)]
        away_since = self._ledger.truth.last_away(tasks["worker"], self._schedule.latest[number])
        return _tell_tasks(self._ledger, tasks[np.argsort(-away_since, kind="stable")[:WITNESSES]])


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
    _check_attempts(ledger, found)
    for seal in seals[: len(schedule.start) - 2]:
        at = seal.round
        where = (
            f"job {ledger.job.number} round {at}, from {schedule.start[at]:.3f} s with a patience of "
            f"{patience_s(ledger.job.kind):g} s, {seal.status} at {schedule.earliest[at]:.3f} s "
            f"with {seal.fresh} fresh, {seal.owed} owed ({seal.waiting} waiting, {seal.unknown} unknown), "
            f"{seal.silent} silent, {seal.failed} failed and {seal.unoffered} unoffered"
        )
        found.tally(seals_excused_by_stalls=bounds.is_excused_by_stalls(seal))
        if schedule.timed[at]:
            found.tally(seats_steady=bounds.held[at], seats_suspected=max(0, bounds.held[at] - seal.owed))
        for rule, truth, witnesses in bounds.faults(seal):
            examples = [f"{where}: {truth}{bounds.tell(at, witnesses)}"] if found.wants_example(rule) else []
            found.broke(4, rule, *examples)
        spares.check(seal, where, bool(bounds.trouble[at]), found)


def _check_attempts(ledger: Ledger, found: Findings) -> None:
    """Neither a drain nor the coordinator's faults use up an attempt."""
    tasks, keys = ledger.tasks, seat_keys(ledger.tasks)
    often = _crowded(keys, tasks["worker"], ATTEMPTS + 1)
    tasks, keys, sealed = tasks[often], keys[often], ledger.schedule.latest[ledger.origin[often]]
    surely_used = ledger.truth.served.cover(tasks["worker"], tasks["arrived"], sealed)
    surely_used &= ~ledger.truth.draining.cover(tasks["worker"], sealed, sealed)
    surely_used |= ledger.refused_as_failure[often]
    surely_used |= tasks["arrived"] == _last(keys, tasks["arrived"], np.ones(len(keys), bool))
    # One that a frozen relay or gateway held up may come last, though it was offered before others.
    surely_used &= ledger.truth.served.cover(tasks["worker"], tasks["arrived"] - THAW_S, tasks["arrived"])
    tasks, keys = tasks[surely_used], keys[surely_used]
    rule = "a seat went to more workers than it has attempts"
    for key in np.unique(keys[_crowded(keys, tasks["worker"], ATTEMPTS + 1)]).tolist():
        its = tasks[keys == key]
        where = f"job {ledger.job.number} round {its['origin'][0]}"
        examples = [where + _tell_tasks(ledger, its)] if found.wants_example(rule) else []
        found.broke(4, rule, *examples)


def _tell_tasks(ledger: Ledger, tasks: Rows) -> str:
    """A line for each, with all that happened to its worker during the round."""
    lines = []
    for task, at in zip(tasks, ledger.schedule.place(tasks["origin"]), strict=True):
        times = (f"{name} {task[name]:.3f}" for name in TASK_TIMES if not np.isnan(task[name]))
        story = ledger.truth.tell(int(task["worker"]), ledger.schedule.start[at], ledger.schedule.latest[at])
        lines.append(f"\n  seat {task['seat']} ({', '.join(times)}): worker {task['worker']} was {story}")
    return "".join(lines)
