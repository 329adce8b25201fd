"""Removals of the guards of promise 4 that patience mostly hides, or that only save work.

The checkers allow much after a fault, so most of these stories bring a stricter rule of their own.
"""

import math
from unittest.mock import patch

from tallyhouse.gateway.core import Gateway
from tallyhouse.rounds.leading import leader
from tallyhouse.rounds.leading.presence.bystanders import Bystanders
from tallyhouse.rounds.leading.presence.hearing import Hearing
from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.returners import Returners
from tallyhouse.rounds.leading.seating.seat_table import SeatTable, Witness
from tallyhouse.rounds.leading.seating.waits import Waits
from tests.sim.system.planted.bug import bug
from tests.sim.system.planted.stories import IDLE, LONE_SEAT, PANEL, QUEUE, slow_dials

LEFT = "left the base"


def seals(seen):
    return [seen.seal(*round_) for round_ in seen.seals]


def no_seat_is_silent(seen):
    yield from (f"a seat of round {seal.round} {LEFT}" for seal in seals(seen) if seal.silent)


def no_seat_runs_twice(seen):
    yield from ["a seat ran twice"] * seen.tally["seats_tried_again"]


def no_timely_result_is_late(seen):
    """Its worker's death would then have been read first."""
    for (job, number), reads in seen.contributors.items():
        for work in [work for work in reads[0] if work.origin < number]:
            origin = seen.seal(job, work.origin)
            if origin.silent and not origin.owed and seen.sent[work].at < seen.sealed_at(origin):
                yield f"an answered seat of round {work.origin} {LEFT}"


def no_newcomer_is_passed_over(seen):
    for seal in [seal for seal in seals(seen) if seal.unoffered]:
        at, tasks = seen.sealed_at(seal), seen.assignments.get((seal.job_id, seal.round), [])
        for worker in seen.visits.keys() - {task.work.worker for task in tasks}:
            is_well = all(span.start > at for span in seen.absences[worker])
            if is_well and not seal.owed and any(v.start + 0.08 < at < v.end for v in seen.visits[worker]):
                yield f"a seat of round {seal.round} {LEFT} beside {worker}"


def rare_reports():
    """As when its steps take seconds, a starved gateway writes to its workers more often than it reports."""
    report, reported_at = Gateway._report, {}

    def seldom(self, now):
        is_starved = self.relays.stalled_s and now < self.stalls.stalled_at(now) + 1
        if is_starved and now < reported_at.get(self, -math.inf) + 2.2:
            return []
        reported_at[self] = now
        return report(self, now)

    return patch.object(Gateway, "_report", seldom)


def slow_recalls():
    """As when rounds are quicker than a round trip to them, bystanders report only in their own time."""
    return patch.object(Bystanders, "recall", lambda *_: None)


def small_entries():
    """As under load, reports wait for their turn in an entry."""
    return patch.object(leader, "ENTRY_BYTES", 1)


@bug(
    SeatTable,
    "evidence",
    PANEL.but("unseen_move", patiences_s=(0.4,)).expecting(no_seat_is_silent),
    f"{LEFT}|the living",
)
def one_gateways_word_is_enough(evidence, table, outlook):
    return evidence(table, outlook._replace(horizon=math.inf))


@bug(
    SeatTable,
    "evidence",
    PANEL.but("death_before_a_lag", deadlines_s=(2.5,), periods_s=(0.1,), late_policies=("refuse",)),
    "its running seats",
)
def a_lagging_gateway_vouches_for_its_workers(evidence, table, outlook):
    return evidence(table, outlook._replace(lagging=()))


@bug(
    SeatTable,
    "evidence",
    PANEL.but("wrong_clock", patiences_s=(0.1,), fault_gaps_s=(2.0,)).under(slow_dials).unguarded(),
    "the living",
)
def no_seat_is_held_through_an_outage(evidence, table, outlook):
    return evidence(table, outlook._replace(outage=False))


@bug(
    Waits,
    "reserve",
    LONE_SEAT.but(
        "kill_gateway",
        "sent_away",
        is_aimed=False,
        fanout_shares=(0.5,),
        deadlines_s=(5.0,),
        attempts=(3,),
        periods_s=(0.5,),
    ).expecting(no_seat_runs_twice),
    "ran twice",
)
def a_moving_workers_seat_is_dealt_again(*_):
    pass


@bug(
    Witness,
    "weigh",
    IDLE.but("cut_from_workers", attempts=(1,), periods_s=(0.2,), patiences_s=(0.2,))
    .unguarded()
    .expecting(no_seat_is_silent),
    LEFT,
)
def a_task_that_a_cut_held_up_costs_an_attempt(weigh, witness, progress, *_):
    return progress


@bug(
    Returners,
    "counted_twice",
    QUEUE.but(
        "half_open_moves",
        is_aimed=False,
        slow_minority=1.0,
        jobs=(1,),
        fanout_shares=(1.5,),
        deadlines_s=(0.6,),
        periods_s=(0.25,),
        late_policies=("carry",),
        late_windows_s=(30.0,),
    ),
    "its waiting seats",
)
def a_worker_that_has_moved_is_two_candidates(*_):
    return 0


@bug(Hearing, "stop", PANEL.but("stall_through_loss", workers=(21,)).expecting(no_seat_is_silent), LEFT)
def patience_runs_while_packets_are_lost(stop, hearing, start, end, is_deaf=True):
    if is_deaf:
        stop(hearing, start, end)


@bug(
    Sessions,
    "judge",
    IDLE.but(
        "workers_leave",
        "workers_leave",
        "slow_disk",
        patiences_s=(0.0,),
        fast_s=0.3,
        periods_s=(0.3,),
        fault_gaps_s=(0.3,),
        syncs_s=(0.04,),
        late_policies=("carry",),
        late_windows_s=(30.0,),
        late_shares=(1.0,),
        attempts=(1,),
        resends=(0.0,),
    )
    .under(small_entries, excused="late|open|skipped|held up")
    .expecting(no_timely_result_is_late),
    LEFT,
)
def a_workers_end_overtakes_its_result(judge, sessions, read_until, clock):
    judge(sessions, math.inf, clock)


@bug(
    Sessions,
    "hear_slow",
    PANEL.but("gateway_lags", patiences_s=(0.1,), fault_gaps_s=(2.0,))
    .under(rare_reports, excused="running|unknown|open|waiting|anything")
    .unguarded()
    .expecting(no_seat_is_silent),
    f"{LEFT}|the living",
)
def a_starved_gateways_word_is_ignored(*_):
    pass


@bug(
    Outlook,
    "expects_workers",
    IDLE.but(
        "workers_leave",
        is_large=True,
        gateways=(2,),
        workers=(2,),
        fanout_shares=(1.5,),
        periods_s=(0.25,),
        late_policies=("refuse",),
        fault_gaps_s=(0.5,),
    )
    .under(slow_recalls, excused="unknown seats")
    .expecting(no_newcomer_is_passed_over),
    LEFT,
)
def a_bystander_is_taken_to_have_no_new_worker(expects_workers, outlook, patience):
    return expects_workers(outlook._replace(has_bystanders=False), patience)
