"""Promise 4: each seal's owed, silent and failed seats, held against what really happened."""

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.joins import Mask, seat_keys
from tallyhouse.drill.audit.ledger import Ledger
from tallyhouse.drill.audit.truth import STALE_S
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SealRecord

REPORT_S = 0.3  # for a leader to learn that a seat was taken
# A detector may suspect a live worker now and then. This many in one round is no longer a slip.
SLIP_SEATS, SLIP_SHARE = 2, 0.02


def check_seats(ledger: Ledger, seals: list[SealRecord], found: Findings) -> None:
    schedule, truth = ledger.schedule, ledger.truth
    unfilled = ledger.seat_in != ledger.tasks["origin"]
    tasks, origin = ledger.tasks[unfilled], ledger.origin[unfilled]
    earliest, latest = schedule.earliest[origin] - truth.slack_s, schedule.latest[origin] + truth.slack_s
    keys = seat_keys(tasks)

    def seats(chosen: Mask) -> NDArray[np.intp]:
        origins = (np.unique(keys[chosen]) >> np.uint64(32)).astype(np.uint32)
        return np.bincount(schedule.place(origins), minlength=len(schedule.start))

    failing = (ledger.failed | ledger.refused_as_failure)[unfilled] & (tasks["finished"] <= latest)
    disowned = np.isin(keys, keys[failing | (tasks["outcome"] == Code.SECOND_SEAT)])
    steady = truth.steady.cover(tasks["worker"], earliest - STALE_S, latest)
    surely_owed = seats(steady & ~disowned & (tasks["arrived"] < earliest - REPORT_S))
    gone = truth.gone.cover(tasks["worker"], earliest - STALE_S, latest)
    surely_silent = seats(gone & ~np.isin(keys, keys[~gone]))
    maybe_failed = seats(failing)
    for seal in seals[: len(schedule.start) - 2]:
        number = seal.round
        where = f"job {ledger.job.number} round {number}, sealed at {schedule.earliest[number]:.2f} s"
        disowned_seats = max(0, surely_owed[number] - seal.owed)
        if schedule.timed[number]:
            found.tally(seats_steady=surely_owed[number], seats_suspected=disowned_seats)
        if disowned_seats > SLIP_SEATS + SLIP_SHARE * seal.fanout:
            example = (
                f"{where}: {seal.owed} owed, {seal.silent} silent; the living owed {surely_owed[number]}"
            )
            found.broke(4, "live workers' seats were left out of the base", example)
        excused = truth.in_outage(schedule.earliest[number] - STALE_S, schedule.latest[number])
        if seal.owed > seal.fanout - seal.fresh - surely_silent[number] and not excused:
            example = (
                f"{where}: {seal.owed} owed, but the workers of {surely_silent[number]} seats were long gone"
            )
            found.broke(4, "seats were owed by workers gone for over 2 s", example)
        if seal.failed > maybe_failed[number]:
            example = f"{where}: {seal.failed} failed, but only {maybe_failed[number]} handlers did"
            found.broke(4, "a seal counts failures that did not happen", example)
